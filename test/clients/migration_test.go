package clients_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
)

const (
	copyStep     = "3. Copy while the old store is in use"
	lastPassStep = "4. Stop the writers, and copy the rest"
	rulesStep    = "5. Set the rules, and switch the clients"
)

// startOldStore starts a second cluster, which stands for the old store.
func (f *fixture) startOldStore() *clustertest.Cluster {
	old := clustertest.Start(f.t, localcluster.Options{})
	old.NewClient("builds")
	f.environment = append(f.environment, "OLD_ENDPOINT=http://"+old.GetEndpoints()[0],
		"OLD_ACCESS_KEY_ID="+old.Config.S3.AccessKey, "OLD_SECRET_ACCESS_KEY="+old.Config.S3.SecretKey)
	return old
}

func (f *fixture) readMigrationStep(heading string) string {
	return readPageSnippet(f.t, "migration.md", "1. Describe both stores") + readPageSnippet(f.t, "migration.md", heading)
}

func TestMigrationProcedure(t *testing.T) {
	const runnerID, runnerSecret = "AKIAEXAMPLERUNNER", "an/existing+secret/of/forty/characters00"
	f := startFixture(t)
	old := f.startOldStore()
	f.environment = append(f.environment, "RUNNER_ACCESS_KEY_ID="+runnerID)
	f.writeTree()
	f.writeFile("runner-secret.txt", []byte(runnerSecret+"\n"))
	runStep := func(heading string) { f.runScript(f.readMigrationStep(heading)) }
	const selectOld = "export AWS_ENDPOINT_URL=$OLD_ENDPOINT AWS_ACCESS_KEY_ID=$OLD_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY=$OLD_SECRET_ACCESS_KEY\n"
	const putManifest = "aws s3api put-object --bucket builds --key manifests/a --body manifest --content-type application/json --metadata team=infra "

	f.runScript(selectOld + "aws s3 sync tree s3://builds/artifacts; echo 1 >manifest; " + putManifest)
	f.runScript(selectOld + "aws s3api put-object --bucket builds --key index/ --body manifest")
	runStep("2. Create the bucket and import the keys")
	runStep(copyStep)
	f.runScript(selectOld + "rm tree/empty; echo new >tree/new; aws s3 sync --delete tree s3://builds/artifacts; echo 2 >manifest; " + putManifest)
	runStep(lastPassStep)
	runStep(rulesStep)
	old.KillAll()
	f.runScript("aws s3api get-object --bucket builds --key index/ page; grep -qx 1 page")

	f.environment = append(f.environment, "AWS_ACCESS_KEY_ID="+runnerID, "AWS_SECRET_ACCESS_KEY="+runnerSecret)
	require.Equal(t, "application/json\tinfra\n", f.runScript("aws s3api head-object --bucket builds --key manifests/a --query '[ContentType,Metadata.team]' --output text"))
	f.runScript(`aws s3 sync s3://builds/artifacts restored; diff -r tree restored
		etag=$(aws s3api get-object --bucket builds --key manifests/a copied --query ETag --output text); cmp copied manifest
		if ` + putManifest + `; then exit 1; fi
		` + putManifest + `--if-match "$etag"`)
}

// readStoredObject returns the body and the headers that a migration must keep. It shares no code with the migration.
func readStoredObject(t *testing.T, cluster *clustertest.Cluster, key string) (string, http.Header) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.GetEndpoints()[0]+"/builds/"+url.PathEscape(key), nil)
	require.NoError(t, err)
	request.SetBasicAuth(cluster.Config.S3.AccessKey, cluster.Config.S3.SecretKey)
	request.Header.Set("Accept-Encoding", "identity")
	request.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "key %q", key)
	for _, name := range []string{"Date", "Last-Modified", "X-Amz-Request-Id", "X-Tenure-Writer"} {
		response.Header.Del(name)
	}
	return string(body), response.Header
}

