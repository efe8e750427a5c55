package metadata

import (
	"errors"
	"math"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/platform/sched"
)

const (
	// unflushedLimitFactor is the multiple of FlushBytes above which writes are admitted only as fast as flushes proceed.
	unflushedLimitFactor = 8
	// flushCreditCount is the number of writes that are admitted above that limit after a flush for which any write has waited.
	flushCreditCount = 64
	// garbageIntervalFactor is the multiple of MaintenanceInterval between collections of index garbage.
	garbageIntervalFactor = 30
)

// commitCheckpoint flushes shardIndex, and commits its manifest in the log. The
// caller holds checkpointLock, or the shard is not yet serving. throttle may be nil.
func (s *shard) commitCheckpoint(shardIndex *index.Index, final bool, throttle func(byteCount int)) error {
	log := s.owner.log
	flushedBytes := log.GetAppendedBytes()
	replayStart, hasChanges, err := s.freezeIndex(shardIndex)
	if err != nil {
		return err
	}
	if final {
		replayStart, flushedBytes = commitlog.NoReplay, math.MaxUint64
	}
	if hasChanges {
		// Outcomes are dated by a map that was read after their decisions (R16).
		latest, err := s.owner.Watcher.Refresh()
		if err != nil {
			return err
		}
		if err := shardIndex.Flush(latest.ClusterTime, throttle); err != nil {
			return err
		}
	}
	manifest, err := shardIndex.WriteManifest()
	if err != nil {
		return err
	}
	return s.commitManifest(shardIndex, manifest, replayStart, nil, flushedBytes)
}

// commitManifest commits a checkpoint in the log. flushedBytes is the size that the log had before replayStart.
func (s *shard) commitManifest(shardIndex *index.Index, manifest string, replayStart uint64, inherited []commitlog.Range, flushedBytes uint64) error {
	log := s.owner.log
	checkpoint := clustermap.Checkpoint{Shard: s.id, Epoch: s.epoch, Manifest: manifest}
	setCheckpoint := log.SetCheckpoint
	// A handoff waits for its checkpoints, and a sealed log is retired only after the observed checkpoint of each successor (R35).
	if s.getState() == stateServing && !s.releaseRequested.Load() && !s.needsSealedLogs.Load() {
		setCheckpoint = log.SetObservedCheckpoint
	}
	if err := log.WaitForCommit(setCheckpoint(commitlog.Checkpoint{Checkpoint: checkpoint, ReplayStart: replayStart, Inherited: inherited})); err != nil {
		return err
	}
	shardIndex.MarkCommitted(manifest)
	s.flushedBytes.Store(flushedBytes)
	// The update visits every shard. Below the limits that depend on it, the one of each MaintenanceInterval suffices.
	if s.owner.getUnflushedBytes() >= s.owner.options.FlushBytes {
		s.owner.updateFlushedBytes()
	}
	s.mutex.Lock()
	s.manifest = manifest
	s.mutex.Unlock()
	if s.needsSealedLogs.Swap(len(inherited) > 0) {
		s.owner.notifyReportListener()
	}
	return nil
}

// checkpointIfServing does nothing to a shard whose final checkpoint has begun.
func (s *shard) checkpointIfServing(throttle *sched.Throttle) error {
	s.checkpointLock.Acquire(1, sched.Forever)
	defer s.checkpointLock.Release(1)
	if s.getState() != stateServing {
		return nil
	}
	return s.commitCheckpoint(s.index, false, func(byteCount int) {
		if throttle != nil {
			// A release waits for checkpointLock, so it lifts the throttle.
			throttle.WaitForBytesUnless(int64(byteCount), s.releaseRequested.Load)
		}
	})
}

// startMaintenance runs flushes, merges and garbage collection in separate
// loops, so that a long merge never delays the truncation of the log.
func (o *owner) startMaintenance() {
	runtime, interval := o.Endpoint.Runtime, o.options.MaintenanceInterval
	sched.RunPeriodically(o.ctx, runtime, interval, newFlushSchedule(o).flushDueShards)
	sched.RunPeriodically(o.ctx, runtime, garbageIntervalFactor*interval, o.trimCaches)
	o.startShardTask(interval, (*shard).startMerge)
	o.startShardTask(garbageIntervalFactor*interval, func(target *shard) {
		target.logTaskFailure("collecting index garbage failed", target.index.CollectGarbage())
	})
}

