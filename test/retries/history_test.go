// Package retries_test sends every kind of write to real processes, and repeats it with its request ID.
package retries_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

const (
	accessKeyID  = "writer"
	anyStatus    = 0
	crc32OfPart  = "SQ9wxg=="
	patchBody    = `[{"op":"add","path":"/-","value":1}]`
	patchHeader  = "Content-Type: application/json-patch+json"
	lifecycleXML = `<LifecycleConfiguration><Rule><Prefix>tmp/</Prefix><Status>Enabled</Status><Expiration><Days>%d</Days></Expiration></Rule></LifecycleConfiguration>`
)

var (
	errorCodePattern = regexp.MustCompile(`^<\?xml[^>]*>\s*<Error><Code>(\w+)<`)
	uploadIDPattern  = regexp.MustCompile(`<UploadId>(\w+)<`)
	// resultPattern selects the elements that a retry must repeat. Others hold messages and the gateway's address.
	resultPattern = regexp.MustCompile(`<(ETag|LastModified|UploadId|Key|Code|Checksum\w+|Days|Name)>[^<]*|<Deleted>`)
)

// request is an HTTP request. Each of Headers has the form "name: value".
type request struct {
	Method, Target, Body string
	Headers              []string
}

// answer is the part of a response that an outcome determines.
type answer struct {
	Status               int
	Code, ETag, Checksum string
	Elements             []string
}

type exchange struct {
	Request request
	Answer  answer
}

// history is what a client has sent with request IDs, and has got.
type history struct {
	SecretKey string
	Exchanges []exchange
}

type client struct {
	*clustertest.Cluster
	history
	t *testing.T
	// usesInvocationID makes recordWrite send its ID as an SDK does, except for a patch.
	usesInvocationID bool
	// signsRequests is set for the first release, which accepts no Basic credentials.
	signsRequests bool
}

func startClient(t *testing.T) *client {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) {
		settings.Cluster.ShardCount, settings.Cluster.Secret = 4, "EXAMPLE-CLUSTER-SECRET-NOT-FOR-USE"
		settings.S3.AccessKey, settings.S3.SecretKey, settings.Monitoring.Password = "EXAMPLEKEY", "EXAMPLE-S3-SECRET-NOT-FOR-USE", "EXAMPLE-PASSWORD-NOT-FOR-USE"
	}})
	c := &client{Cluster: cluster, t: t}
	var created map[string]string
	require.NoError(t, json.Unmarshal([]byte(c.runCommand("key", "create", "--json", "--admin", "--id", accessKeyID)), &created))
	c.SecretKey = created["secret_key"]
	return c
}

func (c *client) runCommand(arguments ...string) string {
	output, err := c.RunCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *client) sendAs(id, secret string, sent request) (result answer, body string) {
	c.t.Helper()
	built, err := http.NewRequestWithContext(c.t.Context(), sent.Method, "http://"+c.GetEndpoints()[0]+sent.Target, strings.NewReader(sent.Body))
	require.NoError(c.t, err)
	built.SetBasicAuth(id, secret)
	for _, line := range sent.Headers {
		name, value, _ := strings.Cut(line, ": ")
		built.Header.Set(name, value)
	}
	if c.signsRequests {
		c.signRequest(built, id, secret)
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(built)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	body, result = string(content), answer{Status: response.StatusCode, ETag: response.Header.Get("ETag"), Checksum: response.Header.Get("x-amz-checksum-crc32")}
	if match := errorCodePattern.FindStringSubmatch(body); match != nil {
		result.Code = match[1]
	} else {
		result.Elements = resultPattern.FindAllString(body, -1)
	}
	return result, body
}

func (c *client) sendRequest(sent request) answer {
	c.t.Helper()
	result, _ := c.sendAs(accessKeyID, c.SecretKey, sent)
	return result
}

// sendAsRoot sends a request without an ID, which must succeed, and returns the response's body.
func (c *client) sendAsRoot(method, target, body string, headers ...string) string {
	c.t.Helper()
	result, content := c.sendAs(c.Config.S3.AccessKey, c.Config.S3.SecretKey, request{method, target, body, headers})
	require.Less(c.t, result.Status, 300, "%s %s: %s", method, target, content)
	return content
}

// recordWrite sends a request with a new ID, and adds it to the history.
func (c *client) recordWrite(expectedStatus int, method, target, body string, headers ...string) answer {
	c.t.Helper()
	idHeaderName := "Idempotency-Key"
	if c.usesInvocationID && method != "PATCH" {
		idHeaderName = "amz-sdk-invocation-id"
	}
	sent := request{method, target, body, append(slices.Clone(headers), fmt.Sprint(idHeaderName, ": request-", len(c.Exchanges)))}
	result := c.sendRequest(sent)
	require.True(c.t, result.Status == expectedStatus || expectedStatus == anyStatus, "%+v: %+v", sent, result)
	c.Exchanges = append(c.Exchanges, exchange{sent, result})
	return result
}

// startUpload returns the target of a new upload of path, which has "part" as its first part, and the document that completes it.
func (c *client) startUpload(path string, headers ...string) (target, completion string) {
	target = path + "?uploadId=" + uploadIDPattern.FindStringSubmatch(c.sendAsRoot("POST", path+"?uploads", "", headers...))[1]
	c.sendAsRoot("PUT", target+"&partNumber=1", "part")
	return target, fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte("part")))
}

