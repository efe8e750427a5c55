package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func (m *memoryStore) PatchObject(input *object.PatchInput) (object.WriteResult, error) {
	m.runLocked(func() { m.contents[input.Name] = input.Patch })
	return object.WriteResult{ETag: object.ETag{Suffix: 1}}, m.recordWrite("patch", &input.Write)
}

func TestPatchRequestsAreValidated(t *testing.T) {
	const contentType, requestID = "Content-Type: Application/JSON-Patch+json; charset=utf-8", "Idempotency-Key: id"
	f := startFixture(t)
	refusal := f.sendSigned("PATCH", "/bucket/key", "[]", requestID, "Content-Type: application/json").requireStatus(t, 415, "UnsupportedMediaType")
	require.Equal(t, patchMediaType, refusal.header.Get("Accept-Patch"))
	f.sendSigned("PATCH", "/bucket/key", "[]", contentType, "amz-sdk-invocation-id: id").requireStatus(t, 400, "InvalidRequest")
	f.sendSigned("PATCH", "/bucket/key", "[]", contentType, requestID, "If-None-Match: *").requireStatus(t, 501, "NotImplemented")
	f.sendSigned("PATCH", "/bucket/key", "[]", contentType, requestID, "x-amz-content-sha256: "+hashPayload("{}")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")
	f.sendSigned("PATCH", "/bucket/key", strings.Repeat(" ", object.MaxPatchBytes+1), contentType, requestID).requireStatus(t, 400, "PatchLimitExceeded")
	require.Zero(t, f.store.getLastWrite())

	accepted := f.sendSigned("PATCH", "/bucket/key", "[]", contentType, requestID, `If-Match: "a"`).requireStatus(t, 200, "")
	require.Equal(t, `"`+object.ETag{Suffix: 1}.String()+`"`, accepted.header.Get("ETag"))
	require.Equal(t, `"a"`, f.store.getLastWrite().Conditions.IfMatch)

	f.store.setIntercept(func(string, object.Name) error {
		return &object.DetailedError{Cause: object.ErrPreconditionFailed, Message: `test "/<a>"`}
	})
	require.Contains(t, f.sendSigned("PATCH", "/bucket/key", "[]", contentType, requestID).requireStatus(t, 412, "PreconditionFailed").body, `test "/&lt;a&gt;"`)
}
