package commitlog

import (
	"slices"
	"time"

	"tenure/internal/platform/sched"
)

const (
	// maxUncommittedBatches bounds the walk of Seal, and stops lease renewal while fence gets fail.
	maxUncommittedBatches = 16
	retryDelay            = 20 * time.Millisecond
	// maxSpareBytes limits the buffer of a written batch that the next one reuses.
	maxSpareBytes = 1 << 20
	// latencySampleCount is the number of calls over which their mean time is smoothed.
	latencySampleCount = 8
)

func (l *Log) requireOpenBatch() {
	l.getOpenBatch().required = true
	l.startWriter()
}

// startWriter starts the put of the open batch, if it is required and the limits allow.
func (l *Log) startWriter() {
	open, uncommittedCount := l.getOpenBatch(), l.getOpenSequence()-l.committed-1
	if l.writerStarting || !open.required || l.putCount >= l.options.MaxConcurrentPuts || uncommittedCount >= maxUncommittedBatches {
		return
	}
	// A commit costs four servers a wake-up and three a sync, so a batch overlaps only a slow one.
	// A checkpoint does not wait, since a handoff may be waiting for it.
	now := l.runtime.Now()
	if uncommittedCount > 0 && now-l.lastPutTime < l.options.OverlapDelay && l.tableSequence != l.getOpenSequence() {
		return
	}
	l.writerStarting, l.lastPutTime = true, now
	l.putCount++
	l.runtime.GoOnLoop(l.writeBatch)
}

func (l *Log) writeBatch() {
	closed, batchHeader := l.closeOpenBatch()
	key, value := getBatchKey(batchHeader.Sequence), encodeBatch(batchHeader, closed.records)
	startTime := l.runtime.Now()
	if l.retryUntilStopped("put log batch", func() error { return l.store.Put(l.partition, key, value) }) &&
		l.markWritten(closed, l.runtime.Now()-startTime) {
		l.runFenceChecks()
	}
}

// closeOpenBatch builds the header of the open batch by R7, and opens the next batch.
func (l *Log) closeOpenBatch() (*pendingBatch, *header) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	closed := l.getOpenBatch()
	batchHeader := &header{
		Sequence: l.getOpenSequence(), Committed: l.committed,
		ReplayStart: max(l.committed, 1), TableSequence: l.tableSequence,
	}
	if l.tableSequence != 0 {
		batchHeader.ReplayStart = min(batchHeader.ReplayStart, l.tableSequence)
	}
	for index := range l.table {
		batchHeader.ReplayStart = min(batchHeader.ReplayStart, l.table[index].ReplayStart)
	}
	if l.tableSequence == batchHeader.Sequence {
		batchHeader.Table = append(batchHeader.Table, l.table...)
	}
	closed.replayStart = batchHeader.ReplayStart
	l.pending, l.spare = append(l.pending, l.spare), &pendingBatch{}
	l.writerStarting = false
	return closed, batchHeader
}

// markWritten records a successful put, and reports whether the caller must run the fence checks.
func (l *Log) markWritten(written *pendingBatch, latency time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.putLatency += (latency - l.putLatency) / latencySampleCount
	written.written = true
	l.putCount--
	for l.pending[0].written {
		first := l.pending[0]
		l.pending = slices.Delete(l.pending, 0, 1)
		l.writtenPrefix++
		l.writtenReplayStart = first.replayStart
		l.pendingBytes -= len(first.records)
		if l.needsWitnesses(l.writtenPrefix) {
			l.queueForWitnesses(first.waiters...)
		} else {
			l.unchecked = append(l.unchecked, first.waiters...)
		}
		if clear(first.waiters); cap(first.records) <= maxSpareBytes {
			*l.spare = pendingBatch{records: first.records[:0], waiters: first.waiters[:0]}
		}
	}
	l.startWriter()
	// The get after a round of the witnesses commits the batch too. If that round is slow, startRenewal starts one earlier.
	if l.checkerRunning || l.recorderRunning && len(l.unchecked) == 0 {
		return false
	}
	l.checkerRunning = true
	return true
}

// startChecker requires l.mutex.
func (l *Log) startChecker() {
	if !l.checkerRunning {
		l.checkerRunning = true
		l.runtime.GoOnLoop(l.runFenceChecks)
	}
}

// runFenceChecks commits written batches and confirms reads, until none waits.
// Each get covers only what was written or waiting before it started (R4, R5).
func (l *Log) runFenceChecks() {
	var waiters []Waiter
	for isFirst := true; ; isFirst = false {
		l.mutex.Lock()
		if len(l.unchecked) == 0 && (l.committed == l.writtenPrefix || l.recorderRunning && !isFirst) {
			l.checkerRunning = false
			l.mutex.Unlock()
			return
		}
		waiters, l.unchecked = l.unchecked, waiters[:0]
		coveredPrefix, coveredReplayStart := l.writtenPrefix, l.writtenReplayStart
		l.mutex.Unlock()

		startTime := l.runtime.Now()
		if !l.checkFenceAbsent() {
			l.Stop()
			notifyWaiters(waiters, ErrFenced)
			return
		}

		l.mutex.Lock()
		l.committed, l.committedReplayStart = coveredPrefix, coveredReplayStart
		l.statistics.FenceCheckCount++
		l.checkLatency += (l.runtime.Now() - startTime - l.checkLatency) / latencySampleCount
		l.addWaiters(-len(waiters))
		l.startWriter()
		l.mutex.Unlock()
		notifyWaiters(waiters, nil)
		clear(waiters)
	}
}

func (l *Log) checkFenceAbsent() bool {
	var fenced bool
	succeeded := l.retryUntilStopped("get fence", func() (err error) {
		fenced, err = isFenced(l.store, l.partition)
		return err
	})
	return succeeded && !fenced
}

// retryUntilStopped repeats call until it succeeds, or returns false once the log has stopped.
func (l *Log) retryUntilStopped(description string, call func() error) bool {
	for attempt := 0; l.ctx.Err() == nil; attempt++ {
		err := call()
		if err == nil {
			return true
		}
		if attempt == 0 {
			l.logger.Warn("backend call failed; retrying", "call", description, "error", err)
		}
		l.runtime.Sleep(retryDelay)
	}
	l.Stop()
	return false
}

// startRenewal writes an empty batch whenever the log has been idle for RenewalInterval.
func (l *Log) startRenewal() {
	var previousSequence uint64
	sched.RunPeriodically(l.ctx, l.runtime, l.options.RenewalInterval/2, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.committed == previousSequence && l.getOpenSequence() == l.committed+1 {
			l.requireOpenBatch()
		}
		if l.committed < l.writtenPrefix {
			l.startChecker()
		}
		previousSequence = l.committed
	})
}
