package s3_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// presignPut returns the request target of a PUT of key through the writer's gateway.
func (f *fixture) presignPut(key string) *url.URL {
	presigned := mustSucceed(s3.NewPresignClient(f.writer).PresignPutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key}))(f.t)
	return mustSucceed(url.Parse(presigned.URL))(f.t)
}

// startRawPut sends the request line, Host and then text, which the caller frames.
func (f *fixture) startRawPut(key, protocol, text string) net.Conn {
	target := f.presignPut(key)
	connection := mustSucceed(net.Dial("tcp", target.Host))(f.t)
	f.t.Cleanup(func() { _ = connection.Close() })
	mustSucceed(fmt.Fprintf(connection, "PUT %s %s\r\nHost: %s\r\n%s", target.RequestURI(), protocol, target.Host, text))(f.t)
	return connection
}

func readRawStatus(t testing.TB, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestHTTPSpellings(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"a quoted wildcard has one winner": func(t *testing.T, f *fixture) {
			require.Equal(t, map[string]int{"OK": 1, "PreconditionFailed": 7}, runConcurrently(8, func(index int) string {
				return getCode(f.putThrough(f.selectClient(index), "key", generateContent(index, 10), func(input *s3.PutObjectInput) { input.IfNoneMatch = new(`"*"`) }))
			}))
		},
		"a date with a one-digit day is evaluated": func(t *testing.T, f *fixture) {
			f.requirePut("key", nil)
			presigned := mustSucceed(s3.NewPresignClient(f.reader).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")}))(t)
			status, _, _ := sendHTTP(t, "GET", presigned.URL, "", "If-Unmodified-Since: Sat, 1 Jan 2000 00:00:00 GMT")
			require.Equal(t, 412, status)
		},
		"a plus sign in a copy source is a space": func(t *testing.T, f *fixture) {
			f.requirePut("a b", []byte("space"))
			f.requirePut("a+b", []byte("plus"))
			for source, expected := range map[string]string{"a+b": "space", "a%20b": "space", "a%2Bb": "plus"} {
				mustSucceed(f.copyObject(source, "copy", nil))(t)
				f.requireContent("copy", []byte(expected))
			}
		},
		"a body without a length stores nothing": func(t *testing.T, f *fixture) {
			f.requirePut("key", []byte("original"))
			for _, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
				require.Equal(t, 411, readRawStatus(t, f.startRawPut("key", protocol, "\r\nbody")))
			}
			f.requireContent("key", []byte("original"))
		},
	})
}

// sendHTTP sends an unsigned request. Each header has the form "name: value".
func sendHTTP(t testing.TB, method, address, body string, headers ...string) (status int, header http.Header, content string) {
	t.Helper()
	request := mustSucceed(http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body)))(t)
	for _, line := range headers {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Add(name, value)
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(mustSucceed(io.ReadAll(response.Body))(t))
}
