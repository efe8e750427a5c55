package metadata

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/platform/sched"
)

const (
	// openConcurrency limits the shards of one source that read or write their indexes at once.
	openConcurrency = 64
	// slowFlushDuration is the duration of the first flushes above which releases take turns.
	slowFlushDuration = time.Second
)

// PrefetchLog starts reading the log of another incarnation, whose shards may soon be assigned to successors, and the filters of shards. It does not block.
func (s *Server) PrefetchLog(incarnation clustermap.IncarnationID, successors []clustermap.IncarnationID, shards []clustermap.ShardID) {
	if active := s.owner.Load(); active != nil {
		s.Endpoint.Runtime.Go(func() { active.prefetchShards(incarnation, successors, shards) })
	}
}

// prefetchShards ignores errors, since an opened shard loads whatever it lacks. On a saturated
// link the seal ends before the log has been read, so that no read of a filter delays either.
func (o *owner) prefetchShards(incarnation clustermap.IncarnationID, successors []clustermap.IncarnationID, shards []clustermap.ShardID) {
	checkpoints, _ := o.logReader.Prefetch(incarnation, shards, commitlog.ListSuccessors(o.Watcher.GetMap(), successors, o.incarnation))
	for _, checkpoint := range checkpoints {
		if slices.Contains(shards, checkpoint.Shard) && o.Watcher.GetMap().Shards[checkpoint.Shard].Owner == incarnation {
			_ = o.indexStore.Prefetch(checkpoint.Shard, checkpoint.Manifest)
		}
	}
}

// openShards opens shards in the background (R10). Shards with the same sealed log share one read of it.
func (o *owner) openShards(current *clustermap.Map, shards []*shard) {
	for len(shards) > 0 {
		source := current.Shards[shards[0].id].Source
		var group []*shard
		shards = slices.DeleteFunc(shards, func(candidate *shard) bool {
			sameSource := current.Shards[candidate.id].Source == source
			if sameSource {
				group = append(group, candidate)
			}
			return sameSource
		})
		o.Endpoint.Runtime.Go(func() { o.openFromSource(current, source, group) })
	}
}

func (o *owner) openFromSource(current *clustermap.Map, source clustermap.Source, group []*shard) {
	runtime := o.Endpoint.Runtime
	startTime := runtime.Now()
	var states map[clustermap.ShardID]*commitlog.ShardState
	var sourceErr error
	ids := make([]clustermap.ShardID, len(group))
	for position, target := range group {
		ids[position] = target.id
	}
	var remainingLogs *commitlog.RemainingLogs
	if source.PrecedesLoss {
		remainingLogs = commitlog.NewRemainingLogs(runtime, o.Backend, current, ids)
	}
	switch source.Kind {
	case clustermap.SourceLog:
		if source.PrecedesLoss {
			states, sourceErr = commitlog.ReadIncompleteLog(runtime, o.Backend, source.Incarnation, source.End, ids)
			break
		}
		var successors []clustermap.IncarnationID
		for _, assignment := range current.Shards {
			if assignment.Source == source {
				successors = append(successors, assignment.Owner)
			}
		}
		states, sourceErr = o.logReader.ReadSealedLog(source.Incarnation, source.End, ids, commitlog.ListSuccessors(current, successors, o.incarnation))
	case clustermap.SourceEmpty, clustermap.SourceManifest:
	default:
		sourceErr = fmt.Errorf("shard %d is not open here, and the map gives it source kind %d", group[0].id, source.Kind)
	}
	readTime := runtime.Now()
	// A shard that waits for its commit holds no slot. Each batch with a checkpoint holds those of all shards, so they must share few.
	indexSlots := sched.NewSemaphore(runtime, openConcurrency)
	err := sched.RunParallel(runtime, len(group), len(group), func(position int) error {
		target, err := group[position], sourceErr
		if state := states[target.id]; state != nil {
			err = target.open(state.Manifest, state.Segments, remainingLogs, indexSlots)
		} else if err == nil {
			err = target.open(source.Manifest, nil, remainingLogs, indexSlots)
		}
		o.finishTransition(target, err)
		return err
	})
	if err == nil && source.Kind == clustermap.SourceLog {
		var batchCount, recordCount int
		for _, state := range states {
			for _, segment := range state.Segments {
				batchCount, recordCount = max(batchCount, int(segment.Last-segment.First+1)), recordCount+len(segment.Payloads)
			}
		}
		o.Logger.Info("took over shards", "shard_count", len(group), "from", source.Incarnation, "batch_count", batchCount, "record_count", recordCount,
			"log_read_ms", (readTime - startTime).Milliseconds(), "total_ms", (runtime.Now() - startTime).Milliseconds())
	}
}

