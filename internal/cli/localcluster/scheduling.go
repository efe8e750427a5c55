package localcluster

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startWithBatchPolicy starts command under SCHED_BATCH, with which a process that wakes does not preempt one
// that runs. The nodes of a local cluster share cores and wake each other all the time, so each would
// otherwise interrupt the turn of another for a tiny batch. An idle core still runs it at once.
// A policy that the user has chosen is kept. journal/run-to-completion.md has the measurements.
func startWithBatchPolicy(command *exec.Cmd) error {
	// A child inherits the policy of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if original, err := unix.SchedGetAttr(0, 0); err == nil && original.Policy == unix.SCHED_NORMAL {
		batch := *original
		if batch.Policy = unix.SCHED_BATCH; unix.SchedSetAttr(0, &batch, 0) == nil {
			defer func() { _ = unix.SchedSetAttr(0, original, 0) }()
		}
	}
	return command.Start()
}
