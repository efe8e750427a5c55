package tcp

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// drainedSocket always claims to be drained, so that a session's IsDrained depends only on its own buffers.
type drainedSocket struct{ net.Conn }

func (drainedSocket) IsDrained() bool { return true }

func connectSockets(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestSessionIsDrainedOnlyAfterItsLastByte(t *testing.T) {
	var options Options
	newTLSOption(t)(&options)
	clientSocket, serverSocket := connectSockets(t)
	var sender *tlsSession
	var group errgroup.Group
	group.Go(func() (err error) {
		sender, err = startTLS(drainedSocket{clientSocket}, options.TLS, sideClient)
		return err
	})
	receiver, err := startTLS(drainedSocket{serverSocket}, options.TLS, sideServer)
	require.NoError(t, err)
	require.NoError(t, group.Wait())

	// These records fit into one TCP segment, so that one system call receives them all.
	segments := [][]byte{generateBytes(1), nil, generateBytes(28), generateBytes(700), generateBytes(5)}
	expected := bytes.Join(segments, nil)
	for _, readBytes := range []int{3, 28, 100, readBufferBytes} {
		require.NoError(t, sender.writeSegments(slices.Clone(segments)))
		var received []byte
		for data := make([]byte, readBytes); len(received) < len(expected); {
			count, err := receiver.Read(data)
			require.NoError(t, err)
			received = append(received, data[:count]...)
			require.Equal(t, len(received) == len(expected), receiver.IsDrained(), "readBytes=%d after %d bytes", readBytes, len(received))
		}
		require.Equal(t, expected, received)
	}
}
