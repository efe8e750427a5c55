package eventloop

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	// maxBytesPerTurn is how much one connection transfers before the others of its loop get a turn.
	maxBytesPerTurn = 256 << 10
	// minTransferCost is what a small transfer counts toward that, so that pipelined requests take turns too.
	minTransferCost = 8 << 10
)

// direction is the state of reading or of writing.
type direction struct {
	// ready is cleared once the kernel's buffer is known to be empty, or full.
	ready    bool
	deadline atomic.Int64
}

// processStart is the origin of deadlines, so that they use the monotonic clock.
var processStart = time.Now()

func (d *direction) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		d.deadline.Store(0)
	} else {
		d.deadline.Store(max(1, int64(deadline.Sub(processStart))))
	}
}

func (d *direction) isExpired(now time.Time) bool {
	deadline := d.deadline.Load()
	return deadline != 0 && int64(now.Sub(processStart)) >= deadline
}

// connection is a net.Conn, and the coroutine that serves it. As a sched.Signal, it may wake spuriously.
type connection struct {
	loop          *loop
	descriptor    int
	handler       func(net.Conn)
	local, remote net.Addr
	queued        atomic.Bool
	// waker is the connection itself, in a form that an atomic pointer can hold.
	waker sched.Signal

	// The remaining fields, apart from the deadlines, belong to the loop's thread.
	resume           func() (struct{}, bool)
	yield            func(struct{}) bool
	reading, writing direction
	// awaited is the direction that the coroutine waits for, if any.
	awaited *direction
	// hungUp is set once no further event will report the end of the stream.
	hungUp, closed, finished bool
	turnBytes                int
}

func (c *connection) runHandler(yield func(struct{}) bool) {
	c.yield, c.reading.ready, c.writing.ready = yield, true, true
	// A handler that cannot get events still runs, and finds the connection closed.
	c.closed = c.loop.watchDescriptor(c.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP) != nil
	c.handler(c)
}

// recordEvents reports whether the coroutine can continue.
func (c *connection) recordEvents(events uint32) bool {
	c.hungUp = c.hungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	c.reading.ready = c.reading.ready || c.hungUp || events&unix.EPOLLIN != 0
	c.writing.ready = c.writing.ready || c.hungUp || events&unix.EPOLLOUT != 0
	return c.awaited != nil && c.awaited.ready
}

func (c *connection) suspend() {
	c.turnBytes = 0
	c.yield(struct{}{})
}

// Notify makes the loop resume the coroutine. Any goroutine may call it.
func (c *connection) Notify() {
	if !c.queued.Swap(true) {
		c.loop.addNotified(c)
	}
}

// Wait suspends the coroutine until Notify or timeout.
func (c *connection) Wait(timeout time.Duration) bool {
	if timeout != sched.Forever {
		defer time.AfterFunc(timeout, c.Notify).Stop()
	}
	c.suspend()
	return true
}

// waitUntilReady also ends a long turn. It checks the deadline only if the transfer would block.
func (c *connection) waitUntilReady(transfer *direction) error {
	if c.turnBytes >= maxBytesPerTurn {
		c.loop.hasBacklog = true
		c.Notify()
		c.suspend()
	}
	for !transfer.ready && !c.closed {
		if transfer.isExpired(time.Now()) {
			return os.ErrDeadlineExceeded
		}
		c.awaited = transfer
		c.suspend()
		c.awaited = nil
	}
	if c.closed {
		return net.ErrClosed
	}
	return nil
}

// transferBytes makes one successful read or write. The socket is non-blocking,
// so the system call need not be announced to Go's scheduler.
func (c *connection) transferBytes(operation string, trap uintptr, transfer *direction, data []byte) (int, error) {
	for {
		err := c.waitUntilReady(transfer)
		if err == nil {
			count, _, errno := unix.RawSyscall(trap, uintptr(c.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
			switch errno {
			case 0:
				c.turnBytes += max(int(count), minTransferCost)
				return int(count), nil
			case unix.EAGAIN:
				transfer.ready = false
				continue
			case unix.EINTR:
				continue
			}
			err = os.NewSyscallError(operation, errno)
		}
		return 0, &net.OpError{Op: operation, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
	}
}

func (c *connection) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	count, err := c.transferBytes("read", unix.SYS_READ, &c.reading, data)
	if err == nil && count == 0 {
		return 0, io.EOF
	}
	// A short read has emptied the buffer, and more data brings a new event. That saves a failing read for each request.
	if err == nil && count < len(data) && !c.hungUp {
		c.reading.ready = false
	}
	return count, err
}

func (c *connection) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = c.transferBytes("write", unix.SYS_WRITE, &c.writing, data[written:min(len(data), written+maxBytesPerTurn)])
		written += count
	}
	return written, err
}

func (c *connection) Close() error {
	c.closed = true
	return nil
}

func (c *connection) LocalAddr() net.Addr { return c.local }

func (c *connection) RemoteAddr() net.Addr { return c.remote }

func (c *connection) SetDeadline(deadline time.Time) error {
	c.reading.setDeadline(deadline)
	c.writing.setDeadline(deadline)
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.reading.setDeadline(deadline)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.writing.setDeadline(deadline)
	return nil
}
