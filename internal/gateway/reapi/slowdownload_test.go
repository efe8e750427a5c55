package reapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/genproto/googleapis/bytestream"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/platform/knownissue"
)

// For three timeouts the client reads 256 KiB/s, which is 64 times the lowest rate, while the kernel holds megabytes of the response.
func TestSlowDownloadIsNoStall(t *testing.T) {
	const stallTimeout, frameInterval = time.Second, time.Second / 16
	f := startFixture(t, func(_ *api.Options, options *Options) { options.StallTimeout = stallTimeout })
	data := reapitest.GenerateBlob(16 << 20)
	digest := reapitest.ComputeDigest(data)
	f.store.runLocked(func() { f.store.contents["cas/"+digest.GetHash()] = data })
	client := f.dialRaw(rootAuthorization, 1<<30)
	client.sendRequest(client.startCall(readMethod), reapitest.EncodeMessage(&bytestream.ReadRequest{ResourceName: f.FormatReadName("blobs", digest)}), true)
	var err error
	for receivedBytes, startedAt := 0, time.Now(); err == nil && receivedBytes < len(data); {
		var frame http2.Frame
		if frame, err = client.framer.ReadFrame(); err == nil && frame.Header().Type == http2.FrameData {
			receivedBytes += int(frame.Header().Length)
		}
		if time.Since(startedAt) < 3*stallTimeout {
			time.Sleep(frameInterval)
		}
	}
	require.NoError(t, client.socket.Close())
	knownissue.Report(t, 1522, err)
}
