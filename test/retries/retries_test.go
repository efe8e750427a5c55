package retries_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
)

// revokeGrants replaces the permissions of the client's key, and returns once the gateway has that map.
func (c *client) revokeGrants(grants ...string) {
	c.runCommand(append([]string{"key", "update", accessKeyID}, grants...)...)
	c.sendAsRoot("HEAD", "/bucket", "") // It reads a fresh map.
}

// requireDenials sends every request of the history under a new ID.
func (c *client) requireDenials(expectedStatuses ...int) {
	before := c.readState()
	for _, recorded := range c.Exchanges {
		sent := recorded.Request
		sent.Headers = append(slices.Clone(sent.Headers), "Idempotency-Key: unused")
		assert.Contains(c.t, expectedStatuses, c.sendRequest(sent).Status, "%+v", sent)
	}
	require.Equal(c.t, before, c.readState())
}

func TestEveryKindOfWriteGetsItsFirstOutcome(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	c.writeHistory()
	c.requireReplays()
	c.sendAsRoot("PUT", "/deleted", "")
	c.requireReplays()

	c.revokeGrants("--read", "*")
	c.requireReplays()
	// DeleteObjects reports each entry's denial in a 200, and CreateBucket of an existing bucket gets 409.
	c.requireDenials(403, 200, 409)
	c.revokeGrants("--read", "other")
	c.requireReplays()
	c.requireDenials(403)
}

func TestRetryOfACopyOutlastsTheGrantOfItsSource(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	c.recordBucketWrites()
	c.sendAsRoot("PUT", "/recreated/source", "private")
	upload, _ := c.startUpload("/bucket/copy")
	c.Exchanges = nil
	for _, target := range []string{"/bucket/copy", upload + "&partNumber=2"} {
		c.recordWrite(200, "PUT", target, "", "x-amz-copy-source: /recreated/source")
	}
	c.sendAsRoot("DELETE", "/bucket/copy", "")
	c.revokeGrants("--write", "bucket")
	c.requireReplays()
	c.requireDenials(403)
}

func TestRefusalForAnAbsentBucketOutlastsItsCreation(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	c.recordBucketWrites()
	c.recordObjectWrites("/bucket")
	for _, recorded := range slices.Clone(c.Exchanges) {
		sent := recorded.Request
		if path, isInBucket := strings.CutPrefix(sent.Target, "/bucket"); isInBucket && (strings.HasPrefix(path, "/") || path == "?delete") {
			require.Equal(t, "NoSuchBucket", c.recordWrite(404, sent.Method, "/absent"+path, sent.Body, sent.Headers...).Code)
		}
	}
	c.sendAsRoot("PUT", "/absent", "")
	c.requireReplays()
	require.NotContains(t, c.sendAsRoot("GET", "/absent", ""), "<Key>")
	c.recordWrite(200, "PUT", "/absent/key", "new")
}

