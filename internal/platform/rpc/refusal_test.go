package rpc_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// Each of these messages causes a dial, in every process, during an election and a takeover.
func TestExitedPeersGetFewProbesAndAreSeenToReturn(t *testing.T) {
	const peerCount = 5
	for seed := range uint64(20) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			client := s.StartProcess("client")
			var relays, exited []rpc.Peer
			for index := range peerCount {
				relays = append(relays, s.StartProcess(fmt.Sprint("relay-", index)).GetPeer())
				exited = append(exited, simulator.GetDefaultPeer(fmt.Sprint("server-", index)))
			}
			relaying := client.GetEndpoint().WithRelays(func() []rpc.Peer { return slices.Clone(relays) })
			for _, peer := range exited {
				echoMethod.Send(relaying, peer, time.Second, &echoMessage{}, func(*echoMessage, error) {})
			}
			directCount, relayedCount := 0, 0
			s.SetRequestObserver(func(message simulator.Message) {
				switch {
				case message.Source != client:
				case slices.ContainsFunc(exited, func(peer rpc.Peer) bool { return peer.Address == message.Destination }):
					directCount++
				default:
					relayedCount++
				}
			})
			countReachable := func() (reachableCount int) {
				for _, peer := range exited {
					if client.GetHealth(peer).IsReachable() {
						reachableCount++
					}
				}
				return reachableCount
			}
			s.Sleep(50 * time.Millisecond)
			require.False(t, s.WaitUntil(3*time.Second, func() bool { return countReachable() > 0 }))
			require.LessOrEqual(t, directCount, 4*peerCount, "seed=%d", seed)
			require.LessOrEqual(t, relayedCount, 3*peerCount, "seed=%d", seed)

			s.Sleep(s.DrawDuration(0, 500*time.Millisecond))
			s.StartPeer(exited[0])
			require.True(t, s.WaitUntil(1100*time.Millisecond, func() bool { return countReachable() == 1 }), "seed=%d", seed)
			require.False(t, s.WaitUntil(s.DrawDuration(0, 5*time.Second), func() bool { return countReachable() != 1 }))
			s.BlockLink("client", exited[1].Address)
			s.StartPeer(exited[1])
			require.True(t, s.WaitUntil(4*time.Second, func() bool { return countReachable() == 2 }), "a restart behind a cut link, seed=%d", seed)
		}))
	}
}
