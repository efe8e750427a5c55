package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// Each sample of runRecord.ShadowingCount probes the filter of every older run. There is one for every
// minShadowingSampleInterval entries, and a merge takes about maxShadowingSampleCount at most.
const (
	minShadowingSampleInterval = 16
	maxShadowingSampleCount    = 512
)

// rewrite describes a flush or a merge: the replacement of adjacent memtables or runs by one run.
type rewrite struct {
	sources []cursor
	// mergedEntryCount counts the entries of the sources that are runs.
	mergedEntryCount int64
	// olderRuns holds every run that is older than the sources.
	olderRuns []*run
	// isFlush is set for a flush, and isJournaled if the journal keeps its output.
	isFlush, isJournaled bool
	// updateEntry may change the date or the kind of each entry.
	updateEntry func(item *entry)
	// beforePut and isUrgent are as in runWriter.
	beforePut func(byteCount int) error
	isUrgent  func() bool
	// replaceSources returns the state in which output, one run or none, replaces the sources.
	replaceSources func(current state, output []*run) *state
}

// Flush writes the frozen memtables as one run, and dates their
// entries now. throttle, if not nil, is called before each put and may block.
// After an error nothing has changed, and Flush may be called again.
func (x *Index) Flush(now clustermap.ClusterTime, throttle func(byteCount int)) error {
	x.flushMutex.Acquire(1, sched.Forever)
	defer x.flushMutex.Release(1)
	start := x.getState()
	if len(start.frozen) == 0 {
		return nil
	}
	byteCount, err := x.executeRewrite(&rewrite{
		sources:     appendMemtableCursors(nil, start.frozen),
		olderRuns:   start.runs,
		isFlush:     true,
		isJournaled: x.store.keepsJournal(),
		updateEntry: func(item *entry) { item.date = now },
		isUrgent:    func() bool { return throttle == nil },
		beforePut: func(byteCount int) error {
			if throttle != nil {
				throttle(byteCount)
				x.store.yieldToCommits()
			}
			return x.checkOpen()
		},
		replaceSources: func(current state, output []*run) *state {
			current.frozen = slices.Clone(current.frozen[:len(current.frozen)-len(start.frozen)])
			current.runs = slices.Concat(output, current.runs)
			return &current
		},
	})
	if err != nil {
		return fmt.Errorf("flush index of shard=%s: %w", x.partition.Name, err)
	}
	x.store.counters.flushCount.Add(1)
	x.store.counters.flushedBytes.Add(byteCount)
	return nil
}

// NeedsMerge reports whether Merge has work. It never blocks.
func (x *Index) NeedsMerge(expireBefore clustermap.ClusterTime) bool {
	runs := x.getState().runs
	first, end := selectMerge(runs, x.cutoffs.Load(), expireBefore, x.skippedCount.Load(), &x.store.options)
	return first < end && x.store.mayStartMerge(x, runs[first:end])
}

