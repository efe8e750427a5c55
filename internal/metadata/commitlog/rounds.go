package commitlog

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// This file runs the rounds of the cluster witnesses (R35). Several may overlap, and each covers what was put and read before its start.

const (
	// renewalAge is the age of the last round at which a busy log starts the next. A new map usually precedes it.
	renewalAge = maxUnobservedAge * 5 / 6
	// busyDuration is how long after a decision the log expects another, and so runs its rounds early.
	busyDuration = time.Second
	// roundRetryDelay follows a round whose answers must wait for another.
	roundRetryDelay = 100 * time.Millisecond
)

// runRounds returns once every written batch is released, or the log has stopped. It starts a round for one that has no copy, or whose copy is late.
func (l *Log) runRounds() {
	p := &l.protection
	var lastErr error
	for l.mutex.Lock(); l.released < l.writtenPrefix && l.ctx.Err() == nil; l.mutex.Lock() {
		l.statistics.RoundErr = lastErr
		delay, writtenPrefix := sched.Forever, l.writtenPrefix
		if l.released >= p.attempted {
			if delay = 0; l.isAwaitingCopy(l.pending[0]) {
				delay = l.pending[0].copyLateTime - l.runtime.Now()
			}
		}
		l.mutex.Unlock()
		if delay > 0 {
			p.copyEnded.Wait(delay)
			continue
		}
		err := l.protectBatches(writtenPrefix)
		if err != nil {
			if lastErr == nil {
				l.logger.Warn("the answers of a log batch wait for the witnesses", "error", err)
			}
			l.runtime.Sleep(roundRetryDelay)
		}
		lastErr = err
	}
	p.isRunning, l.statistics.RoundErr = false, nil
	l.mutex.Unlock()
}

// protectBatches runs a round for the batches through writtenPrefix. It fails if their answers must wait for another.
func (l *Log) protectBatches(writtenPrefix uint64) (err error) {
	isRecorded := l.runRoundWith(l.getMap(), func(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool) {
		isRecorded, err = l.options.ProtectCommit(incarnation, current)
		return isRecorded
	})
	if !isRecorded && err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.protection.attempted = max(l.protection.attempted, writtenPrefix)
		l.releaseBatches()
	}
	return err
}

// getMap returns nil for a log without log witnesses.
func (l *Log) getMap() *clustermap.Map {
	if witnesses := l.options.LogWitnesses; witnesses != nil {
		return witnesses.Watcher.GetMap()
	}
	return nil
}

// runRound tells the witnesses of current, which may be nil, of the batches that are put, and of what the process has read and written before them.
func (l *Log) runRound(current *clustermap.Map) (isRecorded bool) {
	return l.runRoundWith(current, l.options.RecordCommit)
}

func (l *Log) runRoundWith(current *clustermap.Map, recordCommit func(clustermap.IncarnationID, *clustermap.Map) bool) (isRecorded bool) {
	p := &l.protection
	l.mutex.Lock()
	coveredPrefix, coveredBytes := l.writtenPrefix, p.sentBytes
	l.mutex.Unlock()
	isRecorded = recordCommit(l.incarnation, current)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.statistics.RoundCount++; !isRecorded {
		return false
	}
	p.observed, p.protected, p.attempted = max(p.observed, coveredPrefix), max(p.protected, coveredPrefix), max(p.attempted, coveredPrefix)
	p.observedBytes, p.observedTime = max(p.observedBytes, coveredBytes), l.runtime.Now()
	if current != nil {
		p.observedMapVersion = max(p.observedMapVersion, current.Version)
		l.options.LogWitnesses.SetObserved(l.incarnation, p.observed)
	}
	l.releaseBatches()
	return true
}

// isBusy reports whether the log copies its batches, and has had a decision within busyDuration.
func (l *Log) isBusy() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ctx.Err() == nil && l.protection.selection != nil && l.runtime.Now() < l.protection.busyUntil
}

// ObserveMap runs a round for a map that the process has read, and has yet to adopt, unless the log is idle. It blocks for a bounded time.
func (l *Log) ObserveMap(next *clustermap.Map) {
	if l.isBusy() {
		l.runRound(next)
	}
}

// SetObservedCheckpoint is SetCheckpoint for a checkpoint that nobody waits for. Unless the log is
// idle, a round first observes its index, so that its batch and the next ones can be copied.
func (l *Log) SetObservedCheckpoint(checkpoint Checkpoint) uint64 {
	return l.setCheckpoint(checkpoint, l.isBusy() && l.runRound(l.getMap()))
}

// startRenewalOfObservation starts a round before the age or the size of the unobserved copies stops the copying. It requires l.mutex.
func (l *Log) startRenewalOfObservation() {
	p := &l.protection
	if p.isRenewing || l.runtime.Now()-p.observedTime < renewalAge && p.sentBytes-p.observedBytes < l.options.LogWitnesses.GetMaxUnobservedBytes()/2 {
		return
	}
	p.isRenewing = true
	l.runtime.GoOnLoop(func() {
		if !l.runRound(l.getMap()) {
			l.runtime.Sleep(maxUnobservedAge - renewalAge)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		p.isRenewing = false
	})
}