// open loads manifest, replays segments, and serves once its own checkpoint is committed. It holds one of indexSlots until that commit begins.
// remainingLogs is nil unless the source precedes an accepted loss.
func (s *shard) open(manifest string, segments []commitlog.Segment, remainingLogs *commitlog.RemainingLogs, indexSlots *sched.Semaphore) error {
	precedesLoss := remainingLogs != nil
	indexSlots.Acquire(1, sched.Forever)
	releaseSlot := sync.OnceFunc(func() { indexSlots.Release(1) })
	defer releaseSlot()
	s.usage, s.applier = &usageTracker{epoch: s.epoch}, recordApplier{}
	var opened *index.Index
	var err error
	if precedesLoss {
		opened, err = s.salvageIndex(manifest, segments, remainingLogs)
	} else {
		opened, err = s.owner.indexStore.Open(s.id, s.epoch, manifest)
	}
	if err != nil {
		return fmt.Errorf("open shard=%d epoch=%d: %w", s.id, s.epoch, err)
	}
	// The requests that have waited for the shard need its filters, so those load while the checkpoint is written.
	s.owner.Endpoint.Runtime.Go(func() { s.preloadIndex(opened) })
	if precedesLoss {
		err = s.commitCheckpoint(opened, false, nil)
	} else {
		err = s.inheritSegments(opened, manifest, segments, releaseSlot)
	}
	if err != nil {
		opened.Close()
		return fmt.Errorf("open shard=%d epoch=%d: %w", s.id, s.epoch, err)
	}
	s.mutex.Lock()
	s.index, s.state = opened, stateServing
	s.mutex.Unlock()
	if s.owner.ctx.Err() != nil {
		s.closeIndex()
	}
	return nil
}

// inheritSegments replays segments, and commits a checkpoint that refers to them. It writes nothing to the index,
// so the time until the shard serves does not depend on the backend's capacity for a flush.
func (s *shard) inheritSegments(opened *index.Index, manifest string, segments []commitlog.Segment, releaseSlot func()) error {
	var inherited []commitlog.Range
	for _, segment := range segments {
		if err := s.applier.replayRecords(opened, s.owner.Watcher.GetMap(), segment.Payloads, segment.First); err != nil {
			return err
		}
		inherited = append(inherited, segment.Range)
	}
	if len(inherited) > commitlog.MaxInheritedCount {
		return s.commitCheckpoint(opened, false, nil)
	}
	releaseSlot()
	log := s.owner.log
	return s.commitManifest(opened, manifest, log.GetOpenSequence(), inherited, log.GetAppendedBytes())
}

// release commits the shard's final checkpoint (R11).
func (s *shard) release() error {
	s.releaseRequested.Store(true)
	s.checkpointLock.Acquire(1, sched.Forever)
	defer s.checkpointLock.Release(1)
	runtime, slots, slotCount := s.owner.Endpoint.Runtime, s.owner.releaseSlots, int64(len(s.owner.shards))
	startTime := runtime.Now()
	// A first flush while the shard still serves keeps the pause short. The pause begins after the first flushes of all concurrent releases.
	slots.Acquire(1, sched.Forever)
	err := s.commitCheckpoint(s.index, false, nil)
	slots.Release(1)
	slots.Acquire(slotCount, sched.Forever)
	if err != nil || runtime.Now()-startTime <= slowFlushDuration {
		slots.Release(slotCount)
	} else { // The backend is saturated, so much has arrived meanwhile, and concurrent final flushes would each take as long as all together.
		defer slots.Release(slotCount)
		err = s.commitCheckpoint(s.index, false, nil)
	}
	stopTime := runtime.Now()
	if err == nil {
		s.setState(stateReleasing)
		err = s.commitCheckpoint(s.index, true, nil)
	}
	if err != nil {
		return fmt.Errorf("release shard=%d epoch=%d: %w", s.id, s.epoch, err)
	}
	s.closeIndex()
	s.setState(stateReleased)
	s.owner.Logger.Debug("released a shard", "shard", s.id, "flush_ms", (stopTime - startTime).Milliseconds(), "pause_ms", (runtime.Now() - stopTime).Milliseconds())
	return nil
}

// closeIndex stops the shard's garbage collection (R14), and frees its cache.
func (s *shard) closeIndex() {
	s.mutex.Lock()
	var opened *index.Index
	if s.state == stateServing || s.state == stateReleasing {
		opened, s.state = s.index, stateReleasing
	}
	s.mutex.Unlock()
	if opened != nil {
		opened.Close()
	}
}
