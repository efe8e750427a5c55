package s3

import (
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// BenchmarkSmallRequests measures the front end above a store in memory. Requests are pipelined, so that waking threads costs little.
func BenchmarkSmallRequests(b *testing.B) {
	const depth = 32
	for _, method := range []string{"PUT", "GET"} {
		b.Run(method, func(b *testing.B) {
			f, content := startFixture(b), strings.Repeat("a", 1<<10)
			f.selectAccessKey(&clustermap.AccessKey{ID: "runner-key", Salt: []byte("salt"), Grants: []clustermap.Grant{{Bucket: "bucket", Writable: true}}})
			f.sendSigned("PUT", "/bucket/key", content).requireStatus(b, 200, "")
			if method == "GET" {
				content = ""
			}
			text := f.encodeSigned(method, "/bucket/key", content, "amz-sdk-invocation-id: 3f1c0b7e-52a4-4c0e-9d55-0a6a3c1f7e21")
			response, err := http.ReadResponse(f.openConnection().sendText(text).reader, nil)
			require.NoError(b, err)
			defer response.Body.Close()
			require.Equal(b, 200, response.StatusCode)
			dump, err := httputil.DumpResponse(response, true)
			require.NoError(b, err)
			connection, requests, replies := f.openConnection(), []byte(strings.Repeat(text, depth)), make([]byte, depth*len(dump))
			b.ReportAllocs()
			b.ResetTimer()
			for sentCount := 0; sentCount < b.N && err == nil; sentCount += depth {
				if _, err = connection.Write(requests); err == nil {
					_, err = io.ReadFull(connection, replies)
				}
			}
			require.NoError(b, err)
			require.Equal(b, depth, strings.Count(string(replies), "HTTP/1.1 200 OK"))
		})
	}
}
