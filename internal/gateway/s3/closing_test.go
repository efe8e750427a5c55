package s3

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"tenure/internal/gateway/http1"

	"github.com/stretchr/testify/require"
)

// Closing a socket that has unread input resets it, and discards the output that the kernel has not sent yet.
func TestLastResponseIsCompleteDespiteUnreadInput(t *testing.T) {
	const contentBytes = 8 << 20
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", contentBytes), "x-amz-content-sha256: UNSIGNED-PAYLOAD").requireStatus(t, 200, "")
	connection := f.openConnection()
	require.NoError(t, connection.SetReadBuffer(64<<10))
	response, err := http.ReadResponse(connection.sendText(f.encodeSigned("GET", "/bucket/large", "", "Connection: close")).reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	connection.sendText(f.encodeSigned("GET", "/", ""))
	count, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, contentBytes, count)
	_, err = connection.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

// Many clients read no response before they have sent the whole body.
func TestRefusedSlowUploadCanBeSentToItsEnd(t *testing.T) {
	f := startFixture(t)
	f.credentials.SecretAccessKey = "incorrect"
	for _, size := range []int{1 << 20, http1.MaxDrainBytes + 1} {
		text := f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", size), "x-amz-content-sha256: UNSIGNED-PAYLOAD")
		connection := f.openConnection().sendText(text[:10_000])
		_, err := connection.reader.Peek(1)
		require.NoError(t, err, "the refusal must not wait for the body")
		time.Sleep(http1.LingerTimeout + 100*time.Millisecond)
		connection.sendText(text[10_000:20_000]).sendText(text[20_000:]).readReply().requireStatus(t, 403, "SignatureDoesNotMatch")
	}
}

func TestIdleConnectionsHaveNoTaskAndTimeOut(t *testing.T) {
	const connectionCount = 200
	f := startFixture(t, func(options *testOptions) { options.IdleTimeout = time.Second })
	text, initialCount := f.encodeSigned("GET", "/", ""), runtime.NumGoroutine()
	var connections []*rawConnection
	for range connectionCount {
		connections = append(connections, f.openConnection())
		connections[len(connections)-1].sendText(text).readReply().requireStatus(t, 200, "")
	}
	require.Less(t, runtime.NumGoroutine(), initialCount+connectionCount/4)
	for _, connection := range connections {
		_, err := connection.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestDrainingServerServesAndClosesEachConnection(t *testing.T) {
	f := startFixture(t)
	text, old := f.encodeSigned("GET", "/", ""), f.openConnection()
	old.sendText(text).readReply().requireStatus(t, 200, "")
	f.server.Drain()
	for _, connection := range []*rawConnection{old, f.openConnection()} {
		response, err := http.ReadResponse(connection.sendText(text).reader, nil)
		f.readReply(response, err).requireStatus(t, 200, "")
		require.True(t, response.Close)
	}
}

func TestRequestOfAClientThatLeftWhileItWaitedDoesNotStart(t *testing.T) {
	f := startFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.address = listener.Addr().String()
	departed := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/departed", "body"))
	require.NoError(t, departed.CloseWrite())
	waiting := f.openConnection().sendText(f.encodeSigned("GET", "/bucket/departed", ""))
	time.Sleep(2 * http1.HalfCloseStartGrace) // Both requests wait in the listener's backlog.
	server := newTestServer(f.store, f.server.loops, getTestOptions())
	go func() { _ = server.Serve(listener) }()
	departed.readReply().requireStatus(t, 503, "SlowDown")
	waiting.readReply().requireStatus(t, 404, "NoSuchKey")
	require.Zero(t, f.store.getLastWrite())
	require.NoError(t, errors.Join(departed.Close(), waiting.Close(), server.Shutdown(t.Context())))
}

func TestTLSConnectionServesRequestsThatSpanAndShareRecords(t *testing.T) {
	reference := httptest.NewTLSServer(nil)
	reference.Close()
	f := startFixture(t, func(options *testOptions) { options.TLS = &tls.Config{Certificates: reference.TLS.Certificates} })
	client := tls.Client(f.openConnection(), &tls.Config{InsecureSkipVerify: true})
	reader := bufio.NewReader(client)
	content := strings.Repeat("a", 100_000)
	put, get := f.encodeSigned("PUT", "/bucket/key", content), f.encodeSigned("GET", "/bucket/key", "")
	for _, writes := range [][]string{{put + get}, {put[:10], put[10:], get}, {put, get[:len(get)-1], "\n"}} {
		for _, text := range writes {
			_, err := io.WriteString(client, text)
			require.NoError(t, err)
		}
		f.readReply(http.ReadResponse(reader, nil)).requireStatus(t, 200, "")
		require.True(t, content == f.readReply(http.ReadResponse(reader, nil)).body)
	}
}