func TestMigrationKeepsEveryKeyAndHeader(t *testing.T) {
	f := startFixture(t)
	old := f.startOldStore()
	source, destination := old.NewClient("builds"), f.NewClient("builds")
	var puts []*s3client.Request
	addPut := func(key, body string, headers map[string]string) {
		puts = append(puts, &s3client.Request{Method: http.MethodPut, Key: "artifacts/" + key, Body: []byte(body), Headers: headers})
	}
	for _, key := range []string{
		"plain", "./plain", "lib/../plain", "/plain", "lib/.", "lib/..", "caf\u00e9", "cafe\u0301", "\u201b", "a b", "a+b", "a%20b", "a?b#c", "a\\b", "a\nb", "a\r", "\x01", " ", "\U0001F600", "\uFFFD",
	} {
		addPut(key, "body of "+key, nil)
	}
	addPut("marker/", "", nil)
	digest := sha256.Sum256([]byte("body"))
	for index, headers := range []map[string]string{
		{"cache-control": "no-cache", "content-disposition": `attachment; filename="é"`, "content-encoding": "gzip", "content-language": "de", "content-type": "text/plain;  a=b"},
		{"expires": "Tue, 01 Jan 2030 00:00:00 GMT", "x-amz-meta-tier": "gold"},
		{"expires": "0"},
		{"content-type": "binary/octet-stream"},
		{"x-amz-meta-content-type": "a", "x-amz-meta-md5chksum": "b", "x-amz-meta-mtime": "c", "x-amz-meta-btime": "d", "x-amz-meta-a_b": "é", "x-amz-meta-empty": ""},
		{"x-amz-checksum-sha256": base64.StdEncoding.EncodeToString(digest[:])},
	} {
		addPut(fmt.Sprint("headers-", index), "body", headers)
	}
	addPut("changed", "{}", map[string]string{"content-type": "text/plain", "x-amz-meta-state": "staging", "x-amz-meta-removed": "1"})
	for _, put := range puts {
		sendRequest(t, source, new(*put))
	}
	replaceManifest := func(body string) {
		etag := sendRequest(t, source, &s3client.Request{Method: http.MethodHead, Key: "manifest"}).ETag
		sendRequest(t, source, &s3client.Request{Method: http.MethodPut, Key: "manifest", Body: []byte(body), IfMatch: etag})
	}
	sendRequest(t, source, &s3client.Request{Method: http.MethodPut, Key: "manifest", Body: []byte("1")})
	replaceManifest("2")
	sendRequest(t, source, &s3client.Request{Method: http.MethodPut, Key: "deleted/../key"})
	f.runScript(f.readMigrationStep(copyStep))

	changed := puts[len(puts)-1]
	changed.Headers = map[string]string{"content-type": "application/json", "x-amz-meta-state": "released"}
	sendRequest(t, source, new(*changed))
	replaceManifest("1") // Its ETag is opaque.
	sendRequest(t, source, &s3client.Request{Method: http.MethodDelete, Key: "deleted/../key"})
	f.runScript(f.readMigrationStep(lastPassStep) + f.readMigrationStep(rulesStep))

	require.Len(t, f.listKeys("builds", ""), len(puts)+1)
	require.Equal(t, "1", string(sendRequest(t, destination, &s3client.Request{Method: http.MethodGet, Key: "manifest"}).Body))
	for _, put := range puts {
		_, expectedHeaders := readStoredObject(t, old, put.Key)
		body, headers := readStoredObject(t, f.Cluster, put.Key)
		require.Equal(t, string(put.Body), body, "key %q", put.Key)
		require.Equal(t, expectedHeaders, headers, "key %q", put.Key)
		// create-only accepts the original upload again.
		sendRequest(t, destination, put)
	}
}

