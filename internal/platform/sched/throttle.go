package sched

import (
	"sync"
	"time"
)

// Throttle limits the combined byte rate of its callers. It is safe for concurrent use.
type Throttle struct {
	runtime        Runtime
	bytesPerSecond int64

	mutex sync.Mutex
	// nextStart is the earliest time at which the next call may return.
	nextStart time.Duration
}

// NewThrottle returns a Throttle for a positive bytesPerSecond.
func NewThrottle(runtime Runtime, bytesPerSecond int64) *Throttle {
	return &Throttle{runtime: runtime, bytesPerSecond: bytesPerSecond}
}

// WaitForBytes blocks until the bytes of all earlier calls are within the rate, and then accounts for byteCount.
func (t *Throttle) WaitForBytes(byteCount int64) {
	if delay := t.reserveBytes(byteCount); delay > 0 {
		t.runtime.Sleep(delay)
	}
}

// WaitForBytesUnless is WaitForBytes, but returns within cancelPollInterval after isCanceled becomes true.
func (t *Throttle) WaitForBytesUnless(byteCount int64, isCanceled func() bool) {
	const cancelPollInterval = 20 * time.Millisecond
	for deadline := t.runtime.Now() + t.reserveBytes(byteCount); !isCanceled() && t.runtime.Now() < deadline; {
		t.runtime.Sleep(min(cancelPollInterval, deadline-t.runtime.Now()))
	}
}

// reserveBytes accounts for byteCount, and returns how long its caller must wait.
func (t *Throttle) reserveBytes(byteCount int64) time.Duration {
	now := t.runtime.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := max(t.nextStart, now)
	t.nextStart = start + time.Duration(byteCount)*time.Second/time.Duration(t.bytesPerSecond)
	return start - now
}
