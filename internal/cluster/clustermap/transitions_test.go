package clustermap_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

func newNode(index int) clustermap.Node {
	name := fmt.Sprintf("node-%d", index)
	return clustermap.Node{Name: name, Address: name, Host: fmt.Sprintf("host-%d", index/2)}
}

func applyTransition(base *clustermap.Map, transition func(*clustermap.Draft)) *clustermap.Map {
	draft := clustermap.NewDraft(base)
	transition(draft)
	return &draft.Map
}

func encodeMap(t require.TestingT, current *clustermap.Map) []byte {
	encoded, err := current.MarshalMsg(nil)
	require.NoError(t, err)
	return encoded
}

func listEligible(current *clustermap.Map) (members []clustermap.IncarnationID) {
	for _, member := range current.Members {
		if member.IsEligible() {
			members = append(members, member.Incarnation)
		}
	}
	return members
}

// buildReport returns the report of an owner that has obeyed current.
func buildReport(current *clustermap.Map, owner clustermap.IncarnationID) clustermap.OwnerReport {
	report := clustermap.OwnerReport{Incarnation: owner}
	for id, shard := range current.Shards {
		checkpoint := clustermap.Checkpoint{Shard: clustermap.ShardID(id), Epoch: shard.Epoch, Manifest: "manifest"}
		if shard.Owner == owner && shard.Releasing {
			report.Released = append(report.Released, checkpoint)
		} else if shard.Owner == owner {
			report.Opened = append(report.Opened, checkpoint)
		}
	}
	return report
}

// settleShards runs rounds with obedient owners until nothing changes. It returns the number of moves.
func settleShards(t require.TestingT, current *clustermap.Map, moveLimit int) (settled *clustermap.Map, moveCount int) {
	for {
		draft := clustermap.NewDraft(current)
		for _, member := range current.Members {
			report := buildReport(current, member.Incarnation)
			draft.ApplyReport(report)
			moveCount += len(report.Released)
		}
		draft.AssignShards(listEligible(&draft.Map))
		draft.RequestReleases(listEligible(&draft.Map), moveLimit)
		if !draft.IsChanged() {
			return current, moveCount
		}
		current = &draft.Map
		releasing := slices.DeleteFunc(slices.Clone(current.Shards), func(shard clustermap.Shard) bool { return !shard.Releasing })
		require.LessOrEqual(t, len(releasing), moveLimit)
	}
}

func newSettledMap(t require.TestingT, shardCount, memberCount int) *clustermap.Map {
	settled, _ := settleShards(t, applyTransition(new(clustermap.Map), func(draft *clustermap.Draft) {
		draft.Initialize(shardCount)
		for index := range memberCount {
			draft.AddMember(newNode(index), clustermap.IncarnationID(index+1))
		}
	}), 1)
	return settled
}

func TestJoinAndDrainMoveOnlyTheNecessaryShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount, memberCount := rapid.IntRange(1, 300).Draw(t, "shards"), rapid.IntRange(1, 30).Draw(t, "members")
		moveLimit := rapid.IntRange(1, 8).Draw(t, "move_limit")
		const joined = 1000
		current, moveCount := settleShards(t, applyTransition(newSettledMap(t, shardCount, memberCount), func(draft *clustermap.Draft) {
			draft.AddMember(newNode(joined), joined)
		}), moveLimit)
		counts := slices.Collect(maps.Values(current.CountShards()))
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
		require.Equal(t, shardCount/(memberCount+1), current.CountShards()[joined])
		require.Equal(t, shardCount/(memberCount+1), moveCount)

		expectedCount := current.CountShards()[1]
		current, moveCount = settleShards(t, applyTransition(current, func(draft *clustermap.Draft) { draft.SetDrained(newNode(0).Name, true) }), moveLimit)
		require.Zero(t, current.CountShards()[1])
		require.Equal(t, expectedCount, moveCount)
	})
}

