package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// WriteTimer moves the deadline of a blocked write while its peer makes progress. The kernel wakes a writer
// only once a large part of the send buffer is free, which takes a slow peer minutes.
type WriteTimer interface {
	// ExtendDeadline is told the bytes that the peer has acknowledged during one wait. A result before the current deadline is ignored.
	ExtendDeadline(acknowledgedBytes int) time.Time
}

// SetWriteTimer applies until it is called with nil. Only the writing task may call it.
func (c *Connection) SetWriteTimer(timer WriteTimer) { c.writing.timer = timer }

// suspendTransfer suspends current until an event or deadline.
func (c *Connection) suspendTransfer(current *task, transfer *direction, deadline time.Duration) {
	if transfer.timer == nil {
		current.suspend(deadline)
		return
	}
	// Neither call fails for a connected socket, which stays open while its task runs.
	initialBytes, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCOUTQ)
	current.suspend(deadline)
	if remainingBytes, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCOUTQ); remainingBytes < initialBytes {
		transfer.deadline.Store(int64(max(deadline, c.pool.ConvertTime(transfer.timer.ExtendDeadline(initialBytes-remainingBytes)))))
	}
}
