// Package sched is the only source of time, randomness, goroutines and blocking
// for protocol code. The simulator replaces it with a seeded cooperative
// scheduler, which is deterministic if protocol code follows these rules:
//
//   - Start goroutines with Runtime.Go or GoOnLoop, and block only through this package, an
//     RPC or an injected disk. Do not use channels, select, sync.Cond,
//     sync.WaitGroup, timers or math/rand.
//   - Do not hold a sync.Mutex across a blocking call. Use Semaphore for that.
//   - Do not let Go's map iteration order affect behavior.
//   - A context.Context only signals shutdown, through Err. Every wait in a
//     background loop has a timeout, so the loop observes it.
package sched

import (
	"math"
	"math/rand/v2"
	"time"
)

// Forever is the timeout of a wait that ends only by notification.
const Forever = time.Duration(math.MaxInt64)

// MaxLoopCount limits the event loops of one process.
const MaxLoopCount = 32

// Runtime provides one process's clock, randomness and goroutines.
type Runtime interface {
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// GetWallTime returns the calendar time, which may jump. No promise depends on it.
	GetWallTime() time.Time
	// Go runs task in a new goroutine. It is for background work, which may compute at length or wait for a disk.
	Go(task func())
	// GoOnLoop runs task on the caller's event loop, once the loop has handled the input that is ready. It wakes
	// no thread, so it is for the request path. task must not compute at length or block in a system call.
	GoOnLoop(task func())
	// GetLoopIndex returns a number below MaxLoopCount that identifies the caller's event loop. State that
	// is kept for each loop is rarely shared between threads, but it still needs its mutex.
	GetLoopIndex() int
	// Sleep blocks the calling goroutine for duration.
	Sleep(duration time.Duration)
	// NewSignal returns a Signal with no pending notification.
	NewSignal() Signal
	// Random returns 64 uniformly random bits. Do not use them for secrets.
	Random() uint64
}

// Signal wakes one goroutine. It stores at most one pending notification.
type Signal interface {
	// Notify never blocks, and may be called while holding a mutex.
	Notify()
	// Wait consumes a notification, or returns false after timeout. Only one
	// goroutine may wait at a time.
	Wait(timeout time.Duration) bool
}

// System is the Runtime of a real process.
type System struct{ origin time.Time }

// NewSystem returns a Runtime backed by the Go runtime and the system clocks.
func NewSystem() *System { return &System{origin: time.Now()} }

// Now implements Runtime.
func (s *System) Now() time.Duration { return time.Since(s.origin) }

// ConvertTime returns the value that Now has at the time moment.
func (s *System) ConvertTime(moment time.Time) time.Duration { return moment.Sub(s.origin) }

// GetWallTime implements Runtime.
func (*System) GetWallTime() time.Time { return time.Now() }

// Go implements Runtime.
func (*System) Go(task func()) { go task() }

// GoOnLoop implements Runtime. A System has no event loop.
func (*System) GoOnLoop(task func()) { go task() }

// GetLoopIndex implements Runtime.
func (*System) GetLoopIndex() int { return 0 }

// Sleep implements Runtime.
func (*System) Sleep(duration time.Duration) { time.Sleep(duration) }

// Random implements Runtime.
func (*System) Random() uint64 { return rand.Uint64() }

// NewSignal implements Runtime.
func (*System) NewSignal() Signal { return &systemSignal{pending: make(chan struct{}, 1)} }

type systemSignal struct {
	pending chan struct{}
	timer   *time.Timer
}

func (s *systemSignal) Notify() {
	select {
	case s.pending <- struct{}{}:
	default:
	}
}

func (s *systemSignal) Wait(timeout time.Duration) bool {
	if timeout == Forever {
		<-s.pending
		return true
	}
	select {
	case <-s.pending:
		return true
	default:
	}
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	select {
	case <-s.pending:
		s.timer.Stop()
		return true
	case <-s.timer.C:
		return false
	}
}