func TestSealChangesASourceOnlyIfTheLogHoldsThatEpoch(t *testing.T) {
	first := applyTransition(newSettledMap(t, 3, 1), func(draft *clustermap.Draft) {
		draft.AddMember(newNode(2), 2)
		draft.SealMember(1, 10, nil)
		draft.AssignShards([]clustermap.IncarnationID{2})
	})
	second := applyTransition(first, func(draft *clustermap.Draft) {
		draft.SealMember(2, 20, []clustermap.Checkpoint{{Shard: 0, Epoch: first.Version}, {Shard: 1, Epoch: first.Version - 1}})
		draft.SealMember(2, 99, nil)
		draft.AddMember(newNode(2), 2)
	})
	firstLog := clustermap.Source{Kind: clustermap.SourceLog, Incarnation: 1, End: 10}
	require.Equal(t, clustermap.Source{Kind: clustermap.SourceLog, Incarnation: 2, End: 20}, second.Shards[0].Source)
	require.Equal(t, firstLog, second.Shards[1].Source)
	require.Equal(t, firstLog, second.Shards[2].Source)
	require.Empty(t, second.Members)
	require.True(t, second.NeedsSealedLog(second.SealedLogs[0]))
}

func TestStaleReportChangesNothing(t *testing.T) {
	current := newSettledMap(t, 2, 2)
	owner, epoch := current.Shards[0].Owner, current.Shards[0].Epoch
	for _, report := range []clustermap.OwnerReport{
		{Incarnation: owner, Released: []clustermap.Checkpoint{{Shard: 0, Epoch: epoch - 1}}},
		{Incarnation: owner, Released: []clustermap.Checkpoint{{Shard: 1, Epoch: epoch}}},
		{Incarnation: owner, Released: []clustermap.Checkpoint{{Shard: 2, Epoch: epoch}}},
	} {
		draft := clustermap.NewDraft(current)
		draft.ApplyReport(report)
		require.False(t, draft.IsChanged(), "%+v", report)
	}
}

func TestReplicaMovesOnlyIfTheVolumeIsUnchanged(t *testing.T) {
	open := applyTransition(newSettledMap(t, 1, 1), func(draft *clustermap.Draft) {
		for index := range 6 {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: newNode(index)}, 0)
		}
		draft.AddVolume(clustermap.ClassStable, []string{"node-0", "node-1"}, 1)
		draft.AddVolume(clustermap.ClassStable, []string{"node-0", "node-2"}, 1)
	})
	require.Equal(t, 1, open.Volumes.CountVolumes(), "node-0 and node-1 share a host")
	require.False(t, clustermap.NewDraft(open).ReplaceReplica(open.Volumes.ListVolumes()[0], "node-2", "node-4"))

	sealed := applyTransition(open, func(draft *clustermap.Draft) { draft.SealVolume(1) })
	discarded := applyTransition(sealed, func(draft *clustermap.Draft) { draft.DiscardCopies(1) })
	require.False(t, clustermap.NewDraft(discarded).ReplaceReplica(sealed.Volumes.ListVolumes()[0], "node-2", "node-4"))
	draft := clustermap.NewDraft(sealed)
	require.False(t, draft.ReplaceReplica(sealed.Volumes.ListVolumes()[0], "node-2", "node-1"))
	require.True(t, draft.ReplaceReplica(sealed.Volumes.ListVolumes()[0], "node-2", "node-4"))
	require.Equal(t, []string{"node-0", "node-4"}, draft.Volumes.ListVolumes()[0].ListServers())
	require.Equal(t, draft.Version, draft.Volumes.ListVolumes()[0].ChangedAt)
}

