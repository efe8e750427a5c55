package sched

import "golang.org/x/sys/unix"

// CheckTimeSlice lets the kernel run another thread if that of the caller has used up its time slice. It costs one system call, and
// the caller keeps its share of the core. Long computations call it about every 100 µs.
//
// Linux otherwise ends a slice only at its next tick, so an event loop that wakes on the same core would wait for up to 4 ms.
// Reading the thread's CPU time makes it update the slice at once. See journal/where-the-time-goes-on-four-cores.md.
func CheckTimeSlice() {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpuTime)
}
