package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

// readMirrorCommands returns the tools' settings without rclone's shell function, and for each tool its row, name and command.
func (f *fixture) readMirrorCommands() (setup string, rows [][]string) {
	rows = regexp.MustCompile("(?m)^\\| (\\w+).* \\| `(.*)` \\|$").FindAllStringSubmatch(readSection(f.t, "clients.md", "Mirrors"), -1)
	require.Len(f.t, rows, 1)
	return f.readSetup("rclone", "rclone() {"), rows
}

// readDownloadCommands is readMirrorCommands with one more row, in which s3cmd downloads tree/large with the manual's flags.
func (f *fixture) readDownloadCommands() (setup string, rows [][]string) {
	setup, rows = f.readMirrorCommands()
	match := regexp.MustCompile("Use only `(get[^`]*)`").FindStringSubmatch(readSection(f.t, "clients.md", "s3cmd"))
	require.NotNil(f.t, match, "the section s3cmd of clients.md names no get command")
	setup += f.readSetup("s3cmd", "s3cmd put") + "echo socket_timeout = 3 >>~/.s3cfg\n"
	return setup, append(rows, []string{match[0], "s3cmd", "s3cmd " + match[1] + " s3://data/tree/large mirror/large"})
}

// The object exceeds the size above which s5cmd and the aws CLI read ranges. It is replaced before the first reply arrives.
func TestMirrorsNeverMixTwoVersions(t *testing.T) {
	checkMirrorsDuringReplace(t, [2][]byte{bytes.Repeat([]byte("a"), 52<<20), bytes.Repeat([]byte("b"), 52<<20)}, func(*http.Response, bool) {})
}

// The first reply is cut off in its body. The ETags are no MD5s, as for multipart uploads, so no tool can verify its file.
func TestMirrorsNeverResumeInAnotherVersion(t *testing.T) {
	t.Parallel()
	for name, replacementBytes := range map[string]int{"equal size": 4 << 20, "shorter": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			versions := [2][]byte{bytes.Repeat([]byte("a"), 4<<20), bytes.Repeat([]byte("b"), replacementBytes)}
			checkMirrorsDuringReplace(t, versions, func(response *http.Response, isFirst bool) {
				if isFirst {
					response.Body = http.MaxBytesReader(nil, response.Body, 2<<20)
				} else if etag := response.Header.Get("ETag"); etag != "" {
					response.Header.Set("ETag", strings.TrimSuffix(etag, `"`)+`-1"`)
				}
			})
		})
	}
}

// stalledBody returns an error from its first Read, once the client has given up or 5 s have passed.
type stalledBody struct{ request *http.Request }

func (b stalledBody) Read([]byte) (int, error) {
	select {
	case <-b.request.Context().Done():
	case <-time.After(5 * time.Second):
	}
	return 0, os.ErrDeadlineExceeded
}

// The first reply goes silent in its body, for longer than the timeouts that checkMirror sets.
func TestMirrorsNeverResumeAfterATimeout(t *testing.T) {
	versions := [2][]byte{bytes.Repeat([]byte("a"), 4<<20), bytes.Repeat([]byte("b"), 1<<20)}
	checkMirrorsDuringReplace(t, versions, func(response *http.Response, isFirst bool) {
		if isFirst {
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, 3<<20), stalledBody{response.Request}), response.Body}
		}
	})
}

// The object changes after the listing: before its first GET, or between two ranges.
func TestMirrorsOfAnObjectThatChangesBeforeARead(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("data")
	setup, rows := f.readDownloadCommands()
	setup += "aws configure set s3.preferred_transfer_client crt\n"
	proxy := newProxy(f.GetEndpoints()[0], nil)
	for _, row := range rows {
		for _, change := range []struct{ oldBytes, newBytes, readNumber int }{{1 << 10, 2 << 10, 1}, {2 << 10, 1 << 10, 1}, {17 << 20, 17 << 20, 2}} {
			versions := [2][]byte{bytes.Repeat([]byte("a"), change.oldBytes), bytes.Repeat([]byte("b"), change.newBytes)}
			f.storeWithOpaqueETag(client, versions[0])
			var mutex sync.Mutex
			readCount := 0
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/large") {
					if readCount++; readCount == change.readNumber {
						f.storeWithOpaqueETag(client, versions[1])
					}
				}
				// The CRT client signs the length of a read, which Go's transport omits under the canonical name.
				if lengths := request.Header["Content-Length"]; lengths != nil {
					request.Header["content-length"] = lengths
				}
				proxy.ServeHTTP(writer, request)
			}))
			f.checkMirror(server.URL, setup, strings.Replace(row[2], "aws s3 cp", `aws s3 cp --endpoint-url "$AWS_ENDPOINT_URL"`, 1), versions)
			server.Close()
			assert.Positive(t, readCount, row[2])
		}
	}
}

