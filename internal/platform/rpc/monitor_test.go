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

// The probes of many unresponsive peers are rationed, which must not delay their relays beyond the limit of P5.
func TestManyPeersBehindOneCutAreRelayedInTime(t *testing.T) {
	const peerCount = 128
	for seed := range uint64(5) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			client, relay, answeredCount := s.StartProcess("client"), s.StartProcess("relay"), 0
			candidates := []rpc.Peer{relay.GetPeer()}
			for index := range peerCount {
				candidates = append(candidates, simulator.GetDefaultPeer(fmt.Sprint("server-", index)))
			}
			relaying := client.GetEndpoint().WithRelays(func() []rpc.Peer { return slices.Clone(candidates) })
			for index := range peerCount {
				server := s.StartProcess(fmt.Sprint("server-", index))
				echoMethod.Handle(server.GetEndpoint(), func(request *echoMessage) (*echoMessage, error) { return request, nil })
				s.BlockLink("client", server.GetPeer().Address)
				echoMethod.Send(relaying, server.GetPeer(), time.Minute, &echoMessage{}, func(_ *echoMessage, err error) {
					require.NoError(t, err)
					answeredCount++
				})
				s.Sleep(10 * time.Millisecond)
			}
			s.Sleep(8 * time.Second)
			require.Equal(t, peerCount, answeredCount, "seed=%d", seed)
		}))
	}
}
