package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// startReads reads the key that chooseKey returns every interval, without recording it.
func (f *placementFixture) startReads(interval time.Duration, chooseKey func() string) (stop func()) {
	return f.startLoad(interval, func(sender *client) {
		read := sender.newHead(chooseKey())
		read.operation.Kind = ""
		if err := sender.sendAttempt(read); !isDefinite(err) {
			f.Fail(err)
		}
	})
}

// measureOwnerImbalance returns the busiest owner's request count over duration, divided by the mean.
func (f *placementFixture) measureOwnerImbalance(duration time.Duration) float64 {
	servers := f.listNodes(roleMetadata)
	counts := make([]uint64, len(servers))
	for index, n := range servers {
		counts[index] = n.metadata.Server.GetRequestCount()
	}
	f.Sleep(duration)
	var totalCount uint64
	for index, n := range servers {
		counts[index] = n.metadata.Server.GetRequestCount() - counts[index]
		totalCount += counts[index]
	}
	return float64(slices.Max(counts)) * float64(len(counts)) / float64(totalCount)
}

func newHotShardScenario() Scenario {
	scenario := newPlacementScenario(4, 2, 32)
	scenario.Options.Controller.MinHotShardRate = 50
	return scenario
}

func TestOwnerOfAHotShardGetsFewerOtherShards(t *testing.T) {
	runPlacementTest(t, newHotShardScenario(), func(f *placementFixture) {
		f.startCreates(50 * time.Millisecond)
		f.startReads(2*time.Millisecond, func() string { return f.generateName("absent-") })
		stopHotReads := f.startReads(8*time.Millisecond, func() string { return "manifest" })
		hotShard := f.getShardID("manifest")
		epoch, imbalanceBefore := f.maps.latest.Shards[hotShard].Epoch, f.measureOwnerImbalance(4*time.Second)
		f.Sleep(10 * time.Second)
		imbalanceAfter := f.measureOwnerImbalance(4 * time.Second)
		t.Logf("busiest owner over mean: before=%.2f after=%.2f weight=%d", imbalanceBefore, imbalanceAfter, f.maps.latest.Shards[hotShard].GetWeight())
		require.Greater(t, imbalanceBefore, 1.4)
		require.Less(t, imbalanceAfter, 1.2)
		require.Equal(t, epoch, f.maps.latest.Shards[hotShard].Epoch, "the hot shard itself must not be paused")
		f.requireNoMove(10 * time.Second)
		stopHotReads()
		f.requireNoMove(25 * time.Second)
		f.waitUntilEven(10 * time.Second)
	})
}