// The object is on the second page of the listing, and is replaced in a later second than that of the first page.
func TestMirrorsIncludeAnObjectThatChangesDuringTheListing(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("data")
	for index := range 1000 {
		sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: fmt.Sprintf("tree/artifact-%d", index)})
	}
	versions := [2][]byte{[]byte("old"), []byte("new")}
	proxy := newProxy(f.GetEndpoints()[0], nil)
	var replaceCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Get("marker")+query.Get("continuation-token") != "" {
			time.Sleep(time.Second)
			f.storeWithOpaqueETag(client, versions[1])
			replaceCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	setup, rows := f.readMirrorCommands()
	for _, row := range rows {
		f.storeWithOpaqueETag(client, versions[0])
		f.checkMirror(server.URL, setup, row[2], versions)
		assert.Positive(t, replaceCount.Swap(0), row[2])
	}
}

func TestSnippetsKeepNamesThatDifferOnlyInUnicodeNormalization(t *testing.T) {
	f := startFixture(t)
	f.writeFile("tree/caf\u00e9", []byte("composed"))
	f.writeFile("tree/cafe\u0301", []byte("decomposed"))
	f.NewClient("data")
	f.runScript(f.readSnippet("rclone"))
	setup, rows := f.readMirrorCommands()
	for _, row := range rows {
		f.runScript(setup + "rm -rf mirror; mkdir mirror\n" + row[2] + " && diff -r tree mirror")
	}
}

// storeWithOpaqueETag stores content as tree/large. Content that a conditional write restores gets an opaque ETag.
func (f *fixture) storeWithOpaqueETag(client *s3client.Client, content []byte) {
	etag := ""
	for _, body := range [][]byte{content, []byte("other"), content} {
		etag = sendRequest(f.t, client, &s3client.Request{Method: http.MethodPut, Key: "tree/large", IfMatch: etag, Body: body}).ETag
	}
	require.Contains(f.t, etag, "-")
}

// checkMirrorsDuringReplace requires that each command fails or downloads one of versions. editResponse gets each reply to a GET of the object.
func checkMirrorsDuringReplace(t *testing.T, versions [2][]byte, editResponse func(response *http.Response, isFirst bool)) {
	f := startFixture(t)
	client := f.NewClient("data")
	setup, rows := f.readDownloadCommands()
	for _, row := range rows {
		f.storeWithOpaqueETag(client, versions[0])
		var replyCount atomic.Int64
		replaceOnce := sync.OnceValue(func() error {
			return client.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "tree/large", Body: versions[1]}, new(s3client.Response))
		})
		endpoint := f.startProxy(func(response *http.Response) error {
			if response.Request.Method == http.MethodGet && strings.HasSuffix(response.Request.URL.Path, "/large") {
				editResponse(response, replyCount.Add(1) == 1)
				return replaceOnce()
			}
			return nil
		})
		f.checkMirror(endpoint, setup, row[2], versions)
	}
}

// checkMirror requires that command fails or downloads one of versions.
// rclone is set to read ranges of objects above 1 MiB, where its default is 256 MiB. Read timeouts are 3 s.
func (f *fixture) checkMirror(endpoint, setup, command string, versions [2][]byte) {
	script := "export RCLONE_MULTI_THREAD_CUTOFF=1M RCLONE_MULTI_THREAD_CHUNK_SIZE=8M AWS_ENDPOINT_URL=" + endpoint + "\n" + setup
	script += `export RCLONE_TIMEOUT=3s; aws() { command aws --cli-read-timeout 3 "$@"; }`
	f.runScript(script + "\nrm -rf mirror; mkdir mirror")
	if f.buildCommand(script+"\n"+command).Run() == nil {
		content, err := os.ReadFile(filepath.Join(f.directory, "mirror", "large"))
		assert.NoError(f.t, err, command)
		assert.True(f.t, bytes.Equal(content, versions[0]) || bytes.Equal(content, versions[1]), "%s: size=%d", command, len(content))
	}
}

