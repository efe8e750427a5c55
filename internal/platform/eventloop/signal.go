package eventloop

import (
	"sync/atomic"
	"time"

	"tenure/internal/platform/sched"
)

// signal keeps its notification in pending, so that a waiter tolerates spurious wake-ups.
type signal struct {
	pool    *Pool
	pending atomic.Bool
	// waitingTask or waitingGoroutine is set during a wait.
	waitingTask      atomic.Pointer[task]
	waitingGoroutine atomic.Bool
	// goroutineSignal is constant once waitingGoroutine has been set.
	goroutineSignal sched.Signal
}

func (s *signal) Notify() {
	s.pending.Store(true)
	if waiter := s.waitingTask.Load(); waiter != nil {
		waiter.wake()
	} else if s.waitingGoroutine.Load() {
		s.goroutineSignal.Notify()
	}
}

func (s *signal) Wait(timeout time.Duration) bool {
	if s.pending.Swap(false) {
		return true
	}
	deadline := sched.Forever
	if timeout != sched.Forever {
		now := s.pool.Now()
		deadline = now + min(timeout, sched.Forever-now)
	}
	current := s.pool.findCurrentTask()
	if current != nil {
		s.waitingTask.Store(current)
		defer s.waitingTask.Store(nil)
	} else {
		if s.goroutineSignal == nil {
			s.goroutineSignal = s.pool.System.NewSignal()
		}
		s.waitingGoroutine.Store(true)
		defer s.waitingGoroutine.Store(false)
	}
	for !s.pending.Swap(false) {
		remaining := sched.Forever
		if deadline != sched.Forever {
			if remaining = deadline - s.pool.Now(); remaining <= 0 {
				return false
			}
		}
		if current != nil {
			current.suspend(deadline)
		} else {
			s.goroutineSignal.Wait(remaining)
		}
	}
	return true
}
