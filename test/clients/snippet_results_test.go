package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/tools/s3client"
)

// buildUploadScript returns the snippet under heading if it uploads the directory "tree". Otherwise it repeats the snippet for each of names in that directory.
func (f *fixture) buildUploadScript(heading string, names ...string) string {
	snippet := f.readSnippet(heading)
	if strings.Contains(snippet, "data/tree") {
		return snippet
	}
	var script strings.Builder
	for _, name := range names {
		script.WriteString(strings.ReplaceAll(snippet, "artifact.tar", "'tree/"+name+"'"))
	}
	return script.String()
}

// Each script creates the file tree/NAME in a form that the directory scan of some tool omits.
func TestUploadSnippetsOmitNoFileSilently(t *testing.T) {
	t.Parallel()
	for _, heading := range []string{"aws CLI", "rclone", "mc", "s5cmd", "s3cmd"} {
		t.Run(heading, func(t *testing.T) {
			f := startFixture(t)
			client := f.NewClient("data")
			f.writeFile("artifact.tar", nil)
			f.writeFile("target/file", []byte("content"))
			t.Cleanup(func() { _ = os.Chmod(filepath.Join(f.directory, "tree/private"), 0o700) })
			for _, testCase := range []struct {
				name, script string
				isReadable   bool
			}{
				{"directory-link/file", "ln -s ../target tree/directory-link", true},
				{"file-link", "ln -s ../target/file tree/file-link", true},
				{"x.part.minio", "cp target/file tree/x.part.minio", true},
				{"private/file", "cp -r target tree/private; chmod 0 tree/private", false},
			} {
				f.runScript("rm -rf tree; mkdir tree; cp target/file tree/first; " + testCase.script)
				f.writeFile("upload.sh", []byte(f.buildUploadScript(heading, testCase.name)))
				command := "sh upload.sh"
				if os.Geteuid() == 0 { // File permissions apply to root only without its capabilities.
					command = "setpriv --bounding-set=-all --inh-caps=-all " + command
				}
				output, err := f.buildCommand(command).CombinedOutput()
				if !testCase.isReadable {
					assert.Error(t, err, "%s: %s", testCase.name, output)
					continue
				}
				var response s3client.Response
				require.NoError(t, client.Do(t.Context(), &s3client.Request{Method: http.MethodGet, Key: "tree/" + testCase.name}, &response))
				assert.NoError(t, err, "%s: %s", testCase.name, output)
				assert.Equal(t, "content", string(response.Body), "%s: %s", testCase.name, output)
			}
		})
	}
}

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
				f.runScript(f.buildUploadScript(heading, slices.Collect(maps.Keys(files))...))
				for name, expected := range files {
					assert.Equal(t, expected, string(sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: "tree/" + name}).Body), name)
				}
			}
			f.runScript("tenure rule set data/tree/denied/ conditional-only")
			f.writeFile("tree/denied/file", []byte("denied"))
			output, err := f.buildCommand(f.buildUploadScript(heading, "denied/file")).CombinedOutput()
			assert.Error(t, err, "%s", output)
		})
	}
}

// A proxy reports the source's size as listedBytes. A multipart copy would take its headers from a HEAD, and decode them as Latin-1.
func TestCopySnippetSendsOneCopyObject(t *testing.T) {
	const disposition, configuration = `attachment; filename="résumé.pdf"`, "[default]\ns3 =\n  multipart_threshold = 8MB\n"
	f := startFixture(t)
	client := f.NewClient("builds")
	f.writeFile(".aws/config", []byte(configuration))
	sendRequest(t, client, &s3client.Request{
		Method: http.MethodPut, Key: "tree/key", Body: []byte("source"), Headers: map[string]string{"content-disposition": disposition},
	})
	for _, listedBytes := range []int64{object.MaxPutBytes, object.MaxPutBytes + 1, object.MaxObjectBytes} {
		sendRequest(t, client, &s3client.Request{Method: http.MethodDelete, Key: "copy/key"})
		endpoint := f.startProxy(func(response *http.Response) error {
			assert.False(t, response.Request.URL.Query().Has("uploads"), "unexpected CreateMultipartUpload for listedBytes=%d", listedBytes)
			if !response.Request.URL.Query().Has("list-type") {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			assert.NoError(t, response.Body.Close())
			assert.Contains(t, string(body), "<Size>6<")
			body = bytes.ReplaceAll(body, []byte("<Size>6<"), fmt.Appendf(nil, "<Size>%d<", listedBytes))
			response.Body = io.NopCloser(bytes.NewReader(body))
			response.Header.Set("Content-Length", fmt.Sprint(len(body)))
			return err
		})
		f.runScript("export AWS_ENDPOINT_URL=" + endpoint + "\n" + strings.ReplaceAll(f.readSnippet("Copies within the store"), "/data", "/builds") + `test -z "$AWS_CONFIG_FILE"`)
		body, headers := readStoredObject(t, f.Cluster, "copy/key")
		assert.Equal(t, "source", body)
		assert.Equal(t, disposition, headers.Get("Content-Disposition"))
		assert.Equal(t, configuration, f.runScript("cat .aws/config"))
	}
}

// With the default threshold, an object of 9 MiB is copied in parts like one above object.MaxPutBytes.
func TestLargeCopySnippetStoresOnlyTheStatedHeaders(t *testing.T) {
	f := startFixture(t)
	content := bytes.Repeat([]byte("abc"), 3<<20)
	sendRequest(t, f.NewClient("builds"), &s3client.Request{
		Method: http.MethodPut, Key: "tree/image.iso", Body: content, Headers: map[string]string{"content-disposition": "inline", "cache-control": "é", "x-amz-meta-build": "6"},
	})
	var partCount atomic.Int64
	endpoint := f.startProxy(func(response *http.Response) error {
		if response.Request.URL.Query().Has("partNumber") {
			partCount.Add(1)
			assert.NotEmpty(t, response.Request.Header.Get("X-Amz-Copy-Source-If-Match"), "parts without a condition can mix two versions")
		}
		return nil
	})
	f.runScript("export AWS_ENDPOINT_URL=" + endpoint + "\n" + strings.ReplaceAll(f.readSnippet("Copies above 5 GiB"), "/data", "/builds"))
	body, headers := readStoredObject(t, f.Cluster, "copy/image.iso")
	assert.EqualValues(t, 2, partCount.Load())
	assert.True(t, body == string(content))
	assert.Equal(t, `attachment; filename="café.iso"`, headers.Get("Content-Disposition"))
	assert.Equal(t, "application/octet-stream", headers.Get("Content-Type"))
	assert.Equal(t, "7", headers.Get("X-Amz-Meta-Build"))
	assert.Empty(t, headers.Get("Cache-Control"))
}

// The source is replaced before the request with the number replaceAt that reads it, or never if that is 0. With a threshold of 8 MiB, an object of 17 MiB is copied in three parts.
func TestCopySnippetStoresOneVersionWithItsHeaders(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("builds")
	headers := [2]map[string]string{{
		"content-type": "application/json", "content-encoding": "br", "content-language": "en", "content-disposition": "attachment",
		"cache-control": "no-cache", "expires": "Wed, 21 Oct 2037 07:28:00 GMT", "x-amz-meta-build": "7",
	}, {"content-type": "text/plain", "x-amz-meta-build": "8"}}
	snippet := strings.ReplaceAll(f.readSnippet("Copies within the store"), "/data", "/builds")
	require.Contains(t, snippet, "6TB")
	snippet = strings.ReplaceAll(snippet, "6TB", "8MB")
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
