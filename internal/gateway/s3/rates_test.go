package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tenure/internal/gateway/http1"

	"github.com/stretchr/testify/require"
)

// Each transfer keeps far above http1.MinBytesPerSecond for twice the StallTimeout, and then finishes at full speed.
const (
	steadyStallTimeout = 3 * time.Second
	steadyInterval     = 50 * time.Millisecond
	steadyStepBytes    = 8 << 10
	steadyStepCount    = int(2 * steadyStallTimeout / steadyInterval)
)

func TestSteadyChunkedUploadIsNotCutOff(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(options *testOptions) { options.StallTimeout = steadyStallTimeout })
	// The first bytes make the buffer large. Each later step ends with the next chunk's header, so the decoder has no reason to return.
	chunkHeader := fmt.Sprintf("\r\n%x\r\n", steadyStepBytes)
	connection := f.openConnection().sendText(formatPaddedHead("PUT /bucket/key", rootBasicHeader+"\r\nTransfer-Encoding: chunked"))
	connection.sendText("200000\r\n" + strings.Repeat("a", 0x200000) + chunkHeader)
	for range steadyStepCount {
		time.Sleep(steadyInterval)
		connection.sendText(strings.Repeat("a", steadyStepBytes) + chunkHeader)
	}
	connection.sendText(strings.Repeat("a", steadyStepBytes)+"\r\n0\r\n\r\n").readReply().requireStatus(t, 200, "")
}

func TestSteadyDownloadIsNotCutOff(t *testing.T) {
	t.Parallel()
	const contentBytes = 16 << 20
	f := startFixture(t, func(options *testOptions) { options.StallTimeout = steadyStallTimeout })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", contentBytes), unsignedPayloadHeader).requireStatus(t, 200, "")
	connection := f.openConnection()
	require.NoError(t, connection.SetReadBuffer(64<<10))
	response, err := http.ReadResponse(connection.sendText(f.encodeSigned("GET", "/bucket/large", "")).reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	for range steadyStepCount {
		time.Sleep(steadyInterval)
		_, err := io.CopyN(io.Discard, response.Body, steadyStepBytes)
		require.NoError(t, err)
	}
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
}

func TestConnectionsWithoutInputAreClosedBeforeAClientsIdleOne(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.MaxConnections, options.SpareConnections = 8, 1 })
	text, client := f.encodeSigned("GET", "/", ""), f.openConnection()
	client.sendText(text).readReply().requireStatus(t, 200, "")
	time.Sleep(http1.MinIdleTime)
	var closedCount atomic.Int32
	for range 20 {
		silent := f.openConnection()
		go func() {
			_, _ = silent.reader.ReadByte()
			closedCount.Add(1)
		}()
	}
	waitUntil(t, func() bool { return closedCount.Load() >= 10 })
	client.sendText(text).readReply().requireStatus(t, 200, "")
}
