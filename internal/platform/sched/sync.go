package sched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// RunParallel calls task for each index below count, with at most concurrency
// calls at a time. It waits for all calls and returns the error with the lowest index.
func RunParallel(runtime Runtime, count, concurrency int, task func(index int) error) error {
	errs := make([]error, count)
	var nextIndex, runningCount atomic.Int64
	done := runtime.NewSignal()
	runWorker := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			errs[index] = task(index)
		}
		if runningCount.Add(-1) == 0 {
			done.Notify()
		}
	}
	workerCount := max(1, min(count, concurrency))
	runningCount.Store(int64(workerCount))
	for range workerCount - 1 {
		runtime.Go(runWorker)
	}
	runWorker()
	done.Wait(Forever)
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// RunInGoroutine waits for task, which runs outside any event loop and so may compute at length.
func RunInGoroutine(runtime Runtime, task func() error) (err error) {
	done := runtime.NewSignal()
	runtime.Go(func() {
		err = task()
		done.Notify()
	})
	done.Wait(Forever)
	return err
}

// AlignInterval shortens interval by at most a quarter, so that repeated waits come to end at its multiples.
// The periodic tasks of a process then share their wake-ups, each of which costs Go about five context switches.
func AlignInterval(runtime Runtime, interval time.Duration) time.Duration {
	return interval - min(runtime.Now()%interval, interval/4)
}

// RunPeriodically calls task in a new goroutine until ctx is canceled. Between
// calls it waits for AlignInterval of interval, or until the returned Signal is notified.
func RunPeriodically(ctx context.Context, runtime Runtime, interval time.Duration, task func()) Signal {
	wake := runtime.NewSignal()
	runtime.Go(func() {
		for ctx.Err() == nil {
			task()
			wake.Wait(AlignInterval(runtime, interval))
		}
	})
	return wake
}

// Condition lets any number of goroutines wait for a predicate. Its zero value is ready to use.
type Condition struct {
	mutex   sync.Mutex
	waiters []Signal
}

// Broadcast makes every waiter evaluate its predicate again. It never blocks.
func (c *Condition) Broadcast() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, waiter := range c.waiters {
		waiter.Notify()
	}
}

// WaitUntil blocks until predicate returns true, or returns false after
// timeout. It holds no lock while it calls predicate.
func (c *Condition) WaitUntil(runtime Runtime, timeout time.Duration, predicate func() bool) bool {
	if predicate() {
		return true
	}
	signal := runtime.NewSignal()
	c.mutex.Lock()
	c.waiters = append(c.waiters, signal)
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(c.waiters, signal)
		c.waiters = slices.Delete(c.waiters, index, index+1)
	}()
	start := runtime.Now()
	for !predicate() {
		remaining := timeout - (runtime.Now() - start)
		if remaining <= 0 {
			return false
		}
		signal.Wait(remaining)
	}
	return true
}

// Semaphore is a weighted first-in, first-out semaphore. With capacity 1 it is
// a mutex that may be held across blocking calls.
type Semaphore struct {
	runtime   Runtime
	mutex     sync.Mutex
	available int64
	waiters   []*semaphoreWaiter
}

type semaphoreWaiter struct {
	weight  int64
	granted Signal
}

// NewSemaphore returns a Semaphore with capacity units available.
func NewSemaphore(runtime Runtime, capacity int64) *Semaphore {
	return &Semaphore{runtime: runtime, available: capacity}
}

// Acquire takes weight units, or returns false after timeout. A timeout of 0 never blocks.
func (s *Semaphore) Acquire(weight int64, timeout time.Duration) bool {
	s.mutex.Lock()
	if len(s.waiters) == 0 && s.available >= weight {
		s.available -= weight
		s.mutex.Unlock()
		return true
	}
	if timeout <= 0 {
		s.mutex.Unlock()
		return false
	}
	waiter := &semaphoreWaiter{weight: weight, granted: s.runtime.NewSignal()}
	s.waiters = append(s.waiters, waiter)
	s.mutex.Unlock()
	if waiter.granted.Wait(timeout) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.waiters, waiter)
	if index < 0 {
		return true
	}
	s.waiters = slices.Delete(s.waiters, index, index+1)
	s.grantWaiters()
	return false
}

// Release returns weight units.
func (s *Semaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.available += weight
	s.grantWaiters()
}

func (s *Semaphore) grantWaiters() {
	for len(s.waiters) > 0 && s.waiters[0].weight <= s.available {
		s.available -= s.waiters[0].weight
		s.waiters[0].granted.Notify()
		s.waiters = s.waiters[1:]
	}
}
