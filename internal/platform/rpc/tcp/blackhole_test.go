package tcp

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/rpc"
)

// filteredLink is an established connection to a server, whose incoming packets a test can drop.
type filteredLink struct {
	client, server testNode
	peer           rpc.Peer
	method         rpc.Method[testMessage, testMessage]
	listener       *net.TCPListener
	// serverSocket is the server's end of the connection.
	serverSocket syscall.Conn
}

// startFilteredLink serves only that connection. Others stay in the backlog until the test calls Serve.
func startFilteredLink(t *testing.T, lane rpc.Lane) filteredLink {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	link := filteredLink{client: startNode(t), server: startNode(t), method: echoMethod.WithLane(lane), listener: listener}
	link.peer = rpc.Peer{Name: link.server.peer.Name, Address: listener.Addr().String()}
	// Dialing before the first call keeps the connection of a probe from being accepted first.
	target := link.client.transport.getPeer(link.peer, lane)
	connection := newClientConnection(target)
	connection.timer, connection.timerTime = time.AfterFunc(time.Hour, connection.expireCalls), time.Hour
	target.current.Store(connection)
	go connection.connect(target.loop, 0)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	duplicate, err := accepted.File()
	require.NoError(t, err)
	t.Cleanup(func() { duplicate.Close() })
	link.serverSocket = duplicate
	link.server.transport.serveConnection(accepted)
	require.NoError(t, <-link.sendEcho())
	return link
}

func (l filteredLink) sendEcho() <-chan error {
	result := make(chan error, 1)
	l.method.Send(l.client.Endpoint, l.peer, testTimeout, &testMessage{}, func(_ *testMessage, err error) { result <- err })
	return result
}

// dropPackets discards every packet for socket before TCP processes it, until restore is called.
func dropPackets(t *testing.T, socket syscall.Conn) (restore func()) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
	return func() {
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
	}
}

func TestBlackHoledBulkConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	for _, lane := range []rpc.Lane{rpc.LaneData, rpc.LaneBackground} {
		t.Run(fmt.Sprintf("lane=%d", lane), func(t *testing.T) {
			t.Parallel()
			link := startFilteredLink(t, lane)
			go link.server.transport.Serve(link.listener)
			dropPackets(t, link.serverSocket)
			err := <-link.sendEcho()
			require.ErrorIs(t, err, rpc.ErrDisconnected)
			require.ErrorIs(t, err, errBlackHole, "the connection must close before TCP_USER_TIMEOUT")
			require.NoError(t, <-link.sendEcho())
			require.Zero(t, link.server.transport.GetStatistics().RejectedHandshakes, "a test dial must not count as a rejected handshake")
		})
	}
}

func (l filteredLink) requireCallOutlastsPacketLoss(t *testing.T) {
	restore := dropPackets(t, l.serverSocket)
	result := l.sendEcho()
	time.Sleep(l.client.transport.options.AcknowledgementTimeout * 3 / 2)
	restore()
	require.NoError(t, <-result)
}

// On a congested link, frames of other connections arrive while new packets are lost or late.
func TestBulkConnectionOutlastsPacketLossThatAlsoFailsDials(t *testing.T) {
	t.Parallel()
	link := startFilteredLink(t, rpc.LaneData)
	go link.server.transport.Serve(link.listener)
	_, err := echoMethod.WithLane(rpc.LaneLiveness).Call(link.client.Endpoint, link.peer, testTimeout, &testMessage{})
	require.NoError(t, err)
	dropPackets(t, link.listener)
	link.requireCallOutlastsPacketLoss(t)
}

// The kernel of a paused process accepts connections, and may drop segments for which it has no memory.
func TestBulkConnectionOutlastsPacketLossAtPausedPeer(t *testing.T) {
	t.Parallel()
	startFilteredLink(t, rpc.LaneData).requireCallOutlastsPacketLoss(t)
}
