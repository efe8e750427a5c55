package commitlog

import "tenure/internal/platform/sched"

// This file lets reads wait for the fence get of the next batch. A get of their own costs four packets, another reply to each gateway,
// and half of its latency for that batch, whose get cannot start before it ends. A later get satisfies R5 too. See journal/shared-fence-gets.md.

const (
	// maxSharingDelayFactor limits the wait of the reads, as a multiple of the mean latency of a fence get. So they wait for no slow disk.
	maxSharingDelayFactor = 4
	// minWaitersPerRead is the ratio above which the waiters of the batch gain more time than the reads lose.
	minWaitersPerRead = 2
)

// checkSharing is guarded by Log.mutex.
type checkSharing struct {
	// checkedSequence is Log.released at the start of the latest fence get.
	checkedSequence uint64
	// awaitedSequence is the latest batch for which reads have waited. They wait only once for each, in case it has stalled.
	awaitedSequence uint64
	// isWaiting is set while waitForNextBatch waits for released.
	isWaiting bool
	released  sched.Signal
}

// waitForNextBatch delays a fence get that only reads need, if a larger batch is about to need one.
func (l *Log) waitForNextBatch() {
	s := &l.sharing
	l.mutex.Lock()
	timeout, expectedDelay := maxSharingDelayFactor*l.checkLatency, l.putLatency
	if len(l.pending) == 1 {
		expectedDelay += l.pacer.GetDelay(l.runtime.Now())
	}
	hasOnlyReads := len(l.unchecked) > 0 && s.checkedSequence == l.released
	if !hasOnlyReads || s.awaitedSequence > l.released || len(l.pending[0].waiters) <= minWaitersPerRead*len(l.unchecked) || expectedDelay >= timeout {
		l.mutex.Unlock()
		return
	}
	s.awaitedSequence, s.isWaiting = l.released+1, true
	l.mutex.Unlock()
	s.released.Wait(timeout)
}

// endWaitForBatch wakes waitForNextBatch once its batch is released. It requires l.mutex.
func (l *Log) endWaitForBatch() {
	if s := &l.sharing; s.isWaiting && l.released >= s.awaitedSequence {
		s.isWaiting = false
		s.released.Notify()
	}
}
