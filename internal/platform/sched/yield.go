package sched

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// YieldToRequests lets a waiting event loop run. Long computations call it about every 100 µs, and keep their share of the time.
//
// Without it, a loop of this process waits for up to 10 ms for Go's processor. A loop of any process waits for up to 4 ms for the core, since Linux
// ends a time slice only at its next tick, or when the thread's CPU time is read. See journal/time-on-four-cores.md.
func YieldToRequests() {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpuTime)
	runtime.Gosched()
}
