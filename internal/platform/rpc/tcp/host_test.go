package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

func TestHostIsSilentOnlyIfItsKernelDoesNotAnswer(t *testing.T) {
	t.Parallel()
	client := startNode(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	probeHost := func(timeout time.Duration) bool {
		result := make(chan bool)
		client.transport.ProbeHost(rpc.Peer{Name: "server", Address: listener.Addr().String()}, timeout, func(isSilent bool) { result <- isSilent })
		return <-result
	}
	require.False(t, probeHost(testTimeout), "the process accepts no connection")
	dropPackets(t, listener)
	require.True(t, probeHost(50*time.Millisecond))
	require.NoError(t, listener.Close())
	require.False(t, probeHost(testTimeout), "the address refuses connections")
}
