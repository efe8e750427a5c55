package node

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/node/config"
)

const (
	// The garbage collector runs after the heap has grown by at least this much for each processor, within the limits.
	heapFloorPerProcessor = 32 << 20
	maxHeapFloor          = 512 << 20
	diskServerTimerSlack  = time.Millisecond
)

// tuneRuntime applies max_procs, and returns a ballast that the caller keeps
// alive. Live heaps are small and allocation is fast, so without it the
// collector would run many times a second. Its pages are never touched, so it
// takes no physical memory. GOMAXPROCS, GOGC and GOMEMLIMIT take precedence.
func tuneRuntime(self config.Node) (ballast []byte) {
	if os.Getenv("GOMAXPROCS") == "" {
		// On one core, the kernel shares the time between the event loop and background work better than Go does.
		runtime.GOMAXPROCS(cmp.Or(self.MaxProcs, max(runtime.GOMAXPROCS(0), 2)))
	}
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	return make([]byte, min(heapFloorPerProcessor*runtime.GOMAXPROCS(0), maxHeapFloor))
}

// Only the first thread has the parent-death signal that `tenure up` sets, and an exec keeps
// only that of its caller. Locking during initialization keeps main on the first thread.
func init() {
	if len(os.Args) > 1 && isDiskServer(config.Role(os.Args[1])) {
		runtime.LockOSThread()
	}
}

func isDiskServer(role config.Role) bool {
	return role == config.RoleStorage || role == config.RoleBackend
}

// ApplyTimerSlack raises the timer slack of a storage or backend server. While a
// disk call blocks, Go's monitor thread polls every 20 µs plus the slack, which
// took a quarter of these servers' CPU time. A thread can set only its own slack,
// so the program executes itself again to pass it on. See journal/pacing.md.
func ApplyTimerSlack(role config.Role) error {
	if !isDiskServer(role) {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previous := getTimerSlack()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(diskServerTimerSlack), 0, 0, 0)
	if getTimerSlack() == previous { // It is already set, or the scheduling policy has none.
		return nil
	}
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("execute the program again with a timer slack of %v: %w", diskServerTimerSlack, err)
}

func getTimerSlack() int {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return nanoseconds
}

// getMaxLoopCount leaves one processor for background work. Only a gateway has enough work for several loops.
func getMaxLoopCount(role config.Role) int {
	if role == config.RoleGateway {
		return runtime.GOMAXPROCS(0) - 1
	}
	return 1
}