func formatDeletion(entries ...string) string {
	return "<Delete><Object>" + strings.Join(entries, "</Object><Object>") + "</Object></Delete>"
}

func formatContentMD5(body string) string {
	digest := md5.Sum([]byte(body))
	return "Content-MD5: " + base64.StdEncoding.EncodeToString(digest[:])
}

func formatSourceDate(date time.Time) string {
	return "x-amz-copy-source-if-modified-since: " + date.UTC().Format(http.TimeFormat)
}

// writeHistory records every kind of write, and then changes what each has written, so that a second application would show.
func (c *client) writeHistory() {
	c.recordBucketWrites()
	c.recordObjectWrites("/bucket")
	c.recordWriteVariants()
	c.recordWrite(200, "PUT", "/deleted", "")
	c.recordObjectWrites("/deleted")
	for _, match := range regexp.MustCompile(`<Key>([^<]*)`).FindAllStringSubmatch(c.sendAsRoot("GET", "/deleted", ""), -1) {
		c.sendAsRoot("DELETE", "/deleted/"+match[1], "")
	}
	c.recordWrite(204, "DELETE", "/deleted", "")
}

func (c *client) recordBucketWrites() {
	c.recordWrite(200, "PUT", "/bucket", "")
	c.recordWrite(409, "PUT", "/bucket", "")
	c.recordWrite(404, "DELETE", "/recreated", "")
	c.recordWrite(200, "PUT", "/recreated", "")
	c.recordWrite(204, "DELETE", "/recreated", "")
	c.sendAsRoot("PUT", "/recreated", "")
	rules := fmt.Sprintf(lifecycleXML, 1)
	c.recordWrite(200, "PUT", "/bucket?lifecycle", rules, formatContentMD5(rules))
	c.recordWrite(204, "DELETE", "/bucket?lifecycle", "")
	rules = fmt.Sprintf(lifecycleXML, 2)
	c.sendAsRoot("PUT", "/bucket?lifecycle", rules, formatContentMD5(rules))
}

func (c *client) recordObjectWrites(bucket string) {
	key, source := bucket+"/key", "x-amz-copy-source: "+bucket+"/source"
	c.sendAsRoot("PUT", bucket+"/source", "part")
	c.recordWrite(200, "PUT", bucket+"/current", "current", "If-None-Match: *")
	created := c.recordWrite(200, "PUT", key, "[]", "If-None-Match: *", "x-amz-meta-a: b")
	c.recordWrite(412, "PUT", key, "loser", "If-None-Match: *")
	c.recordWrite(200, "PUT", key, "[0]", "If-Match: "+created.ETag)
	c.recordWrite(200, "PATCH", key, patchBody, patchHeader)
	c.recordWrite(200, "PUT", key, "part", "x-amz-checksum-crc32: "+crc32OfPart)
	c.recordWrite(200, "PUT", key, "", "x-amz-copy-source: "+key, "x-amz-metadata-directive: REPLACE")
	c.recordWrite(200, "PUT", key, "", "x-amz-copy-source: "+key, "x-amz-checksum-algorithm: SHA256")
	c.recordWrite(200, "PUT", key, "", source)
	c.recordWrite(404, "PUT", key, "", "x-amz-copy-source: "+bucket+"/later")
	c.recordWrite(200, "PUT", key, "", source, formatSourceDate(time.Unix(1e9, 0)))
	c.recordWrite(200, "PUT", key, "", source, formatSourceDate(time.Unix(1e10, 0)))
	// This date passes before the retries. If the machine is so slow that it has passed already, the copy gets 412.
	nearDate := time.Now().Add(2 * time.Second)
	c.recordWrite(anyStatus, "PUT", key, "", source, formatSourceDate(nearDate))
	c.recordWrite(204, "DELETE", key, "")
	c.sendAsRoot("PUT", bucket+"/listed", "listed")
	deletion := formatDeletion("<Key>listed</Key>", `<Key>source</Key><ETag>"stale"</ETag>`)
	c.recordWrite(200, "POST", bucket+"?delete", deletion, formatContentMD5(deletion))

	c.recordWrite(200, "POST", key+"?uploads", "")
	c.recordWrite(200, "POST", key+"?uploads", "", "If-None-Match: *", "x-amz-checksum-algorithm: CRC32", "x-amz-checksum-type: FULL_OBJECT")
	upload, completion := c.startUpload(key, "x-amz-checksum-algorithm: CRC32", "x-amz-checksum-type: FULL_OBJECT")
	c.recordWrite(200, "PUT", upload+"&partNumber=2", "computed checksum")
	c.recordWrite(200, "PUT", upload+"&partNumber=3", "part", "x-amz-checksum-crc32: "+crc32OfPart)
	c.recordWrite(200, "PUT", upload+"&partNumber=4", "", source, "x-amz-copy-source-range: bytes=0-1", formatSourceDate(time.Unix(1e10, 0)))
	c.recordWrite(400, "POST", upload, completion, "x-amz-mp-object-size: 5")
	c.recordWrite(200, "POST", upload, completion, "x-amz-mp-object-size: 4", "x-amz-checksum-crc32: "+crc32OfPart, "If-None-Match: *")
	upload, _ = c.startUpload(key)
	c.recordWrite(204, "DELETE", upload, "")

	for _, name := range []string{"key", "source", "later", "listed"} {
		c.sendAsRoot("PUT", bucket+"/"+name, `["last"]`)
	}
	time.Sleep(time.Until(nearDate.Add(time.Second)))
}