func applyRandomTransition(t *rapid.T, draft *clustermap.Draft, history []*clustermap.Map) {
	index, other := rapid.IntRange(0, 5).Draw(t, "index"), rapid.IntRange(0, 5).Draw(t, "other")
	flag, node, incarnation := rapid.Bool().Draw(t, "flag"), newNode(index), clustermap.IncarnationID(index+1)
	volume, bucket, past := clustermap.VolumeID(index), clustermap.BucketID(index), rapid.SampledFrom(history).Draw(t, "past")
	transitions := []func(){
		func() { draft.AddMember(node, incarnation) },
		func() { draft.SealMember(incarnation, uint64(other), buildReport(past, incarnation).Opened) },
		func() { draft.ForgetSealedLog(incarnation) },
		func() { draft.SetStopping(incarnation) },
		func() { draft.SetIsolated(incarnation, flag) },
		func() { draft.SetDrained(node.Name, flag) },
		func() { draft.ApplyReport(buildReport(past, incarnation)) },
		func() { draft.AssignShards(listEligible(&draft.Map)) },
		func() { draft.RequestReleases(listEligible(&draft.Map), other) },
		func() {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: node}, 0)
			draft.RegisterStorageServer(clustermap.StorageServer{Node: newNode(other)}, 0)
		},
		func() { draft.DeclareLost(node.Name) },
		func() { draft.RemoveStorageServer(node.Name, draft.Version) },
		func() { draft.AddVolume(clustermap.ClassStable, []string{node.Name, newNode(other).Name}, 1) },
		func() { draft.SealVolume(volume) },
		func() { draft.CondemnVolume(volume) },
		func() { draft.RemoveVolumes(volume) },
		func() {
			if copied := past.FindVolume(volume); copied != nil {
				draft.ReplaceReplica(*copied, copied.Replicas[0].Server, newNode(other).Name)
			}
		},
		func() { draft.CreateBucket(node.Name, 1) },
		func() {
			draft.UpdateBucket(clustermap.Bucket{ID: bucket, Condemned: flag, WriteRules: make([]clustermap.WriteRule, other)})
		},
		func() { draft.RemoveBucket(bucket) },
		func() {
			draft.PutAccessKey(clustermap.AccessKey{ID: node.Name, Grants: make([]clustermap.Grant, other)})
		},
		func() { draft.RemoveAccessKey(node.Name) },
		func() { draft.RecordOutcome(clustermap.Request{ID: node.Name}, ""); draft.ClusterTime++ },
		func() { draft.ExpireOutcomes(draft.ClusterTime - 1) },
	}
	transitions[rapid.IntRange(0, len(transitions)-1).Draw(t, "transition")]()
}

func checkInvariants(t *rapid.T, previous, next *clustermap.Map) {
	for id, shard := range next.Shards {
		require.True(t, shard.Owner == 0 || next.FindMember(shard.Owner) != nil)
		if before := previous.Shards[id]; shard.Epoch == before.Epoch {
			require.Equal(t, before.Owner, shard.Owner)
			require.True(t, shard.Releasing || !before.Releasing, "a release is never withdrawn")
		} else {
			require.Equal(t, next.Version, shard.Epoch)
			require.True(t, shard.Source.Kind != clustermap.SourceEmpty || before.Source.Kind == clustermap.SourceEmpty)
		}
	}
	for volume := range next.Volumes.IterateVolumes() {
		hosts := map[string]bool{}
		for _, replica := range volume.Replicas {
			hosts[next.FindStorageServer(replica.Server).Host] = true
		}
		require.Len(t, hosts, len(volume.Replicas))
		if before := previous.FindVolume(volume.ID); before == nil {
			require.GreaterOrEqual(t, volume.ID, previous.NextVolumeID)
		} else if !before.Equal(volume) {
			require.GreaterOrEqual(t, volume.State, before.State)
			require.Equal(t, next.Version, volume.ChangedAt)
		}
	}
}

