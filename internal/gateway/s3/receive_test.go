package s3

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/object"
)

func TestStoreIsCalledOnlyAfterASmallBodyHasArrived(t *testing.T) {
	f := startFixture(t)
	var streaming strings.Builder
	content := strings.Repeat("a", smallBodyBytes)
	require.NoError(t, f.buildStreamingPut("STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", content, strings.Clone).Write(&streaming))
	var callCount atomic.Int64
	f.store.setIntercept(func(string, object.Name) error {
		callCount.Add(1)
		return nil
	})
	for _, text := range []string{f.encodeSigned("PUT", "/bucket/key", content), streaming.String()} {
		callCount.Store(0)
		connection := f.openConnection().sendText(text[:2000])
		expectedBytes := int64(admission.RequestBytes + initialReceiveBytes)
		if text == streaming.String() { // Its framing exceeds smallBodyBytes, so it keeps the read buffer.
			expectedBytes += http1.ReadBufferBytes
		}
		waitUntil(t, func() bool { return f.memory.GetUsedBytes() == expectedBytes })
		connection.sendText(text[2000 : len(text)-1])
		waitUntil(t, func() bool { return f.memory.GetUsedBytes() >= smallBodyBytes })
		require.Zero(t, callCount.Load())
		connection.sendText(text[len(text)-1:]).readReply().requireStatus(t, 200, "")
		require.Equal(t, content, f.sendSigned("GET", "/bucket/key", "").body)
		waitUntil(t, func() bool { return f.memory.GetUsedBytes() == 0 })
	}
}

func TestRefusalOfTheStoreKeepsTheConnection(t *testing.T) {
	f := startFixture(t)
	f.store.setIntercept(func(string, object.Name) error { return object.ErrOverloaded })
	connection := f.openConnection()
	for _, size := range []int{0, 8 << 10, smallBodyBytes, 4 << 20} {
		refusal := connection.sendText(f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", size))).readReply().requireStatus(t, 503, "SlowDown")
		expected := xmlDeclaration + "<Error><Code>SlowDown</Code><Message>" + errRefused.message +
			"</Message><RequestId>" + refusal.header.Get("x-amz-request-id") + "</RequestId></Error>"
		require.Equal(t, expected, refusal.body)
		require.Equal(t, "1", refusal.header.Get("Retry-After"))
	}
	line, err := f.openConnection().sendText(f.encodeSigned("HEAD", "/bucket/key", "")).reader.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 503 Slow Down\r\n", line)
	f.store.setIntercept(nil)
	connection.sendText(f.encodeSigned("PUT", "/bucket/key", "body")).readReply().requireStatus(t, 200, "")
}

// sendUnsized sends a signed request whose body has HTTP chunking and no declared length.
func (f *fixture) sendUnsized(method, body string, headers ...string) reply {
	request := f.buildRequest(method, "/bucket/key", body, headers...)
	request.Body, request.GetBody, request.ContentLength, request.TransferEncoding = io.NopCloser(strings.NewReader(body)), nil, 0, []string{"chunked"}
	return f.sendRequest(f.signRequest(request, time.Now()))
}

func TestBodiesWithoutALength(t *testing.T) {
	f := startFixture(t)
	for _, size := range []int{0, 1, initialReceiveBytes, smallBodyBytes, smallBodyBytes + 1, 16 << 20, 17 << 20} {
		content := strings.Repeat("a", size)
		f.sendUnsized("PUT", content).requireStatus(t, 200, "")
		require.True(t, content == f.sendSigned("GET", "/bucket/key", "").body, "size=%d", size)
	}
	f.sendUnsized("PUT", strings.Repeat("a", 17<<20), "x-amz-content-sha256: "+hashPayload("other")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")
	f.sendUnsized("PUT", "body", "x-amz-content-sha256: "+hashPayload("other")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")

	headers := []string{"Content-Type: " + patchMediaType, "Idempotency-Key: id"}
	f.sendUnsized("PATCH", "[]", headers...).requireStatus(t, 200, "")
	f.store.runLocked(func() { require.Equal(t, "[]", string(f.store.contents[object.Name{Bucket: "bucket", Key: "key"}])) })
	f.sendUnsized("PATCH", strings.Repeat(" ", object.MaxPatchBytes+1), headers...).requireStatus(t, 400, "PatchLimitExceeded")
}
