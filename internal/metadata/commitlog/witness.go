package commitlog

// This file holds the answers of committed batches until the witnesses know of those (R32). The lease and later batches do not wait.

// needsWitnesses requires l.mutex.
func (l *Log) needsWitnesses(sequence uint64) bool {
	return l.options.RecordCommit != nil && sequence > l.witnessed
}

// queueForWitnesses takes waiters whose batches are committed. It requires l.mutex.
func (l *Log) queueForWitnesses(waiters []Waiter) {
	l.unwitnessed = append(l.unwitnessed, waiters...)
	if len(l.unwitnessed) > 0 && !l.recorderRunning {
		l.recorderRunning = true
		l.runtime.GoOnLoop(l.runWitnessRounds)
	}
}

// runWitnessRounds answers even after a fence, since each waiter has had its fence get.
func (l *Log) runWitnessRounds() {
	var waiters []Waiter
	l.mutex.Lock()
	for len(l.unwitnessed) > 0 {
		waiters, l.unwitnessed = l.unwitnessed, waiters[:0]
		covered := l.committed
		l.mutex.Unlock()
		l.options.RecordCommit(l.incarnation)
		l.mutex.Lock()
		l.addWaiters(-len(waiters))
		l.mutex.Unlock()
		notifyWaiters(waiters, nil)
		clear(waiters)
		l.mutex.Lock()
		l.witnessed = covered
	}
	l.recorderRunning = false
	l.mutex.Unlock()
}