// Merge replaces some adjacent runs by one, if NeedsMerge. It drops overwritten
// entries, tombstones that hide nothing, and KindSetExpiring or covered entries dated before
// expireBefore. Lookups and flushes proceed meanwhile. After an error nothing has changed.
func (x *Index) Merge(ctx context.Context, expireBefore clustermap.ClusterTime) error {
	x.mergeMutex.Acquire(1, sched.Forever)
	defer x.mergeMutex.Release(1)
	x.store.setMerging(x, true)
	defer x.store.setMerging(x, false)
	x.store.mergeSlots.Acquire(1, sched.Forever)
	defer x.store.mergeSlots.Release(1)
	// Only a merge removes runs, so these stay referenced without a pin.
	runs, cutoffs := x.getState().runs, x.cutoffs.Load()
	first, end := selectMerge(runs, cutoffs, expireBefore, x.skippedCount.Load(), &x.store.options)
	if first == end {
		return nil
	}
	claim := newSpaceClaim(runs[first:end])
	job := &rewrite{
		olderRuns:   runs[end:],
		updateEntry: func(item *entry) { x.expireEntry(item, cutoffs, expireBefore) },
		isUrgent:    func() bool { return x.store.getMergeSlowdown() == 1 },
		beforePut: func(byteCount int) error {
			slowdown := x.store.getMergeSlowdown()
			x.store.mergeThrottle.WaitForBytes(int64(float64(byteCount) * slowdown))
			for pauseCount := 1.0; pauseCount < slowdown && ctx.Err() == nil && x.checkOpen() == nil; pauseCount++ {
				x.store.yieldToCommits()
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if !x.store.claimSpace(x, claim) {
				return errMergeDeferred
			}
			return x.checkOpen()
		},
		replaceSources: func(current state, output []*run) *state {
			flushedCount := len(current.runs) - len(runs)
			current.runs = slices.Concat(current.runs[:flushedCount+first], output, runs[end:])
			return &current
		},
	}
	for _, source := range runs[first:end] {
		job.sources = append(job.sources, &runCursor{run: source, background: true})
		job.mergedEntryCount += source.EntryCount
	}
	startTime := x.store.runtime.Now()
	byteCount, err := x.executeRewrite(job)
	if x.store.endMerge(claim, err); errors.Is(err, errMergeDeferred) {
		return nil
	} else if err != nil {
		return fmt.Errorf("merge %d runs of shard=%s: %w", end-first, x.partition.Name, err)
	}
	if end-first == len(runs) {
		x.skippedCount.Store(0)
	}
	x.store.counters.mergeCount.Add(1)
	x.store.counters.mergedBytes.Add(byteCount)
	x.store.logger.Debug("merged runs", "shard", x.partition.Name, "run_count", end-first, "bytes", byteCount, "duration", x.store.runtime.Now()-startTime)
	return nil
}

func (s *Store) setMerging(target *Index, isMerging bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isMerging {
		s.merging[target] = struct{}{}
	} else {
		delete(s.merging, target)
	}
}

// getMergeSlowdown falls from 16 to 1 as the highest run count rises from a quarter of MaxRunCount to MaxRunCount.
// All merges share the slots and the throttle, so one that ran at its own index's pace would hold back the most urgent.
func (s *Store) getMergeSlowdown() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runCount := 1
	for target := range s.merging {
		runCount = max(runCount, len(target.getState().runs))
	}
	ratio := min(4, max(1, float64(s.options.MaxRunCount)/float64(runCount)))
	return ratio * ratio
}

// yieldToCommits pauses for as long as the latest puts were queued. The throttles' rates suit an
// unloaded backend, and would leave the log only a small part of a saturated one.
func (s *Store) yieldToCommits() {
	const unloadedPutDuration = flow.TargetLatency / 10
	if delay := time.Duration(s.putDuration.Load()) - unloadedPutDuration; delay > 0 {
		s.runtime.Sleep(min(delay, flow.TargetLatency))
	}
}

func (x *Index) checkOpen() error {
	if x.closed.Load() {
		return ErrClosed
	}
	return nil
}

// executeRewrite writes and installs the output of job, and returns its size.
func (x *Index) executeRewrite(job *rewrite) (int64, error) {
	writer := &runWriter{index: x, beforePut: job.beforePut, isUrgent: job.isUrgent, record: runRecord{Name: x.beginWrite(runNamePrefix)}}
	output, err := job.writeRun(writer)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.inventory.finishWrite(writer.record.Name, writer.valueCount)
	if err == nil {
		x.state = job.replaceSources(*x.state, output)
		x.state.segments = newSegmentTable(x.state.runs)
		if job.isFlush {
			x.state.journal = x.state.journal.addFlush(getFlushPosition(writer.record.Name), output, job.isJournaled)
		}
	}
	return writer.record.ByteCount, err
}

func (r *rewrite) writeRun(writer *runWriter) ([]*run, error) {
	merged := mergingCursor{runtime: writer.index.store.runtime, sources: r.sources}
	var sampleCount, shadowingSampleCount int64
	sampleInterval := max(minShadowingSampleInterval, r.mergedEntryCount/maxShadowingSampleCount)
	item, err := merged.seekEntry(nil)
	for ; item != nil; item, err = merged.readEntry() {
		r.updateEntry(item)
		hash := hashKey(item.key)
		if item.kind == KindDelete && !r.isJournaled && !r.mayShadow(item.key, hash) {
			continue
		}
		if writer.record.EntryCount == sampleCount*sampleInterval {
			sampleCount++
			if r.mayShadow(item.key, hash) {
				shadowingSampleCount++
			}
		}
		if err := writer.addEntry(item, hash); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	writer.record.ShadowingCount = writer.record.EntryCount * shadowingSampleCount / max(sampleCount, 1)
	return writer.finishRun()
}

// mayShadow returns false only if no older run holds key. It never blocks.
func (r *rewrite) mayShadow(key []byte, hash uint64) bool {
	return slices.ContainsFunc(r.olderRuns, func(older *run) bool { return older.findSegment(key).mayContain(hash) })
}
