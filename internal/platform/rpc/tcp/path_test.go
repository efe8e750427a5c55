package tcp

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

const maxPacketBytes = 1400

// forwardSmallPackets stalls a connection at its first large packet while isDropping is set, as TCP does if every retransmission is lost.
func forwardSmallPackets(destination, source net.Conn, isDropping *atomic.Bool) {
	for packet := make([]byte, 64<<10); ; {
		count, err := source.Read(packet)
		for count > maxPacketBytes && isDropping.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if _, writeErr := destination.Write(packet[:count]); err != nil || writeErr != nil {
			return
		}
	}
}

func TestLinkThatDropsLargePacketsIsAvoidedUntilItHeals(t *testing.T) {
	for _, direction := range []string{"requests", "replies"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			// Only the client's link to the server is faulty. The proxy recognizes it by its source address.
			client := startNode(t, func(options *Options) { options.SourceIP = net.IPv4(127, 0, 0, 2) })
			server, relay := startNode(t), startNode(t)
			isDropping := map[string]*atomic.Bool{"requests": {}, "replies": {}, "none": {}}
			isDropping[direction].Store(true)
			defer isDropping[direction].Store(false)
			peer := listenRaw(t, func(caller net.Conn) {
				callee, err := net.Dial("tcp", server.peer.Address)
				if err != nil {
					return
				}
				defer callee.Close()
				dropsRequests, dropsReplies := isDropping["none"], isDropping["none"]
				if caller.RemoteAddr().(*net.TCPAddr).IP.Equal(client.transport.options.SourceIP) {
					dropsRequests, dropsReplies = isDropping["requests"], isDropping["replies"]
				}
				go forwardSmallPackets(callee, caller, dropsRequests)
				forwardSmallPackets(caller, callee, dropsReplies)
			})
			listRelays := func() []rpc.Peer { return []rpc.Peer{relay.peer} }
			if direction == "replies" { // This case has only a fallback relay.
				client.transport.SetFallbackRelays(listRelays)
				listRelays = func() []rpc.Peer { return nil }
			}
			endpoint := client.WithRelays(listRelays)
			callLargeEcho := func() error {
				_, err := echoMethod.WithLane(rpc.LaneData).Call(endpoint, peer, 10*time.Second, &testMessage{payload: make([]byte, 4*maxPacketBytes)})
				return err
			}
			for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				require.NoError(t, callLargeEcho())
			}
			isDropping[direction].Store(false)
			require.Eventually(t, func() bool { return callLargeEcho() == nil && client.GetHealth(peer).IsResponsive() }, testTimeout, 20*time.Millisecond)
		})
	}
}

// The first relay's own link to the server drops large packets, as that of a neighbor on the caller's machine does.
func TestRelayThatCarriesOnlyProbesIsReplaced(t *testing.T) {
	t.Parallel()
	client := startNode(t, func(options *Options) { options.SourceIP = net.IPv4(127, 0, 0, 2) })
	neighbor := startNode(t, func(options *Options) { options.SourceIP = net.IPv4(127, 0, 0, 3) })
	server, relay := startNode(t), startNode(t)
	var isDropping atomic.Bool
	isDropping.Store(true)
	defer isDropping.Store(false)
	peer := listenRaw(t, func(caller net.Conn) {
		source, dropsPackets := caller.RemoteAddr().(*net.TCPAddr).IP, new(atomic.Bool)
		if source.Equal(neighbor.transport.options.SourceIP) {
			dropsPackets = &isDropping
		} else if source.Equal(client.transport.options.SourceIP) {
			return // Not even a handshake passes.
		}
		callee, err := net.Dial("tcp", server.peer.Address)
		if err != nil {
			return
		}
		defer callee.Close()
		go forwardSmallPackets(callee, caller, dropsPackets)
		forwardSmallPackets(caller, callee, dropsPackets)
	})
	var hasNeighborRelayed atomic.Bool
	endpoint := client.WithRelays(func() []rpc.Peer {
		if hasNeighborRelayed.Load() {
			return []rpc.Peer{neighbor.peer, relay.peer}
		}
		return []rpc.Peer{neighbor.peer}
	})
	_, err := echoMethod.Call(endpoint, peer, testTimeout, &testMessage{})
	require.NoError(t, err)
	hasNeighborRelayed.Store(true)
	require.Eventually(t, func() bool {
		_, err := echoMethod.WithLane(rpc.LaneData).Call(endpoint, peer, time.Second, &testMessage{payload: make([]byte, 4*maxPacketBytes)})
		return err == nil
	}, testTimeout, time.Millisecond)
}