// A proxy in front of the old store makes the copy wrong in one way for each key.
func TestMigrationNamesWhatItMissed(t *testing.T) {
	f := startFixture(t)
	old := f.startOldStore()
	source, destination := old.NewClient("builds"), f.NewClient("builds")
	endpoint := startProxyTo(t, old.GetEndpoints()[0], func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		switch request := response.Request; {
		case request.URL.Query().Has("list-type"):
			body = regexp.MustCompile(`<Contents><Key>unlisted</Key>.*?</Contents>`).ReplaceAll(body, nil)
			response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		case request.URL.Path == "/builds/oversized":
			response.Header.Set("X-Amz-Meta-Note", strings.Repeat("a", 3000))
		case request.URL.Path == "/builds/incomplete":
			response.Header.Set("X-Amz-Missing-Meta", "1")
		case request.URL.Path == "/builds/dropped-header" && request.Method == http.MethodHead:
			response.Header.Set("Expires", "0")
		case request.URL.Path == "/builds/colliding":
			body = bytes.ToUpper(body)
		case request.URL.Path == "/builds/unreadable":
			response.StatusCode = http.StatusNotFound
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	})
	f.environment = append(f.environment, "OLD_ENDPOINT="+endpoint)

	sendRequest(t, destination, &s3client.Request{Method: http.MethodPut, Key: "colliding", Body: []byte("body")})
	for _, key := range []string{"colliding", "unlisted", "oversized", "incomplete", "dropped-header", "unreadable"} {
		sendRequest(t, source, &s3client.Request{Method: http.MethodPut, Key: key, Body: []byte("body")})
		output, err := f.buildCommand(f.readMigrationStep(lastPassStep)).CombinedOutput()
		require.Error(t, err, "key %q: %s", key, output)
		require.Contains(t, string(output), key)
		sendRequest(t, source, &s3client.Request{Method: http.MethodDelete, Key: key})
	}
	require.Contains(t, f.runScript(f.readMigrationStep(lastPassStep)), "The copy is complete.")
}

// The old store's objects are written with Basic credentials, so that no signer changes their headers.
func TestMigrationCopiesEveryByteOfAHeader(t *testing.T) {
	f := startFixture(t)
	old := f.startOldStore()
	f.NewClient("builds")
	values := []string{"a\u00a0b", "a\u202fb", "\u3000a\u3000", "a\u2028b\u0085", "voilà", "caf\xe9", "\xa0a\x85", "a\tb", "a \t  b", "=?UTF-8?B?w6k=?=", "never", "-1", "99999999999999999999"}
	var everyByte []byte
	for value := ' '; value <= 0xff; value++ {
		if value != 0x7f {
			everyByte = append(everyByte, byte(value))
		}
	}
	values = append(values, "a"+string(everyByte))
	names := []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires", "X-Amz-Meta-Note"}
	for index, value := range values {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprintf("http://%s/builds/%d", old.GetEndpoints()[0], index), strings.NewReader("body"))
		require.NoError(t, err)
		request.SetBasicAuth(old.Config.S3.AccessKey, old.Config.S3.SecretKey)
		for _, name := range names {
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Contains(t, f.runScript(f.readMigrationStep(lastPassStep)), "The copy is complete.")
	for index, value := range values {
		_, headers := readStoredObject(t, f.Cluster, strconv.Itoa(index))
		for _, name := range names {
			require.Equal(t, value, headers.Get(name), name)
		}
	}
}

// Other stores return headers that Tenure never does. A proxy in front of the old store adds them.
func TestMigrationAcceptsHeadersThatTenureNormalizes(t *testing.T) {
	f := startFixture(t)
	old := f.startOldStore()
	source := old.NewClient("builds")
	f.NewClient("builds")
	testCases := map[string]struct {
		name     string
		values   []string
		expected string
	}{
		"no-type":      {"Content-Type", nil, "binary/octet-stream"},
		"empty-type":   {"Content-Type", []string{""}, "binary/octet-stream"},
		"chunked":      {"Content-Encoding", []string{"aws-chunked"}, ""},
		"chunked-gzip": {"Content-Encoding", []string{"aws-chunked, gzip"}, "gzip"},
	}
	f.environment = append(f.environment, "OLD_ENDPOINT="+startProxyTo(t, old.GetEndpoints()[0], func(response *http.Response) error {
		if testCase, isFound := testCases[path.Base(response.Request.URL.Path)]; isFound {
			response.Header[testCase.name] = testCase.values
		}
		return nil
	}))
	for key := range testCases { // The proxy's server would derive a Content-Type from a body.
		sendRequest(t, source, &s3client.Request{Method: http.MethodPut, Key: key})
	}
	require.Contains(t, f.runScript(f.readMigrationStep(lastPassStep)), "The copy is complete.")
	for key, testCase := range testCases {
		_, headers := readStoredObject(t, f.Cluster, key)
		require.Equal(t, testCase.expected, headers.Get(testCase.name), key)
	}
}
