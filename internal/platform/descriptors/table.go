// Package descriptors sizes the process's table of file descriptors.
package descriptors

import (
	"golang.org/x/sys/unix"
)

// maxReservedCount exceeds a gateway's limit of connections, and costs the kernel about 512 KiB.
const maxReservedCount = 1 << 16

// GrowTable grows the table to its final size. It blocks its thread for tens of milliseconds.
//
// Linux doubles the table on demand, and each time suspends the caller for an RCU grace period. A burst of
// connections would so stall the event loop that accepts them, and each stall makes the clients open
// more connections. A failure only leaves that behavior in place. See journal/run-to-completion.md.
func GrowTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxReservedCount))-1); err == nil {
		_ = unix.Close(highest)
	}
}
