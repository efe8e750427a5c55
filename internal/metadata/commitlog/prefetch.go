package commitlog

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// prefetchedReplay is a replay through the highest batch of a log that was not sealed yet. A batch has only
// one value (R1), so if the seal chooses that end, the replay of the sealed log would have the same result.
type prefetchedReplay struct {
	end    uint64
	shards []clustermap.ShardID
	// lock is held until the replay has ended. states is nil if that has failed.
	lock   *sched.Semaphore
	states map[clustermap.ShardID]*ShardState
}

// Prefetch replays shards from the log of incarnation as if it ended at its highest batch, for a later ReadSealedLog.
// It returns the checkpoints at that batch, even if the replay fails. They may be uncommitted, so they are only a hint.
func (r *SharedReader) Prefetch(incarnation clustermap.IncarnationID, shards []clustermap.ShardID, successors Successors) ([]clustermap.Checkpoint, error) {
	runtime, partition := r.endpoint.Runtime, getPartition(incarnation)
	for index, peer := range successors.Peers {
		if index != successors.SelfIndex { // An empty request opens the connection.
			readStripe.Send(r.endpoint, peer, stripeTimeout, &stripeRequest{First: 1}, func(*stripeReply, error) {})
		}
	}
	highest, err := GetHighestSequence(r.store, incarnation)
	if err != nil || highest == 0 {
		return nil, err
	}
	last, err := readBatch(r.store, partition, highest)
	if err != nil {
		return nil, err
	}
	// The highest batches may follow a gap.
	runtime.Go(func() { r.prefetchStripes(Range{incarnation, last.ReplayStart, last.Committed}, successors) })
	table, err := readTable(highest, func(sequence uint64) (*batch, error) {
		if sequence == highest {
			return last, nil
		}
		return readBatch(r.store, partition, sequence)
	})
	if err == nil && r.waitForPrefetchedStates(incarnation, highest, shards) == nil {
		replay := r.startReplay(incarnation, highest, shards)
		defer replay.lock.Release(1)
		replay.states, err = replayTable(runtime, table, incarnation, highest, shards, r.newRecordReader(highest, successors))
	}
	return listCheckpoints(table), err
}

// prefetchStripes reads this process's stripes of batches. It ignores errors, since a replay reads whatever is missing.
func (r *SharedReader) prefetchStripes(batches Range, successors Successors) {
	requests := slices.DeleteFunc(listStripes(batches, nil), func(request stripeRequest) bool {
		return successors.findReader(request.First) != successors.SelfIndex
	})
	slices.Reverse(requests)
	_ = sched.RunParallel(r.endpoint.Runtime, len(requests), readSlotCount, func(index int) error {
		_, err := r.readLocally(&requests[index])
		return err
	})
}

// startReplay replaces the log's prefetched replay by one whose lock the caller holds.
func (r *SharedReader) startReplay(incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID) *prefetchedReplay {
	replay := &prefetchedReplay{end: end, shards: shards, lock: sched.NewSemaphore(r.endpoint.Runtime, 1)}
	replay.lock.Acquire(1, sched.Forever)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getLog(incarnation).replay = replay
	return replay
}

// waitForPrefetchedStates returns nil unless a prefetched replay of shards through end succeeds. The caller must not modify the states.
func (r *SharedReader) waitForPrefetchedStates(incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID,
) map[clustermap.ShardID]*ShardState {
	r.mutex.Lock()
	replay := r.getLog(incarnation).replay
	r.mutex.Unlock()
	if replay == nil || replay.end != end || !slices.Equal(replay.shards, shards) {
		return nil
	}
	replay.lock.Acquire(1, sched.Forever)
	defer replay.lock.Release(1)
	return replay.states
}