// Every version has the same size.
func TestMirrorsSeeEveryChange(t *testing.T) {
	f := startFixture(t)
	f.writeFile("tree/manifest", []byte(`{"latest":1}`))
	setup, rows := f.readMirrorCommands()
	f.runScript(f.buildUploadScript("mc", "manifest") + "mc rm tenure/data/tree/manifest\n" + f.readSnippet("rclone"))
	checkMirrors := func(expected string) {
		for _, row := range rows {
			script := setup + "mkdir -p " + row[1] + "/mirror; cd " + row[1] + "\n" + row[2] + " >log 2>&1; cat mirror/manifest"
			require.Equal(t, expected, f.runScript(script), row[2])
		}
	}
	checkMirrors(`{"latest":1}`)

	client := f.NewClient("data")
	patch := func(value string) string {
		return sendRequest(t, client, s3client.NewPatch("tree/manifest", []byte(`[{"op": "replace", "path": "/latest", "value": `+value+`}]`))).ETag
	}
	patch("2")
	checkMirrors(`{"latest":2}`)
	require.Contains(t, patch("1"), "-", "restored content has an opaque ETag")
	checkMirrors(`{"latest":1}`)
	etag := sendRequest(t, client, &s3client.Request{Method: http.MethodHead, Key: "tree/manifest"}).ETag
	require.Contains(t, sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "tree/manifest", IfMatch: etag, Body: []byte(`{"latest":2}`)}).ETag, "-")
	checkMirrors(`{"latest":2}`)
}

// rclone skips an object with the size and the stored time of its local file, and trusts a stored MD5 if the ETag is none.
func TestStockRcloneSeesAPatch(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("data")
	setup := f.readSetup("rclone", "rclone() {")
	f.writeFile("tree/manifest", []byte(`{"latest":1}`))
	for _, uploadFlags := range []string{"", "--s3-upload-cutoff 0"} {
		f.runScript(setup + "rclone copy --ignore-times " + uploadFlags + " tree tenure:data/tree; rclone sync tenure:data/tree mirror")
		for _, value := range []string{"2", "1", "2"} {
			sendRequest(t, client, s3client.NewPatch("tree/manifest", []byte(`[{"op": "replace", "path": "/latest", "value": `+value+`}]`)))
			require.Equal(t, `{"latest":`+value+"}", f.runScript(setup+"rclone -q sync tenure:data/tree mirror; cat mirror/manifest"), uploadFlags)
		}
	}
}

// If the ETag is opaque, s3cmd takes an object's MD5 from its own header. It copies an object that has a new file's MD5, and skips an equal one.
func TestS3cmdSynchronizesBesideAPatchedObject(t *testing.T) {
	const template = `{"latest":1}`
	f := startFixture(t)
	client := f.NewClient("data")
	syncScript := f.readSetup("s3cmd", "s3cmd put") + "s3cmd sync tree/ s3://data/tree/"
	f.writeFile("tree/first", []byte(template))
	f.runScript(syncScript)
	etag := ""
	for range 2 {
		etag = sendRequest(t, client, s3client.NewPatch("tree/first", []byte(`[{"op": "replace", "path": "/latest", "value": 2}]`))).ETag
	}
	require.Contains(t, etag, "-")
	assert.NotContains(t, f.runScript("s3cmd get s3://data/tree/first downloaded"), "MD5 signatures do not match")

	f.writeFile("tree/first", []byte(`{"latest":3}`))
	f.writeFile("tree/second", []byte(template))
	f.runScript(syncScript)
	for key, expected := range map[string]string{"tree/first": `{"latest":3}`, "tree/second": template} {
		assert.Equal(t, expected, string(sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: key}).Body), key)
	}
}

func TestMirrorsIncludeEveryObjectBesideUnusualKeys(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("data")
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "tree", Body: []byte("has the name of the prefix")})
	for key, content := range map[string]string{"tree/a": "1\n", "tree/a\nb": "2\n", "tree/d/b": "3\n"} {
		sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: key, Body: []byte(content)})
	}
	setup, rows := f.readMirrorCommands()
	for _, row := range rows {
		assert.Equal(t, "1\n2\n3\n", f.runScript(setup+"rm -rf mirror; mkdir mirror\n"+row[2]+" >log 2>&1; find mirror -type f -exec cat {} + | sort"), row[2])
	}
}