func TestOtherParametersUnderOneIDAreRefused(t *testing.T) {
	t.Parallel()
	const collidingBody = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	otherCollidingBody := strings.Replace(collidingBody, "hAcK", "hEcK", 1)
	require.Equal(t, formatContentMD5(collidingBody), formatContentMD5(otherCollidingBody))
	c := startClient(t)
	c.sendAsRoot("PUT", "/bucket", "")
	c.sendAsRoot("PUT", "/bucket/source", "source")
	upload, completion := c.startUpload("/bucket/key", "x-amz-checksum-algorithm: CRC32", "x-amz-checksum-type: FULL_OBJECT")
	withPartChecksum := strings.Replace(completion, "</Part>", "<ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>", 1)
	for _, test := range []struct {
		first request
		// Each of otherBodies replaces the body, and each of otherHeaders is added.
		otherBodies, otherHeaders []string
	}{
		{request{"PUT", "/bucket/key", collidingBody, nil}, []string{otherCollidingBody}, []string{"x-amz-checksum-algorithm: CRC32", "x-amz-meta-a: b", "If-Match: *"}},
		{request{"PUT", "/bucket/key", collidingBody, []string{`If-Match: "stale"`}}, []string{otherCollidingBody}, []string{"x-amz-checksum-algorithm: SHA1"}},
		{request{"PUT", "/bucket/key", "part", nil}, nil, []string{"x-amz-checksum-crc32: " + crc32OfPart}},
		{request{"PUT", upload + "&partNumber=2", collidingBody, nil}, []string{otherCollidingBody}, nil},
		{request{"PUT", upload + "&partNumber=3", "part", nil}, nil, []string{"x-amz-checksum-crc32: " + crc32OfPart}},
		{request{"PUT", "/bucket/key", "", []string{"x-amz-copy-source: /bucket/source"}}, nil, []string{formatSourceDate(time.Now().Add(clustertest.ReadyTimeout))}},
		{request{"POST", "/bucket/key?uploads", "", []string{"x-amz-checksum-algorithm: CRC32"}}, nil, []string{"If-None-Match: *", "x-amz-checksum-type: FULL_OBJECT"}},
		{request{"POST", upload, completion, nil}, []string{withPartChecksum}, []string{"x-amz-mp-object-size: 5", "x-amz-checksum-crc32: AAAAAA=="}},
	} {
		first := c.recordWrite(anyStatus, test.first.Method, test.first.Target, test.first.Body, test.first.Headers...)
		require.Contains(t, []int{200, 412}, first.Status)
		sent := c.Exchanges[len(c.Exchanges)-1].Request
		var others []request
		for _, body := range test.otherBodies {
			others = append(others, request{sent.Method, sent.Target, body, sent.Headers})
		}
		for _, header := range test.otherHeaders {
			others = append(others, request{sent.Method, sent.Target, sent.Body, append(slices.Clone(sent.Headers), header)})
		}
		for _, other := range others {
			assert.Equal(t, "IdempotencyParameterMismatch", c.sendRequest(other).Code, "%+v", other)
		}
		require.Equal(t, first, c.sendRequest(sent))
	}
}

func TestDeleteObjectsReportsOnlyItsOwnDeletions(t *testing.T) {
	t.Parallel()
	const idHeader = "Idempotency-Key: shared"
	c := startClient(t)
	c.sendAsRoot("PUT", "/bucket", "")
	deleteKeys := func(header string, entries ...string) []string {
		body := formatDeletion(entries...)
		return c.sendRequest(request{"POST", "/bucket?delete", body, []string{header, formatContentMD5(body)}}).Elements
	}
	require.Equal(t, 204, c.sendRequest(request{"DELETE", "/bucket/a", "", []string{idHeader}}).Status)
	c.sendAsRoot("PUT", "/bucket/a", "first")
	require.Equal(t, []string{"<Deleted>", "<Key>a"}, deleteKeys(idHeader, "<Key>a</Key>"))
	require.Equal(t, 404, c.sendRequest(request{"HEAD", "/bucket/a", "", nil}).Status, "DeleteObject is another operation")

	c.sendAsRoot("PUT", "/bucket/a", "second")
	require.Equal(t, []string{"<Key>a", "<Code>IdempotencyParameterMismatch", "<Deleted>", "<Key>b"}, deleteKeys(idHeader, "<Key>a</Key>", "<Key>b</Key>"))

	entries := []string{`<Key>a</Key><ETag>"stale"</ETag>`, "<Key>a</Key><ETag>" + c.sendRequest(request{"HEAD", "/bucket/a", "", nil}).ETag + "</ETag>"}
	const mismatch = "<Code>IdempotencyParameterMismatch"
	require.Equal(t, []string{"<Key>a", mismatch, "<Key>a", mismatch}, deleteKeys(idHeader, entries...))
	for range 2 {
		require.Equal(t, []string{"<Key>a", "<Code>PreconditionFailed", "<Deleted>", "<Key>a"}, deleteKeys("Idempotency-Key: repeated key", entries...))
	}
}
