package metadata

import (
	"sync"

	"tenure/internal/platform/sched"
)

// maxReaderCount is well below the number of tasks that an event loop keeps for reuse.
const maxReaderCount = 256

// readQueue runs the index reads of one event loop's lookups in order of arrival, on a limited number of tasks. Thousands
// of concurrent reads would each need a new stack, miss the processor's caches, and take so long that their batches defer them.
//
// While reads wait, all readers are replaced after each maxBlockedTime. If no overdue read has ended in that time, each lets one more
// start, so the delay of a read grows only with the logarithm of the stalled ones before it. If one has, more would only lengthen a queue.
type readQueue struct {
	mutex   sync.Mutex
	waiting []func()
	// currentCount counts the readers of generation. A replaced one ends after its read, and is in replacedCount until then.
	generation, currentCount, replacedCount int
	// hasOverdueResult is set if a read that outlasted a whole generation has ended in this one.
	hasOverdueResult, isTimerRunning bool
}

// startRead runs read in a task of the caller's event loop.
func (q *readQueue) startRead(runtime sched.Runtime, read func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, read)
	if q.startReaders(runtime, maxReaderCount-q.currentCount); len(q.waiting) > 0 && !q.isTimerRunning {
		q.isTimerRunning = true
		runtime.GoOnLoop(func() { q.replaceReaders(runtime) })
	}
}

// startReaders starts up to maxCount readers. It requires q.mutex.
func (q *readQueue) startReaders(runtime sched.Runtime, maxCount int) {
	for range min(maxCount, len(q.waiting)) {
		first, generation := q.removeFirst(), q.generation
		q.currentCount++
		runtime.GoOnLoop(func() {
			for read := first; read != nil; read = q.takeNext(generation) {
				read()
			}
		})
	}
}

// removeFirst requires q.mutex.
func (q *readQueue) removeFirst() (first func()) {
	first, q.waiting[0] = q.waiting[0], nil
	q.waiting = q.waiting[1:]
	return first
}

// takeNext returns nil if the calling reader, which belongs to generation, must end.
func (q *readQueue) takeNext(generation int) func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case generation != q.generation:
		q.replacedCount--
		q.hasOverdueResult = q.hasOverdueResult || generation < q.generation-1
	case len(q.waiting) == 0 || q.currentCount > maxReaderCount:
		q.currentCount--
	default:
		return q.removeFirst()
	}
	return nil
}

// replaceReaders returns once no read waits.
func (q *readQueue) replaceReaders(runtime sched.Runtime) {
	for isRunning := true; isRunning; {
		runtime.Sleep(maxBlockedTime)
		q.mutex.Lock()
		startCount := maxReaderCount
		if !q.hasOverdueResult {
			startCount += q.replacedCount
		}
		q.generation, q.currentCount, q.replacedCount, q.hasOverdueResult = q.generation+1, 0, q.replacedCount+q.currentCount, false
		q.startReaders(runtime, startCount)
		isRunning = len(q.waiting) > 0
		q.isTimerRunning = isRunning
		q.mutex.Unlock()
	}
}
