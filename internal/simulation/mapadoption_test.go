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

// startSerialCreates creates one object after another in shard.
func (f *placementFixture) startSerialCreates(shard clustermap.ShardID) {
	f.startTask(func() {
		for sender := (&client{workload: f.workload, id: int(shard)}); !f.isStopping; {
			if key := f.generateName(coldPrefix); f.getShardID(key) == shard {
				f.createObject(sender, key)
			}
		}
	})
}

// countUnobservedAdoptions counts the maps that owner adopts without having just ended a round. Its next answers then wait for one.
func (f *placementFixture) countUnobservedAdoptions(owner *node) *int {
	count, getRoundCount := new(int), func() uint64 { return owner.metadata.Server.GetStatistics().WitnessRoundCount }
	var earlierRoundCount uint64
	f.startTask(func() {
		for ; !f.isStopping; f.Sleep(time.Millisecond) {
			earlierRoundCount = getRoundCount()
		}
	})
	owner.metadata.Watcher.Subscribe(func() {
		if getRoundCount() == earlierRoundCount {
			*count++
		}
	})
	return count
}

func TestMoveBetweenOtherOwnersAddsNoRoundToACommit(t *testing.T) {
	runPlacementSeeds(t, newNetworkedScenario(6, 6), 3, func(f *placementFixture) {
		f.useNetworkLatency()
		drained, counts := f.findMetadataNode(false), map[*node]*int{}
		others := slices.DeleteFunc(slices.Clone(f.listNodes(roleMetadata)), func(n *node) bool { return n == drained })
		for _, owner := range others {
			f.startSerialCreates(f.listOwnedShards(owner)[0])
		}
		f.Sleep(time.Second)
		for _, owner := range others {
			counts[owner] = f.countUnobservedAdoptions(owner)
		}
		f.drainNode(drained)
		f.waitUntilEmpty(drained, 2*time.Second)
		f.Sleep(100 * time.Millisecond)
		for _, owner := range others {
			isReceiver := f.countShards(owner) > 1
			require.Equal(t, isReceiver, *counts[owner] > 0, "owner=%s count=%d", owner.name, *counts[owner])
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
	laggingCount := 0 // It covers several seeds, since a map that also advances the cluster time goes to every member.
	runPlacementSeeds(t, newPlacementScenario(6, 2, 6), 6, func(f *placementFixture) {
		drained := f.findMetadataNode(false)
		shard := f.listOwnedShards(drained)[0]
		f.drainNode(drained)
		f.waitUntilEmpty(drained, time.Second)
		f.waitForCondition("no map records the open", time.Second, func() bool {
			return f.maps.latest.Shards[shard].Source.Kind == clustermap.SourceOpened
		})
		f.Sleep(10 * time.Millisecond)
		for _, n := range f.listNodes(roleMetadata) {
			known := n.metadata.Watcher.GetMap().Shards[shard]
			require.Equal(t, f.maps.latest.Shards[shard].Owner, known.Owner, n.name)
			if known != f.maps.latest.Shards[shard] {
				require.NotEqual(t, known.Owner, n.metadata.Server.GetReport().Incarnation, n.name)
				laggingCount++
			}
		}
		f.Sleep(f.scenario.Options.Watcher.PollInterval + 10*time.Millisecond)
		for _, n := range f.listNodes(roleMetadata) {
			require.Equal(t, f.maps.latest.Shards, n.metadata.Watcher.GetMap().Shards, n.name)
		}
	})
	require.Positive(t, laggingCount)
}
