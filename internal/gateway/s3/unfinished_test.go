package s3

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"

	"github.com/stretchr/testify/require"
)

func enableTLS(options *testOptions) {
	reference := httptest.NewTLSServer(nil)
	reference.Close()
	options.TLS = &tls.Config{Certificates: reference.TLS.Certificates}
}

func TestStalledHandshakesAndHeadsYieldToANewClient(t *testing.T) {
	const stalledCount = 48
	limits := map[string]func(*testOptions){
		"memory":      func(options *testOptions) { options.MaxBufferedBytes = stalledCount * http1.UnfinishedBytes },
		"connections": func(options *testOptions) { options.MaxConnections, options.SpareConnections = stalledCount, 4 },
		"backlog":     func(options *testOptions) { options.MaxConnections, options.SpareConnections = stalledCount/2, 4 },
	}
	for limitName, setLimit := range limits {
		for stalledPart, prefix := range map[string]string{"handshake": "\x16", "head": "GET / HTTP/1.1\r\n"} {
			t.Run(limitName+","+stalledPart, func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, setLimit, func(options *testOptions) {
					if options.HeaderTimeout = time.Hour; stalledPart == "handshake" {
						enableTLS(options)
					}
				})
				for range stalledCount {
					f.openConnection().sendText(prefix)
				}
				waitUntil(t, func() bool {
					return f.server.CountUnfinished() >= stalledCount/4 && f.server.loops.CountSilentClients() == 0
				})
				for range 8 {
					var client net.Conn = f.openConnection()
					require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
					if f.server.options.TLS != nil {
						client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
					}
					// Each byte is a write of its own, so the gateway waits for the rest of the head.
					for _, character := range []byte(f.encodeSigned("GET", "/", "")) {
						_, err := client.Write([]byte{character})
						require.NoError(t, err)
					}
					f.readReply(http.ReadResponse(bufio.NewReader(client), nil)).requireStatus(t, 200, "")
					require.LessOrEqual(t, f.memory.GetUsedBytes(), f.options.MaxBufferedBytes)
					require.NoError(t, client.Close())
				}
			})
		}
	}
}

func TestEvictedHeadIsAnsweredWithSlowDownAndCounted(t *testing.T) {
	f := startFixture(t, func(options *testOptions) {
		options.MaxBufferedBytes, options.HeaderTimeout = 8*http1.UnfinishedBytes, time.Hour
	})
	oldest := f.openConnection().sendText("GET")
	waitUntil(t, func() bool { return f.server.CountUnfinished() == 1 })
	for range 8 {
		f.openConnection().sendText("GET")
	}
	require.NoError(t, oldest.SetDeadline(time.Now().Add(time.Minute)))
	oldest.readReply().requireStatus(t, 503, "SlowDown")
	require.Positive(t, f.server.GetStatistics().RejectedRequests)
}

func TestHandshakeWaitsForMemory(t *testing.T) {
	const limitBytes = 4 << 20
	f := startFixture(t, enableTLS, func(options *testOptions) { options.MaxBufferedBytes, options.HeaderTimeout = limitBytes, time.Hour })
	waitUntil(t, func() bool { return f.memory.GetUsedBytes() == 0 })
	taken := f.takeMemory(limitBytes)
	client, result := tls.Client(f.openConnection(), &tls.Config{InsecureSkipVerify: true}), make(chan error)
	go func() { result <- client.Handshake() }()
	waitUntil(t, func() bool { return f.server.CountQueuedHandshakes() == 1 })
	taken.Release()
	require.NoError(t, <-result)
}

// crypto/tls buffers a handshake message until it is complete: up to 64 KiB, or 256 KiB if it claims to be a certificate.
func TestLongHandshakeMessageClosesTheConnection(t *testing.T) {
	f := startFixture(t, enableTLS, func(options *testOptions) { options.HeaderTimeout = time.Hour })
	// The records begin a ClientHello of 65,535 bytes.
	const recordHeader = "\x16\x03\x01\x10\x00"
	connection := f.openConnection()
	_, _ = io.WriteString(connection, recordHeader+"\x01\x00\xff\xff"+strings.Repeat("a", 4092)+strings.Repeat(recordHeader+strings.Repeat("a", 4096), 14))
	waitUntil(t, func() bool {
		return f.server.loops.CountSilentClients() == 0 && f.server.CountUnfinished() == 0
	})
	require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	_, err := io.Copy(io.Discard, connection)
	if timeout, isNetworkError := err.(net.Error); isNetworkError { //nolint:errorlint // A read returns it unwrapped.
		require.False(t, timeout.Timeout())
	}
}

func TestLargeBodyOverTLSIsNotTakenForAHandshakeMessage(t *testing.T) {
	f := startFixture(t, enableTLS)
	client := tls.Client(f.openConnection(), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	for _, size := range []int{100 << 10, 8 << 20} {
		_, err := io.WriteString(client, f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", size)))
		require.NoError(t, err)
		f.readReply(http.ReadResponse(bufio.NewReader(client), nil)).requireStatus(t, 200, "")
	}
}

// The Store and readDocument each fill a first buffer before they charge any memory.
func TestRequestThatWaitsForItsBodyIsChargedForItsFirstBuffer(t *testing.T) {
	for requestLine, expectedBytes := range map[string]int64{"PUT /bucket/key": initialReceiveBytes, "POST /bucket?delete": 2 * documentStepBytes} {
		f := startFixture(t)
		connection := f.openConnection().sendText(requestLine + " HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n" + rootBasicHeader + "\r\n\r\n")
		connection.readReply().requireStatus(t, 100, "")
		require.GreaterOrEqual(t, f.memory.GetUsedBytes(), admission.RequestBytes+expectedBytes, requestLine)
	}
}