func TestRandomTransitionsKeepInvariantsAndRoundTripAsDeltas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []*clustermap.Map{newSettledMap(t, 8, 2)}
		encoded := [][]byte{encodeMap(t, history[0])}
		var deltas clustermap.Deltas
		for range 60 {
			previous := history[len(history)-1]
			draft := clustermap.NewDraft(previous)
			for range rapid.IntRange(1, 4).Draw(t, "transition_count") {
				applyRandomTransition(t, draft, history)
			}
			checkInvariants(t, previous, &draft.Map)
			history, encoded = append(history, &draft.Map), append(encoded, encodeMap(t, &draft.Map))
			deltas = append(deltas, clustermap.ComputeDelta(previous, &draft.Map))
		}
		end := rapid.IntRange(0, len(deltas)).Draw(t, "end")
		applied, err := history[rapid.IntRange(0, end).Draw(t, "start")].ApplyDeltas(deltas[:end])
		require.NoError(t, err)
		require.Equal(t, encoded[end], encodeMap(t, applied))
		for index, published := range history {
			require.Equal(t, encoded[index], encodeMap(t, published), "a published map was modified")
		}
	})
}

func TestApplyDeltasRefusesMalformedInput(t *testing.T) {
	base := newSettledMap(t, 2, 1)
	for _, delta := range []clustermap.Delta{
		{Version: base.Version + 2, ShardCount: 2},
		{Version: base.Version + 1, ShardCount: 3},
		{Version: base.Version + 1, ShardCount: 2, Shards: []clustermap.ShardChange{{ID: 2}}},
	} {
		_, err := base.ApplyDeltas(clustermap.Deltas{delta})
		require.Error(t, err, "%+v", delta)
	}
}

func TestSealedLogsAreNeededUntilEveryShardIsFlushed(t *testing.T) {
	settled := newSettledMap(t, 2, 2)
	failed, successor := settled.Shards[0].Owner, settled.Shards[1].Owner
	current := applyTransition(settled, func(draft *clustermap.Draft) {
		draft.SealMember(failed, 10, nil)
		draft.AssignShards([]clustermap.IncarnationID{successor})
	})
	flushed, unflushed := buildReport(current, successor), buildReport(current, successor)
	unflushed.Unflushed = []clustermap.ShardID{0}
	for _, step := range []struct {
		report   clustermap.OwnerReport
		isNeeded bool
	}{{unflushed, true}, {flushed, false}, {unflushed, false}} {
		current = applyTransition(current, func(draft *clustermap.Draft) { draft.ApplyReport(draft.SelectUnapplied(step.report)) })
		require.Equal(t, clustermap.SourceOpened, current.Shards[0].Source.Kind)
		require.Equal(t, step.isNeeded, current.NeedsSealedLog(failed))
		require.Empty(t, current.SelectUnapplied(step.report).Opened)
	}
}

// Shard 0 is opened from the first two logs without a flush, and never again. Shard 1 is flushed by each of its owners.
func TestShardThatCannotOpenKeepsOnlyTheLogsUpToItsSource(t *testing.T) {
	current := newSettledMap(t, 2, 1)
	var sealed []clustermap.IncarnationID
	for index := range 6 {
		failed, successor := current.Members[0].Incarnation, clustermap.IncarnationID(1000-index)
		sealed, current = append(sealed, failed), applyTransition(current, func(draft *clustermap.Draft) {
			draft.SealMember(failed, 10, nil)
			draft.AddMember(clustermap.Node{Name: "successor"}, successor)
			draft.AssignShards([]clustermap.IncarnationID{successor})
		})
		require.True(t, current.NeedsSealedLog(failed))
		report := buildReport(current, successor)
		if report.Unflushed = []clustermap.ShardID{0}; index > 0 {
			report.Opened = report.Opened[1:]
		}
		current = applyTransition(current, func(draft *clustermap.Draft) { draft.ApplyReport(report) })
		for sealIndex, incarnation := range sealed {
			require.Equal(t, sealIndex < 2, current.NeedsSealedLog(incarnation), "log %d after %d seals", sealIndex, len(sealed))
		}
	}
}
