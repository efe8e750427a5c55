package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

// listOwnedShards returns the shards that the latest map assigns to n.
func (f *placementFixture) listOwnedShards(n *node) (owned []clustermap.ShardID) {
	for id, shard := range f.maps.latest.Shards {
		if shard.Owner == n.metadata.Server.GetReport().Incarnation {
			owned = append(owned, clustermap.ShardID(id))
		}
	}
	return owned
}

// startSerialCreates creates one object after another in shard, and appends the latency of each to the result.
func (f *placementFixture) startSerialCreates(shard clustermap.ShardID) *[]time.Duration {
	latencies := new([]time.Duration)
	f.startTask(func() {
		for sender := (&client{workload: f.workload, id: int(shard)}); !f.isStopping; {
			if key, startedAt := f.generateName(coldPrefix), f.Now(); f.getShardID(key) == shard {
				f.createObject(sender, key)
				*latencies = append(*latencies, f.Now()-startedAt)
			}
		}
	})
	return latencies
}

// A copy runs beside its put, and a round follows it. With equal delays to the backend and the witnesses, a round thus adds one delay to a create.
func TestMoveBetweenOtherOwnersAddsNoRoundToACommit(t *testing.T) {
	const delay = 20 * time.Millisecond
	runPlacementSeeds(t, newNetworkedScenario(6, 6), 3, func(f *placementFixture) {
		drained, ownerLatencies := f.findMetadataNode(false), map[*node]*[]time.Duration{}
		for _, owner := range f.listNodes(roleMetadata) {
			for _, server := range slices.Concat(f.listNodes(roleStorage), f.listNodes(roleBackend)) {
				f.DegradeLinks(simulator.Degradation{Source: owner.getPeer().Address, Destination: server.getPeer().Address, Delay: delay})
			}
			if owner != drained {
				ownerLatencies[owner] = f.startSerialCreates(f.listOwnedShards(owner)[0])
			}
		}
		f.Sleep(3 * time.Second)
		for _, latencies := range ownerLatencies {
			*latencies = nil
		}
		f.drainNode(drained)
		f.waitUntilEmpty(drained, 2*time.Second)
		f.Sleep(time.Second)
		for owner, latencies := range ownerLatencies {
			if f.countShards(owner) == 1 {
				require.Less(t, slices.Max(*latencies), slices.Min(*latencies)+delay/2, "owner=%s latencies=%v", owner.name, *latencies)
			}
		}
	})
}

// An owner passes each map on to its followers, so a round that gets no answer must not hold back a move between other owners.
func TestOwnerAdoptsAMoveBetweenOtherOwnersWhileNoWitnessAnswers(t *testing.T) {
	runPlacementSeeds(t, newNetworkedScenario(6, 6), 3, func(f *placementFixture) {
		owners, drained := f.listNodes(roleMetadata), f.findMetadataNode(false)
		observer := owners[len(owners)-1]
		if observer.metadata.Controller.IsLeading() {
			observer = owners[len(owners)-2]
		}
		f.startSerialCreates(f.listOwnedShards(observer)[0])
		f.Sleep(time.Second)
		movedShard := f.listOwnedShards(drained)[0]
		f.drainNode(drained)
		f.waitForCondition("no shard is being released", time.Second, func() bool {
			return slices.ContainsFunc(f.maps.latest.Shards, func(shard clustermap.Shard) bool { return shard.Releasing })
		})
		for _, witness := range f.listNodes(roleStorage) {
			stall := simulator.Degradation{Source: observer.getPeer().Address, Destination: witness.getPeer().Address, Delay: time.Second}
			f.Schedule(time.Second, f.DegradeLinks(stall))
		}
		f.waitUntilEmpty(drained, time.Second)
		version := f.maps.latest.Shards[movedShard].Epoch
		f.waitForCondition("the observer lacks the map", 600*time.Millisecond, func() bool { return observer.metadata.Watcher.GetMap().Version >= version })
	})
}

// A move has three maps: its request, the assignment and the finished open. Only the second concerns the other owners.
func TestOtherOwnersReadOnlyTheAssignmentOfAMove(t *testing.T) {
	runPlacementSeeds(t, newPlacementScenario(6, 2, 6), 3, func(f *placementFixture) {
		drained := f.findMetadataNode(false)
		shard := f.listOwnedShards(drained)[0]
		f.drainNode(drained)
		f.waitUntilEmpty(drained, time.Second)
		f.Sleep(10 * time.Millisecond)
		laggingCount := 0
		for _, n := range f.listNodes(roleMetadata) {
			known := n.metadata.Watcher.GetMap().Shards[shard]
			require.Equal(t, f.maps.latest.Shards[shard].Owner, known.Owner, n.name)
			if known != f.maps.latest.Shards[shard] {
				require.NotEqual(t, known.Owner, n.metadata.Server.GetReport().Incarnation, n.name)
				laggingCount++
			}
		}
		require.Positive(t, laggingCount)
		f.Sleep(f.scenario.Options.Watcher.PollInterval + 10*time.Millisecond)
		for _, n := range f.listNodes(roleMetadata) {
			require.Equal(t, f.maps.latest.Shards, n.metadata.Watcher.GetMap().Shards, n.name)
		}
	})
}