// recordWriteVariants records the other conditions, large bodies and write rules, under the request ID of an SDK.
func (c *client) recordWriteVariants() {
	c.usesInvocationID = true
	defer func() { c.usesInvocationID = false }()
	const key, source, stale = "/bucket/variant", "x-amz-copy-source: /bucket/large", `If-Match: "0123456789abcdef0123456789abcdef"`
	formatMatch := func() string { return "If-Match: " + c.sendRequest(request{Method: "HEAD", Target: key}).ETag }
	largeBody := strings.Repeat("a", 2<<20)
	c.recordWrite(200, "PUT", "/bucket/large", largeBody)
	c.recordWrite(412, "PUT", "/bucket/large", largeBody, "If-None-Match: *")
	c.recordWrite(404, "PUT", key, "[]", stale)
	c.recordWrite(404, "PATCH", key, patchBody, patchHeader)
	c.recordWrite(200, "PUT", key, "", source, "If-None-Match: *")
	c.recordWrite(412, "PUT", key, "", source, stale)
	c.recordWrite(412, "PUT", key, "", source, "x-amz-copy-source-"+stale)
	c.recordWrite(200, "PUT", key, "", source, formatMatch(), "x-amz-metadata-directive: REPLACE", "x-amz-meta-a: b")
	c.recordWrite(200, "PUT", key, "[]", formatMatch())
	c.recordWrite(200, "PUT", key, "[]", formatMatch()) // Its ETag is opaque.
	c.recordWrite(200, "PATCH", key, patchBody, patchHeader, formatMatch())
	c.recordWrite(412, "PATCH", key, patchBody, patchHeader, stale)
	c.recordWrite(412, "PATCH", key, `[{"op":"test","path":"/0","value":2}]`, patchHeader)
	c.recordWrite(412, "DELETE", key, "", stale)

	upload, completion := c.startUpload(key)
	c.recordWrite(200, "PUT", upload+"&partNumber=2", largeBody)
	c.recordWrite(200, "PUT", upload+"&partNumber=3", "", source)
	c.recordWrite(412, "POST", upload, completion, stale)
	c.recordWrite(200, "POST", upload, completion, formatMatch())
	c.recordWrite(404, "PUT", upload+"&partNumber=2", "late")
	c.recordWrite(404, "DELETE", upload, "")
	c.recordWrite(204, "DELETE", key, "", formatMatch())

	c.runCommand("rule", "set", "bucket/fixed/", "create-only")
	c.recordWrite(200, "PUT", "/bucket/fixed/key", "content")
	c.recordWrite(200, "PUT", "/bucket/fixed/key", "content")
	c.recordWrite(403, "PUT", "/bucket/fixed/key", "other")
	c.runCommand("rule", "delete", "bucket/fixed/")
	for _, target := range []string{key, "/bucket/large", "/bucket/fixed/key"} {
		c.sendAsRoot("PUT", target, `["last"]`)
	}
}

func (c *client) readState() (state []string) {
	for _, target := range []string{"/", "/bucket", "/bucket?uploads", "/bucket?lifecycle", "/recreated"} {
		state = append(state, resultPattern.FindAllString(c.sendAsRoot("GET", target, ""), -1)...)
	}
	return state
}

// requireReplays repeats every request of the history.
func (c *client) requireReplays() {
	c.t.Helper()
	before := c.readState()
	for _, recorded := range c.Exchanges {
		assert.Equal(c.t, recorded.Answer, c.sendRequest(recorded.Request), "%+v", recorded.Request)
	}
	require.Equal(c.t, before, c.readState())
}
