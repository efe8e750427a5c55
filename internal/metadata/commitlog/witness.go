package commitlog

import "slices"

// This file holds back the answers of a batch until the witnesses know of its put (R32). The lease and later batches do not wait.

// needsWitnesses requires l.mutex.
func (l *Log) needsWitnesses(sequence uint64) bool {
	return l.options.RecordCommit != nil && sequence > l.witnessed
}

// queueForWitnesses takes waiters whose batches are put. It requires l.mutex.
func (l *Log) queueForWitnesses(waiters ...Waiter) {
	l.unwitnessed = append(l.unwitnessed, waiters...)
	if len(l.unwitnessed) > 0 && !l.recorderRunning {
		l.recorderRunning = true
		l.runtime.GoOnLoop(l.runWitnessRounds)
	}
}

// runWitnessRounds passes each waiter to a fence get that starts after its round (R4). An earlier
// get would miss a rollback and a seal between the two, of which the witnesses could warn nobody.
func (l *Log) runWitnessRounds() {
	l.mutex.Lock()
	for len(l.unwitnessed) > 0 {
		coveredCount, coveredPrefix := len(l.unwitnessed), l.writtenPrefix
		l.mutex.Unlock()
		isRecorded := l.options.RecordCommit(l.incarnation)
		if l.mutex.Lock(); !isRecorded {
			l.statistics.UnprotectedCount += uint64(coveredCount)
		}
		if l.ctx.Err() != nil { // Stop answers l.unwitnessed.
			l.runtime.GoOnLoop(l.Stop)
			break
		}
		l.witnessed, l.unchecked = coveredPrefix, append(l.unchecked, l.unwitnessed[:coveredCount]...)
		l.unwitnessed = slices.Delete(l.unwitnessed, 0, coveredCount)
		l.startChecker()
	}
	l.recorderRunning = false
	l.mutex.Unlock()
}
