package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxAcknowledgementDelay is how long a read waits for the rest of a client's request before it acknowledges the received part.
// With Nagle's algorithm the client withholds that rest until the ACK, which the kernel delays by 40 ms in expectation of a response.
// Other clients' segments follow each other sooner, and so cost neither a system call nor an ACK.
const maxAcknowledgementDelay = time.Millisecond

// acknowledgementState describes the input of a client since the last write to it.
type acknowledgementState uint8

const (
	acknowledgementNone      acknowledgementState = iota // There is no such input.
	acknowledgementDelayed                               // The kernel may be delaying its ACK.
	acknowledgementImmediate                             // TCP_QUICKACK is set, which lasts at least until the next write.
)

func (c *Connection) recordTransfer(transfer *direction) {
	if transfer == &c.writing {
		c.acknowledgement = acknowledgementNone
	} else if c.handler != nil && c.acknowledgement == acknowledgementNone {
		c.acknowledgement = acknowledgementDelayed
	}
}

// waitOrAcknowledge is suspendTransfer for a read in the state acknowledgementDelayed. It may return before deadline without input.
func (c *Connection) waitOrAcknowledge(current *task, deadline time.Duration) {
	dueAt := c.pool.Now() + maxAcknowledgementDelay
	switch current.suspend(min(deadline, dueAt)); {
	case c.isClosed.Load():
	case c.list != nil: // The input is queued, and the timer must not let it overtake that of other clients.
		current.suspend(deadline)
	case !c.reading.isReady && c.pool.Now() >= dueAt:
		c.acknowledgement = acknowledgementImmediate
		_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // After a failure, the kernel's timer sends the ACK.
	}
}
