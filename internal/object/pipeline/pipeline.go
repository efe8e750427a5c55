// Package pipeline orders the writes that one client has sent without waiting for their answers. They store
// their bodies concurrently, and are decided in the order of AddTurn, as if each had followed the answer to the previous one (R34).
package pipeline

import (
	"sync"
	"time"

	"tenure/internal/platform/sched"
)

// Pipeline is the writes of one connection. Any goroutine may use it.
type Pipeline struct {
	runtime sched.Runtime
	id      uint64

	mutex     sync.Mutex
	nextIndex uint64
	// last is nil if every turn has finished.
	last *Turn
}

// New returns an empty Pipeline, whose turns wait through runtime.
func New(runtime sched.Runtime) *Pipeline { return &Pipeline{runtime: runtime, id: runtime.Random()} }

// Turn is the position of one write in a Pipeline. Only that write's task may call its Wait methods.
type Turn struct {
	pipeline    *Pipeline
	index       uint64
	bucket, key string
	wake        sched.Signal

	// pipeline.mutex guards the remaining fields. previous is nil once every earlier turn has finished.
	previous, next *Turn
	isFinished     bool
	// sendCount counts the calls of RecordSend, and observedSendCount is that of previous when WaitForSend last returned.
	sendCount, observedSendCount int
}

// AddTurn appends a write of key in bucket. The caller must call Finish.
func (p *Pipeline) AddTurn(bucket, key string) *Turn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	turn := &Turn{pipeline: p, index: p.nextIndex, bucket: bucket, key: key, wake: p.runtime.NewSignal(), previous: p.last}
	if p.last != nil {
		p.last.next = turn
	}
	p.last, p.nextIndex = turn, p.nextIndex+1
	return turn
}

// GetPosition returns the random ID of the Pipeline, and the count of its earlier turns.
func (t *Turn) GetPosition() (pipelineID, index uint64) { return t.pipeline.id, t.index }

// HasSuccessor reports whether the next turn exists, and writes the same key.
func (t *Turn) HasSuccessor() bool {
	t.pipeline.mutex.Lock()
	defer t.pipeline.mutex.Unlock()
	return t.next != nil && t.next.hasSameKey(t)
}

func (t *Turn) hasSameKey(other *Turn) bool { return t.key == other.key && t.bucket == other.bucket }

// Progress is what a wait has observed of the earlier turns.
type Progress uint8

// The results of a wait.
const (
	TimedOut Progress = iota
	// PreviousSent means that the previous turn writes the same key, and that a new copy of its write is on the way to the owner.
	PreviousSent
	// AllFinished means that every earlier turn has finished.
	AllFinished
)

// WaitForSend returns PreviousSent at most once for each RecordSend of the previous turn. A timeout of 0 never blocks.
func (t *Turn) WaitForSend(timeout time.Duration) Progress { return t.waitForProgress(true, timeout) }

// WaitForFinish is WaitForSend, but never returns PreviousSent.
func (t *Turn) WaitForFinish(timeout time.Duration) Progress {
	return t.waitForProgress(false, timeout)
}

func (t *Turn) waitForProgress(acceptsSend bool, timeout time.Duration) Progress {
	runtime := t.pipeline.runtime
	for deadline := runtime.Now() + timeout; ; {
		progress, remaining := t.takeProgress(acceptsSend), deadline-runtime.Now()
		if progress != TimedOut || remaining <= 0 {
			return progress
		}
		t.wake.Wait(remaining)
	}
}

func (t *Turn) takeProgress(acceptsSend bool) Progress {
	t.pipeline.mutex.Lock()
	defer t.pipeline.mutex.Unlock()
	switch previous := t.previous; {
	case previous == nil:
		return AllFinished
	case acceptsSend && previous.sendCount > t.observedSendCount && previous.hasSameKey(t):
		t.observedSendCount = previous.sendCount
		return PreviousSent
	}
	return TimedOut
}

// RecordSend follows each transmission of the turn's write to its owner.
func (t *Turn) RecordSend() {
	t.pipeline.mutex.Lock()
	defer t.pipeline.mutex.Unlock()
	if t.sendCount++; t.next != nil {
		t.next.wake.Notify()
	}
}

// Finish states that the write has its answer, which may be an error. Turns may finish in any order.
func (t *Turn) Finish() {
	p := t.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t.isFinished = true
	for first := t; first.isFinished && first.previous == nil; first = first.next {
		if first.next == nil {
			p.last = nil
			return
		}
		first.next.previous = nil
		first.next.wake.Notify()
	}
}
