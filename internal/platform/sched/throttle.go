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
	now := t.runtime.Now()
	t.mutex.Lock()
	start := max(t.nextStart, now)
	t.nextStart = start + time.Duration(byteCount)*time.Second/time.Duration(t.bytesPerSecond)
	t.mutex.Unlock()
	if start > now {
		t.runtime.Sleep(start - now)
	}
}
