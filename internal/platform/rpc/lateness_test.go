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

var smallEchoMethod = echoMethod.WithLane(rpc.LaneInteractive)

func startRelays(s *simulator.Simulator, prefix string, relayCount int) (listRelays func() []rpc.Peer) {
	var relays []rpc.Peer
	for index := range relayCount {
		relays = append(relays, s.StartProcess(fmt.Sprint(prefix, index)).GetPeer())
	}
	return func() []rpc.Peer { return slices.Clone(relays) }
}

// countConnections returns the number of connections that are opened from now on to the addresses in destinations.
func countConnections(s *simulator.Simulator, destinations ...string) *int {
	connectionCount := new(int)
	s.SetRequestObserver(func(message simulator.Message) {
		if message.OpensConnection && slices.Contains(destinations, message.Destination) {
			*connectionCount++
		}
	})
	return connectionCount
}

func TestConnectionsToALatePeerDoNotGrowWithItsCallers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		listRelays := startRelays(f.Simulator, "member-", 40)
		f.server.Pause()
		for index := range 40 {
			caller := f.StartProcess(fmt.Sprint("caller-", index)).GetEndpoint().WithRelays(listRelays)
			smallEchoMethod.Send(caller, f.server.GetPeer(), time.Minute, &echoMessage{}, func(*echoMessage, error) {})
		}
		connectionCount := countConnections(f.Simulator, "server")
		f.Sleep(1900 * time.Millisecond)
		require.Zero(t, *connectionCount, "the peer's kernel acknowledges the calls")
		f.Sleep(1100 * time.Millisecond)
		require.Equal(t, 9, *connectionCount, "three rounds of three relays, which all callers share")
	})
}

func TestPeersWithOnlyBulkConnectionsGetFewNewOnes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var addresses []string
		for index := range 100 {
			late := f.StartProcess(fmt.Sprint("late-", index))
			late.Pause()
			addresses = append(addresses, late.GetName())
			echoMethod.Send(f.relaying, late.GetPeer(), time.Minute, &echoMessage{}, func(*echoMessage, error) {})
		}
		connectionCount := countConnections(f.Simulator, addresses...)
		f.Sleep(1900 * time.Millisecond)
		require.LessOrEqual(t, *connectionCount, 10, "two a second, and the relays of those peers")
	})
}

func TestSearchReachesTheOnlyWorkingRelayOfAnyTier(t *testing.T) {
	const relayCount = 9
	runFixture(t, func(f *fixture) {
		listMembers, listOthers := startRelays(f.Simulator, "member-", relayCount), startRelays(f.Simulator, "other-", relayCount)
		relays := slices.Concat(listMembers(), listOthers())
		workingIndex := f.GetRandom().IntN(len(relays))
		for _, relay := range append(slices.Delete(relays, workingIndex, workingIndex+1), f.client.GetPeer()) {
			f.BlockLink(relay.Address, "server")
		}
		requireEcho(t, f.startCall(f.client.GetEndpoint().WithRelays(listMembers, listOthers), 4*time.Second))
	})
}

// The queue of the degradation stands for a proxy, which acknowledges data and does not forward it.
func TestCopiesThroughARelayNeedABudgetUnlessTheLinkIsCut(t *testing.T) {
	const callCount = 600
	for _, isCut := range []bool{true, false} {
		runFixture(t, func(f *fixture) {
			if isCut {
				f.BlockLink("client", "server")
			} else {
				f.DegradeLinks(simulator.Degradation{Source: "client", Destination: "server", MessageCost: time.Minute})
			}
			for range callCount {
				smallEchoMethod.Send(f.relaying, f.server.GetPeer(), time.Minute, &echoMessage{}, func(_ *echoMessage, err error) { require.NoError(t, err) })
			}
			if isCut {
				f.Sleep(600 * time.Millisecond)
			} else {
				f.Sleep(2500 * time.Millisecond)
				require.InDelta(t, 256+(callCount+len(f.requests))/10, len(f.requests), 20, "each copy is a call too")
				f.Sleep(15 * time.Second)
			}
			require.Len(t, f.requests, callCount, "isCut=%t", isCut)
		})
	}
}

func TestHedgesAndFailoversOfAllPeersShareOneBudget(t *testing.T) {
	runFixture(t, func(f *fixture) {
		countRepeats := func(tryRepeat func(*rpc.Health) bool) (repeatCount int) {
			for index := range 100 {
				for health := f.client.GetHealth(simulator.GetDefaultPeer(fmt.Sprint("peer-", index))); tryRepeat(health); {
					repeatCount++
				}
			}
			return repeatCount
		}
		require.Equal(t, 128, countRepeats((*rpc.Health).TryHedge))
		require.Equal(t, 128, countRepeats((*rpc.Health).TryFailover))
		for range 1000 {
			f.startCall(f.relaying, time.Second)
		}
		f.Sleep(100 * time.Millisecond)
		require.InDelta(t, 100, countRepeats((*rpc.Health).TryFailover), 5)

		f.server.LosePower()
		f.startCall(f.relaying, time.Minute)
		f.Sleep(600 * time.Millisecond)
		countRepeats((*rpc.Health).TryFailover)
		require.True(t, f.health.TryFailover(), "a peer that is cut off is not late")
	})
}
