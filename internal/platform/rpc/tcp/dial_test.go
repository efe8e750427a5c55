package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/rpc"
)

// The kernel drops the first packets of a connection while the listener's backlog is full.
func TestCallOutlastsDialThatTimesOut(t *testing.T) {
	client, server := startNode(t, func(options *Options) { options.DialTimeout = 300 * time.Millisecond }), startNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	raw, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { require.NoError(t, unix.Listen(int(descriptor), 0)) }))
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()

	result, peer := make(chan error, 1), rpc.Peer{Name: server.peer.Name, Address: listener.Addr().String()}
	echoMethod.WithLane(rpc.LaneLiveness).Send(client.Endpoint, peer, testTimeout, &testMessage{}, func(_ *testMessage, err error) { result <- err })
	require.Eventually(t, func() bool { return client.transport.GetStatistics().Dials > 1 }, testTimeout, time.Millisecond)
	go server.transport.Serve(listener)
	require.NoError(t, <-result)
}

func TestOnlyLivenessIsExemptFromDialInterval(t *testing.T) {
	client, server := startNode(t, func(options *Options) { options.DialInterval = time.Hour }), startNode(t)
	require.True(t, client.transport.dialLimiter.AllowN(time.Now(), dialBurstCount))
	_, err := echoMethod.Call(client.Endpoint, server.peer, 50*time.Millisecond, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrTimeout)
	_, err = echoMethod.WithLane(rpc.LaneLiveness).Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
	require.NoError(t, err)
}