func (o *owner) trimCaches() {
	o.documents.evictExpired()
	var summaryBytes int64
	for _, target := range o.listServingShards() {
		summaryBytes += target.index.GetStatistics().SummaryBytes
	}
	o.indexStore.SetSummaryBytes(summaryBytes)
}

// startShardTask periodically runs task on each serving shard in turn.
func (o *owner) startShardTask(interval time.Duration, task func(*shard)) {
	sched.RunPeriodically(o.ctx, o.Endpoint.Runtime, interval, func() {
		for _, target := range o.listServingShards() {
			task(target)
		}
	})
}

// preloadIndex loads the filters of shardIndex, and retries until that is closed. One shard at a time does so, which leaves the backend's connections free for requests.
func (s *shard) preloadIndex(shardIndex *index.Index) {
	for o := s.owner; o.ctx.Err() == nil; o.Endpoint.Runtime.Sleep(o.options.MaintenanceInterval) {
		o.preloadSlot.Acquire(1, sched.Forever)
		err := shardIndex.Preload()
		o.preloadSlot.Release(1)
		if err == nil || errors.Is(err, index.ErrClosed) {
			return
		}
		s.logTaskFailure("loading filters failed", err)
	}
}

// startMerge starts one merge step if the shard needs one. The next checkpoint commits its result.
func (s *shard) startMerge() {
	o := s.owner
	current := o.Watcher.GetMap()
	s.index.SetCutoffs(o.retention.getCutoffs(current))
	expireBefore := o.getExpireBefore(current)
	if !s.index.NeedsMerge(expireBefore) || s.merging.Swap(true) {
		return
	}
	o.Endpoint.Runtime.Go(func() {
		defer s.merging.Store(false)
		s.logTaskFailure("merging runs failed", s.index.Merge(o.ctx, expireBefore))
	})
}

// getExpireBefore returns the date below which no retry needs an outcome (R16).
func (o *owner) getExpireBefore(current *clustermap.Map) clustermap.ClusterTime {
	// Cluster time advances in steps, so a stamp can exceed the true time since a decision. The last term covers that.
	return current.ClusterTime.Add(-o.options.RetryWindow - o.getAgeLimit(current) - o.getAgeLimit(current)/16)
}

func (s *shard) logTaskFailure(message string, err error) {
	if err != nil && s.owner.ctx.Err() == nil && s.getState() == stateServing {
		s.owner.logFailure(message, err)
	}
}

func (o *owner) updateFlushedBytes() {
	flushedBytes := o.log.GetAppendedBytes()
	for id := range o.shards {
		if held := o.shards[id].Load(); held != nil {
			flushedBytes = min(flushedBytes, held.flushedBytes.Load())
		}
	}
	o.flushedBytes.Store(flushedBytes)
}

// getUnflushedBytes returns the size of the log that a takeover would replay. It falls with each shard's flush.
func (o *owner) getUnflushedBytes() uint64 {
	flushedBytes := o.flushedBytes.Load()
	return o.log.GetAppendedBytes() - flushedBytes
}

func (o *owner) isBehindOnFlushes() bool {
	return o.getUnflushedBytes() > unflushedLimitFactor*o.options.FlushBytes
}

// admitUnflushedWrite reports whether a write that adds data may be decided. Above the limit, it takes one of flushCredits.
// Without those, a few large records could use all the room that each flush makes before a refused write is sent again.
func (o *owner) admitUnflushedWrite() bool {
	if !o.isBehindOnFlushes() || o.flushCredits.Add(-1) >= 0 {
		return true
	}
	o.hasRefusedWrite.Store(true)
	return false
}

// grantFlushCredits follows a successful round of flushes. Credits do not accumulate, so a stalled flush still stops writes.
func (o *owner) grantFlushCredits() {
	if o.hasRefusedWrite.Swap(false) {
		o.flushCredits.Store(flushCreditCount)
	}
}