func TestLoadThatMovesCannotEvenOutMovesNothing(t *testing.T) {
	t.Parallel()
	for name, startLoad := range map[string]func(*placementFixture){
		"even load": func(f *placementFixture) {
			f.startReads(time.Millisecond, func() string { return f.generateName("absent-") })
		},
		"one owner serves more of every shard": func(f *placementFixture) {
			f.startReads(4*time.Millisecond, func() string { return f.generateName("absent-") })
			f.startReads(2*time.Millisecond, func() (key string) {
				for key == "" || f.maps.latest.Shards[f.getShardID(key)].Owner != f.maps.latest.Controller {
					key = f.generateName("absent-")
				}
				return key
			})
		},
		"only one key": func(f *placementFixture) { f.startReads(5*time.Millisecond, func() string { return "manifest" }) },
		"brief burst": func(f *placementFixture) {
			f.startReads(4*time.Millisecond, func() string { return f.generateName("absent-") })
			f.Schedule(3*time.Second, f.startReads(4*time.Millisecond, func() string { return "manifest" }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementTest(t, newHotShardScenario(), func(f *placementFixture) {
				startLoad(f)
				f.requireNoMove(14 * time.Second)
			})
		})
	}
}

// newNetworkedScenario has a real backend. Call useNetworkLatency for a round trip of 3 ms.
func newNetworkedScenario(metadataCount, shardCount int) Scenario {
	scenario := newPlacementScenario(metadataCount, 2, shardCount)
	scenario.BackendModel, scenario.BackendCount = backend.ModelOrdered, 3
	return scenario
}

func (f *placementFixture) useNetworkLatency() {
	f.SetConditions(simulator.Conditions{MinLatency: time.Millisecond, MaxLatency: 2 * time.Millisecond})
}

// Each of a release's commits also waits for the witnesses (R32). Here they are near, so the limit covers the release's own steps.
func TestReleasePausesAShardBriefly(t *testing.T) {
	runRelease(t, -time.Millisecond, 105*time.Millisecond, 95*time.Millisecond)
}

// A held write waits for at least five commits in sequence, and the witnesses' round trip is 2 ms longer for each.
func TestReleaseWithDistantWitnessesPausesAShardBriefly(t *testing.T) {
	runRelease(t, 0, 115*time.Millisecond, 105*time.Millisecond)
}

// runRelease adds witnessDelay, which may be negative, to each message between a metadata server and a storage server.
// The longest request varies by 40 ms between seeds. So maxLatency applies to the seeds of runPlacementTest, and maxMeanLatency to at least 20.
func runRelease(t *testing.T, witnessDelay, maxLatency, maxMeanLatency time.Duration) {
	limitedRunCount, runCount, totalLatency := max(1, *seedCount/200), 0, time.Duration(0)
	runPlacementSeeds(t, newNetworkedScenario(3, 48), max(20, limitedRunCount), func(f *placementFixture) {
		f.useNetworkLatency()
		for _, owner := range f.listNodes(roleMetadata) {
			for _, witness := range f.listNodes(roleStorage) {
				f.DegradeLinks(simulator.Degradation{Source: owner.getPeer().Address, Destination: witness.getPeer().Address, Delay: witnessDelay})
				f.DegradeLinks(simulator.Degradation{Source: witness.getPeer().Address, Destination: owner.getPeer().Address, Delay: witnessDelay})
			}
		}
		f.startCreates(2 * time.Millisecond)
		f.Sleep(time.Second)
		faultTarget := f.findMetadataNode(false)
		_, longest := f.measureLatencies(func() {
			f.drainNode(faultTarget)
			f.waitUntilEmpty(faultTarget, time.Second)
			f.Sleep(200 * time.Millisecond)
		})
		t.Logf("longest request: %v", longest)
		if runCount, totalLatency = runCount+1, totalLatency+longest; runCount <= limitedRunCount {
			require.Less(t, longest, maxLatency)
		}
	})
	require.Less(t, totalLatency/time.Duration(runCount), maxMeanLatency)
}

func TestTakeoverAfterAPauseDoesNotWaitForTheLog(t *testing.T) {
	runTakeoverOfALongLog(t, (*cluster).pauseNode, 600*time.Millisecond, 1200*time.Millisecond)
}

func TestTakeoverAfterACrashReadsTheLogOnce(t *testing.T) {
	runTakeoverOfALongLog(t, (*cluster).crashNode, 0, 700*time.Millisecond)
}

// runTakeoverOfALongLog stops an owner with a long log and 11 successors, and bounds the longest request. Each backend
// server sends at most 40,000 messages per second, so it would take over a second for each successor to read that log.
func runTakeoverOfALongLog(t *testing.T, stopNode func(*cluster, *node) func(), minimum, maximum time.Duration) {
	runPlacementTest(t, newNetworkedScenario(12, 132), func(f *placementFixture) {
		f.useNetworkLatency()
		for _, n := range f.listNodes(roleBackend) {
			f.DegradeLinks(simulator.Degradation{Source: n.name, MessageCost: 25 * time.Microsecond})
		}
		faultTarget := f.findMetadataNode(false)
		isOwnedByFaultTarget := func(shard clustermap.ShardID) bool {
			return f.maps.latest.Shards[shard].Owner == faultTarget.metadata.Server.GetReport().Incarnation
		}
		stop := f.startLoad(2*time.Millisecond, func(sender *client) {
			key := f.generateName(coldPrefix)
			for !isOwnedByFaultTarget(f.getShardID(key)) {
				key = f.generateName(coldPrefix)
			}
			f.createObject(sender, key)
			f.keys = append(f.keys, key)
		})
		f.waitForCondition("the log is short", time.Minute, func() bool { return faultTarget.metadata.Server.GetStatistics().BatchCount > 3500 })
		stop()
		f.startLoad(10*time.Millisecond, func(sender *client) { f.sendTimed(sender, sender.newHead(chooseOne(f.GetRandom(), f.keys...))) })
		stoppedAt, fencedAt := f.Now(), time.Duration(0)
		f.ledger.SetCallObserver(func(call backendmodel.Call) {
			if call.Operation == backendmodel.OperationPut && call.Key == "fence" {
				fencedAt = f.Now()
			}
		})
		stopNode(f.cluster, faultTarget)
		_, longest := f.measureLatencies(func() { f.Sleep(5 * time.Second) })
		t.Logf("fence after %v, longest request: %v", fencedAt-stoppedAt, longest)
		require.Greater(t, longest, minimum)
		require.Less(t, longest, maximum)
	})
}

// TestReleaseDoesNotWaitForAThrottledFlush requests a release during a flush of 8 MB, which the throttle spreads over 2 s.
func TestReleaseDoesNotWaitForAThrottledFlush(t *testing.T) {
	scenario := newPlacementScenario(2, 1, 2)
	scenario.Options.Metadata.Index.ChunkBytes, scenario.Options.Metadata.FlushInterval = 64<<10, 10*time.Second
	runPlacementTest(t, scenario, func(f *placementFixture) {
		faultTarget, headers := f.findMetadataNode(false), []object.Header{{Name: "x-amz-meta-padding", Value: strings.Repeat("x", 8000)}}
		for faultTarget.metadata.Server.GetStatistics().LogBytes < 8<<20 {
			input := f.newPayload().newInput(object.Write{Name: getName(f.generateName(coldPrefix))})
			if input.Headers = headers; f.maps.latest.Shards[f.getShardID(input.Key)].Owner == faultTarget.metadata.Server.GetReport().Incarnation {
				require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
					_, err := gateway.Store.PutObject(input)
					return err
				}))
			}
		}
		isFlushing := false
		f.ledger.SetCallObserver(func(call backendmodel.Call) {
			isFlushing = isFlushing || call.Process == faultTarget.process && call.Operation == backendmodel.OperationPut && call.Partition.Class == backend.ClassIndex
		})
		f.waitForCondition("no flush has started", 10*time.Second, func() bool { return isFlushing })
		f.drainNode(faultTarget)
		t.Logf("released after %v", f.waitUntilEmpty(faultTarget, 300*time.Millisecond))
	})
}
