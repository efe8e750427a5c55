// Package submission passes transitions of the map to the one goroutine that publishes them, in the controller and in the planner.
package submission

import (
	"fmt"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const maxQueuedCount = 8192

// Transition changes a draft. It must not block.
type Transition = func(*clustermap.Draft)

type entry struct {
	transition Transition
	done       sched.Signal
	published  *clustermap.Map
	err        error
}

// Queue holds the transitions that no Batch has taken yet. It is safe for concurrent use.
type Queue struct {
	runtime sched.Runtime
	wake    sched.Signal

	mutex   sync.Mutex
	entries Batch
	// endErr is set by End.
	endErr error
}

// NewQueue returns an empty Queue.
func NewQueue(runtime sched.Runtime) *Queue {
	return &Queue{runtime: runtime, wake: runtime.NewSignal()}
}

// Submit returns the arguments of Batch.Finish or End. It fails with object.ErrUnavailable if the queue is full.
func (q *Queue) Submit(transition Transition) (*clustermap.Map, error) {
	submitted := &entry{transition: transition, done: q.runtime.NewSignal()}
	if err := q.addEntry(submitted); err != nil {
		return nil, err
	}
	submitted.done.Wait(sched.Forever)
	return submitted.published, submitted.err
}

func (q *Queue) addEntry(submitted *entry) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.endErr != nil {
		return q.endErr
	}
	if len(q.entries) >= maxQueuedCount {
		return fmt.Errorf("%w: %d transitions wait for the next map", object.ErrUnavailable, len(q.entries))
	}
	q.entries = append(q.entries, submitted)
	q.wake.Notify()
	return nil
}

// WaitForWork returns after Submit, WakePublisher or timeout.
func (q *Queue) WaitForWork(timeout time.Duration) { q.wake.Wait(timeout) }

// WakePublisher ends the current or the next WaitForWork.
func (q *Queue) WakePublisher() { q.wake.Notify() }

// TakeBatch empties the queue. The caller must call Batch.Finish.
func (q *Queue) TakeBatch() (batch Batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.entries = q.entries, nil
	return batch
}

// End fails the queued transitions, and all later ones, with err.
func (q *Queue) End(err error) {
	q.mutex.Lock()
	q.endErr = err
	q.mutex.Unlock()
	q.TakeBatch().Finish(nil, err)
}

// HasEnded reports whether End has been called.
func (q *Queue) HasEnded() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.endErr != nil
}

// Batch holds the transitions that share one map, in order of submission.
type Batch []*entry

// ApplyTransitions may be called for several drafts.
func (b Batch) ApplyTransitions(draft *clustermap.Draft) {
	for _, submitted := range b {
		submitted.transition(draft)
	}
}

// Finish makes the calls of Submit return.
func (b Batch) Finish(published *clustermap.Map, err error) {
	for _, submitted := range b {
		submitted.published, submitted.err = published, err
		submitted.done.Notify()
	}
}
