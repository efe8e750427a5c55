package clients_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

// Each run follows a rotation: a new name gets the previous content of "latest", which changes first its size and then only its bytes.
// The last run gets 403 for one file among others.
func TestUploadSnippetsStoreEveryFileOrFail(t *testing.T) {
	t.Parallel()
	for _, heading := range []string{"aws CLI", "rclone", "mc", "s5cmd", "s3cmd"} {
		t.Run(heading, func(t *testing.T) {
			f := startFixture(t)
			client := f.NewClient("data")
			f.writeFile("artifact.tar", nil)
			for _, files := range []map[string]string{
				{"latest": "version 9"},
				{"latest": "version 10", "archive-9": "version 9"},
				{"latest": "version 11", "archive-10": "version 10"},
			} {
				for name, content := range files {
					f.writeFile("tree/"+name, []byte(content))
				}
				f.runScript(f.readSnippet(heading))
				for name, expected := range files {
					assert.Equal(t, expected, string(sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: "tree/" + name}).Body), name)
				}
			}
			f.runScript("tenure rule set data/tree/denied/ conditional-only")
			f.writeFile("tree/denied/file", []byte("denied"))
			output, err := f.buildCommand(f.readSnippet(heading)).CombinedOutput()
			assert.Error(t, err, "%s", output)
		})
	}
}

// The source is replaced before the request with the number replaceAt that reads it, or never if that is 0. An object of 17 MiB is copied in three parts.
func TestCopySnippetStoresOneVersionWithItsHeaders(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("builds")
	headers := [2]map[string]string{{
		"content-type": "application/json", "content-encoding": "br", "content-language": "en", "content-disposition": "attachment",
		"cache-control": "no-cache", "expires": "Wed, 21 Oct 2037 07:28:00 GMT", "x-amz-meta-build": "7",
	}, {"content-type": "text/plain", "x-amz-meta-build": "8"}}
	snippet := strings.ReplaceAll(f.readSnippet("Copies within the store"), "/data", "/builds")
	proxy := newProxy(f.GetEndpoints()[0], nil)
	for _, testCase := range []struct{ sizeBytes, replaceAt int }{{10, 0}, {10, 1}, {17 << 20, 0}, {17 << 20, 1}, {17 << 20, 2}, {17 << 20, 3}} {
		label := fmt.Sprintf("%+v", testCase)
		bodies := [2][]byte{bytes.Repeat([]byte("a"), testCase.sizeBytes), bytes.Repeat([]byte("b"), testCase.sizeBytes)}
		buildPut := func(version int) *s3client.Request {
			return &s3client.Request{Method: http.MethodPut, Key: "tree/key", Body: bodies[version], Headers: headers[version]}
		}
		sendRequest(t, client, buildPut(0))
		sendRequest(t, client, &s3client.Request{Method: http.MethodDelete, Key: "copy/key"})
		var mutex sync.Mutex
		readCount := 0
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			isCopy := request.Header.Get("X-Amz-Copy-Source") != ""
			if isCopy {
				assert.NotEmpty(t, request.Header.Get("Amz-Sdk-Invocation-Id"), "a gateway needs this header to report the progress of a long copy")
			}
			if isCopy || request.Method == http.MethodHead {
				if readCount++; readCount == testCase.replaceAt {
					assert.NoError(t, client.Do(t.Context(), buildPut(1), new(s3client.Response)))
				}
			}
			proxy.ServeHTTP(writer, request)
		}))
		output, err := f.buildCommand("export AWS_ENDPOINT_URL=" + server.URL + "\n" + snippet).CombinedOutput()
		server.Close()
		require.GreaterOrEqual(t, readCount, testCase.replaceAt, label)
		if err != nil && testCase.replaceAt > 0 {
			assert.Empty(t, f.listKeys("builds", "copy/"), label)
			continue
		}
		require.NoError(t, err, "%s: %s", label, output)
		body, actual := readStoredObject(t, f.Cluster, "copy/key")
		version := min(testCase.replaceAt, 1)
		assert.True(t, body == string(bodies[version]), label)
		for name := range headers[0] {
			assert.Equal(t, headers[version][name], actual.Get(name), "%s: %s", label, name)
		}
	}
	f.runScript("tenure rule set builds/copy/ conditional-only")
	output, err := f.buildCommand(snippet).CombinedOutput()
	assert.Error(t, err, "%s", output)
}
