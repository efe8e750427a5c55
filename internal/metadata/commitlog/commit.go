package commitlog

import (
	"time"

	"tenure/internal/cluster/logwitness"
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
	l.writerStarting = true
	l.putCount++
	l.runtime.GoOnLoop(l.writeBatch)
}

// waitForPacer lets the open batch collect more decisions, until WaitForCommit waits for it.
func (l *Log) waitForPacer() {
	for {
		l.mutex.Lock()
		delay := l.pacer.GetDelay(l.runtime.Now())
		isUrgent := l.awaitedSequence == l.getOpenSequence()
		l.mutex.Unlock()
		if delay == 0 || isUrgent || !l.awaitedChanged.Wait(delay) {
			return
		}
	}
}

func (l *Log) writeBatch() {
	l.waitForPacer()
	var selection *logwitness.Selection
	if l.options.LogWitnesses != nil {
		selection = l.options.LogWitnesses.SelectWitnesses(l.partition)
	}
	closed, batchHeader, copyRequest := l.closeOpenBatch(selection)
	if batchHeader.Witnesses != nil {
		batchHeader.Boots = l.options.LogWitnesses.GetBootToken(l.partition)
	}
	key, value := getBatchKey(batchHeader.Sequence), encodeBatch(batchHeader, closed.records)
	startTime := l.runtime.Now()
	copyLateTime := startTime
	if copyRequest != nil {
		copyLateTime += l.sendCopy(closed, selection, copyRequest, value)
	}
	if l.retryUntilStopped("put log batch", func() error { return l.store.Put(l.partition, key, value) }) &&
		l.markWritten(closed, l.runtime.Now()-startTime, copyLateTime) {
		l.runRounds()
	}
}

// closeOpenBatch builds the header of the open batch by R7 and R35, and opens the next batch. The request is that of planCopy.
func (l *Log) closeOpenBatch(selection *logwitness.Selection) (*pendingBatch, *header, *logwitness.AppendRequest) {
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
	copyRequest := l.planCopy(closed, batchHeader, selection)
	l.pending, l.spare = append(l.pending, l.spare), &pendingBatch{}
	l.writerStarting, l.lastPutTime = false, l.runtime.Now()
	l.pacer.RecordStart(l.lastPutTime, len(closed.waiters))
	return closed, batchHeader, copyRequest
}

// markWritten records a successful put, and reports whether the caller must call runRounds.
func (l *Log) markWritten(written *pendingBatch, latency, copyLateTime time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.putLatency += (latency - l.putLatency) / latencySampleCount
	written.written, written.copyLateTime = true, copyLateTime
	l.putCount--
	l.pacer.RecordEnd(latency, len(written.waiters)+len(l.getOpenBatch().waiters))
	for _, next := range l.pending[l.writtenPrefix-l.released:] {
		if !next.written {
			break
		}
		l.writtenPrefix++
		l.writtenReplayStart = next.replayStart
		l.pendingBytes -= len(next.records)
	}
	l.releaseBatches()
	l.startWriter()
	if l.protection.isRunning || l.released == l.writtenPrefix {
		return false
	}
	l.protection.isRunning = true
	return true
}

// needsFenceCheck requires l.mutex. A get commits every written batch, but one that awaits its protection starts none.
func (l *Log) needsFenceCheck() bool {
	return len(l.unchecked) > 0 && l.hold == nil || l.committed < max(l.released, l.dueSequence)
}

// startChecker requires l.mutex.
func (l *Log) startChecker() {
	l.endWaitForBatch()
	if !l.checkerRunning && l.needsFenceCheck() {
		l.checkerRunning = true
		l.runtime.GoOnLoop(l.runFenceChecks)
	}
}

// runFenceChecks commits written batches and confirms reads, until none waits.
// Each get covers only what was written or waiting before it started (R4, R5).
func (l *Log) runFenceChecks() {
	var waiters []Waiter
	for {
		l.waitForNextBatch()
		l.mutex.Lock()
		if !l.needsFenceCheck() {
			l.checkerRunning = false
			l.mutex.Unlock()
			return
		}
		if waiters = waiters[:0]; l.hold == nil { // R48
			waiters, l.unchecked = l.unchecked, waiters
		}
		coveredPrefix, coveredReplayStart := l.writtenPrefix, l.writtenReplayStart
		l.sharing.checkedSequence, l.sharing.isWaiting = l.released, false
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

// startRenewal writes an empty batch whenever the log has been idle for RenewalInterval. It also commits those that await their protection.
func (l *Log) startRenewal() {
	var previousSequence uint64
	sched.RunPeriodically(l.ctx, l.runtime, l.options.RenewalInterval/2, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.committed == previousSequence && l.getOpenSequence() == l.committed+1 {
			l.requireOpenBatch()
		}
		previousSequence, l.dueSequence = l.committed, l.writtenPrefix
		l.startChecker()
	})
}
