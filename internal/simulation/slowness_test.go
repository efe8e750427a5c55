package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/simulation/simulator"
)

const (
	slowOwnerDelay    = 40 * time.Millisecond
	evacuationTimeout = 10 * time.Second
)

func TestSlowOwnerLosesItsShardsUntilItRecovers(t *testing.T) {
	t.Parallel()
	delay, loss := simulator.Degradation{Delay: slowOwnerDelay}, simulator.Degradation{PacketLossProbability: 0.05}
	for _, testCase := range []struct {
		metadataCount, gatewayCount, shardCount int
		isController                            bool
		degradation                             simulator.Degradation
	}{
		{3, 2, 256, false, delay}, {3, 3, 24, true, delay}, {2, 1, 24, true, delay}, {8, 12, 24, false, delay},
		{3, 3, 256, false, loss}, {3, 3, 24, true, loss}, {8, 12, 24, false, loss},
	} {
		name := fmt.Sprintf("owners=%d,gateways=%d,controller=%v,delay=%v", testCase.metadataCount, testCase.gatewayCount, testCase.isController, testCase.degradation.Delay)
		t.Run(name, func(t *testing.T) {
			runPlacementTest(t, newPlacementScenario(testCase.metadataCount, testCase.gatewayCount, testCase.shardCount), func(f *placementFixture) {
				f.startCreates(20 * time.Millisecond)
				healthyP99, _ := f.measureLatencies(func() { f.Sleep(2 * time.Second) })
				faultTarget, degradation := f.findMetadataNode(testCase.isController), testCase.degradation
				degradation.Source = faultTarget.name
				restore := f.DegradeLinks(degradation)
				var evacuationTime time.Duration
				slowP99, longest := f.measureLatencies(func() { evacuationTime = f.waitUntilEmpty(faultTarget, evacuationTimeout) })
				f.Sleep(time.Second)
				evacuatedP99, _ := f.measureLatencies(func() { f.requireNoMove(15 * time.Second) })
				require.Less(t, evacuatedP99, 2*healthyP99)
				require.False(t, faultTarget.metadata.Controller.IsLeading())
				restore()
				returnTime := f.waitUntilEven(12 * time.Second)
				f.requireNoSeal()
				t.Logf("evacuation=%v return=%v p99: healthy=%v slow=%v evacuated=%v longest=%v", evacuationTime, returnTime, healthyP99, slowP99, evacuatedP99, longest)
			})
		})
	}
}

func TestSlownessOutsideOneOwnerMovesNothing(t *testing.T) {
	t.Parallel()
	const owner, gateway = "metadata-1", "gateway-0"
	for name, degradations := range map[string][]simulator.Degradation{
		"slow backend":        {{Source: "backend-0", Delay: slowOwnerDelay}, {Source: "backend-1", Delay: slowOwnerDelay}},
		"slow gateway":        {{Source: gateway, Delay: slowOwnerDelay}},
		"lossy gateway":       {{Source: gateway, PacketLossProbability: 0.05}},
		"slow link":           {{Source: owner, Destination: gateway, Delay: slowOwnerDelay}},
		"lossy link":          {{Source: owner, Destination: gateway, PacketLossProbability: 0.05}},
		"loss everywhere":     {{PacketLossProbability: 0.02}},
		"overload":            {{Jitter: 30 * time.Millisecond}},
		"uneven overload":     {{Delay: 15 * time.Millisecond}, {Source: owner, Delay: slowOwnerDelay}},
		"most owners slow":    {{Source: owner, Delay: slowOwnerDelay}, {Source: "metadata-2", Delay: slowOwnerDelay}},
		"owner in other zone": {{Source: owner, Delay: 5 * time.Millisecond}, {Destination: owner, Delay: 5 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			// With six backend servers, the two slow ones delay the logs of only some owners.
			scenario := newPlacementScenario(3, 2, 6)
			scenario.BackendModel, scenario.BackendCount = backend.ModelWideColumn, 6
			runPlacementTest(t, scenario, func(f *placementFixture) {
				f.startCreates(200 * time.Millisecond)
				for _, degradation := range degradations {
					f.DegradeLinks(degradation)
				}
				f.requireNoMove(25 * time.Second)
			})
		})
	}
}

func TestOneStallMovesNothing(t *testing.T) {
	runPlacementTest(t, newPlacementScenario(3, 2, 6), func(f *placementFixture) {
		f.Schedule(time.Second, f.pauseNode(f.findMetadataNode(false)))
		f.requireNoMove(10 * time.Second)
	})
}

// TestOwnerThatIsSlowOnlyWithShardsGetsThemBackEverMoreRarely is the worst case for flapping: every evacuation looks like a recovery.
func TestOwnerThatIsSlowOnlyWithShardsGetsThemBackEverMoreRarely(t *testing.T) {
	runPlacementTest(t, newPlacementScenario(3, 2, 6), func(f *placementFixture) {
		faultTarget := f.findMetadataNode(false)
		for _, minimumPeriod := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second} {
			restore := f.DegradeLinks(simulator.Degradation{Source: faultTarget.name, Delay: slowOwnerDelay})
			f.waitUntilEmpty(faultTarget, evacuationTimeout)
			restore()
			// The period is in the map, so a new controller continues it.
			f.crashNode(f.findMetadataNode(true))()
			// Cluster time advances in steps of 2 s, and the evacuation takes up to 1 s.
			require.Greater(t, f.waitUntilEven(minimumPeriod+5*time.Second), minimumPeriod-3*time.Second)
		}
	})
}

// In a large cluster, the controller's own work can make its answers late.
func TestRoleThatMakesEveryControllerSlowMovesOnlyOnce(t *testing.T) {
	runPlacementTest(t, newPlacementScenario(5, 2, 10), func(f *placementFixture) {
		var leaders []*node
		restore := func() {}
		for start := f.Now(); f.Now()-start < 2*time.Minute; f.Sleep(100 * time.Millisecond) {
			for _, n := range f.listNodes(roleMetadata) {
				if n.metadata.Controller.IsLeading() && (len(leaders) == 0 || n != leaders[len(leaders)-1]) {
					restore()
					leaders, restore = append(leaders, n), f.DegradeLinks(simulator.Degradation{Source: n.name, Delay: slowOwnerDelay})
				}
			}
		}
		require.Len(t, leaders, 2)
		require.Zero(t, f.countShards(leaders[1]))
		require.Positive(t, f.countShards(leaders[0]))
	})
}

func TestSlowOwnerTakesTheShardsOfItsLastPeer(t *testing.T) {
	t.Parallel()
	for name, removePeer := range map[string]func(*cluster, *node) func(){
		"drain": (*cluster).drainNode, "graceful stop": (*cluster).stopGracefully, "crash": (*cluster).crashNode,
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementTest(t, newPlacementScenario(2, 2, 6), func(f *placementFixture) {
				f.startCreates(100 * time.Millisecond)
				slow, peer := f.findMetadataNode(false), f.findMetadataNode(true)
				f.DegradeLinks(simulator.Degradation{Source: slow.name, Delay: slowOwnerDelay})
				f.waitUntilEmpty(slow, evacuationTimeout)
				removePeer(f.cluster, peer)
				f.waitForCondition("the slow owner lacks shards", 4*time.Second, func() bool {
					report := slow.metadata.Server.GetReport()
					return len(report.Opened) == 6 && len(report.Unflushed) == 0
				})
				f.Sleep(time.Second)
				f.requireNoMove(8 * time.Second)
			})
		})
	}
}
