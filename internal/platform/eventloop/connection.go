package eventloop

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	// maxBytesPerTurn is how much one connection transfers in one direction before the others of its loop get a turn.
	maxBytesPerTurn = 512 << 10
	// minTransferCost is what a small transfer counts toward that, so that pipelined requests take turns too.
	minTransferCost = 16 << 10
	// requestCost is what CountRequest adds to it.
	requestCost = 8 << 10
	// maxSegmentsPerWrite is Linux's IOV_MAX.
	maxSegmentsPerWrite = 1024
)

// direction is the state of reading or of writing.
type direction struct {
	// deadline is a value of Pool.Now, or 0 for none.
	deadline atomic.Int64
	waiter   atomic.Pointer[task]
	// isReady is cleared once the kernel's buffer is known to be empty, or full.
	isReady bool
	// isPolling is set while a transfer fails instead of waiting.
	isPolling bool
	turnBytes int
	timer     WriteTimer
	// job is nil for a client.
	job *job
}

func (d *direction) wakeWaiter() {
	if waiter := d.waiter.Load(); waiter != nil {
		waiter.wake()
	}
}

// wakeUser continues the task that waits in the direction, or else runs its job.
func (d *direction) wakeUser() {
	if waiter := d.waiter.Load(); waiter != nil {
		waiter.wake()
	} else if d.job != nil {
		d.job.entry.wake()
	}
}

// Connection is a TCP socket of a loop. Only the tasks that Start or Serve runs may read
// and write it. Any goroutine may call Close and the deadline methods.
type Connection struct {
	pool          *Pool
	descriptor    int
	local, remote netip.AddrPort
	isClosed      atomic.Bool
	loop          *Loop

	// The remaining fields, apart from those that are atomic, belong to the loop.
	clientState
	arrival          arrivalState
	reading, writing direction
	vectors          []unix.Iovec
	// isHungUp is set once no further event will report the end of the stream.
	isHungUp                 atomic.Bool
	inputDelay, backlogDelay atomic.Int64
	isWatched                bool
	jobCount                 int
}

// Adopt closes socket, and returns a Connection to the same peer. The caller must call Start.
func (l *Loop) Adopt(socket *net.TCPConn) (*Connection, error) {
	defer socket.Close()
	descriptor, err := duplicateDescriptor(socket)
	if err != nil {
		return nil, fmt.Errorf("duplicate the socket of %s: %w", socket.RemoteAddr(), err)
	}
	return l.newConnection(descriptor, socket.LocalAddr().(*net.TCPAddr).AddrPort(), socket.RemoteAddr().(*net.TCPAddr).AddrPort()).createJobs(), nil
}

// duplicateDescriptor returns a descriptor that is unknown to Go's poller, which would wake a thread for each of its events.
func duplicateDescriptor(socket syscall.Conn) (duplicate int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, err)
}

func (l *Loop) newConnection(descriptor int, local, remote netip.AddrPort) *Connection {
	created := &Connection{pool: l.pool, loop: l, descriptor: descriptor, local: local, remote: remote}
	created.reading.isReady, created.writing.isReady = true, true
	return created
}

func (c *Connection) closeDescriptor() {
	c.isClosed.Store(true)
	c.loop.removeWatcher(c.descriptor)
	_ = unix.Close(c.descriptor)
}

func (c *Connection) watchEvents() (isSuccessful bool) {
	c.isWatched, c.arrival.watchedAtCount = true, c.loop.completePollCount
	return c.loop.addWatcher(c.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, c) == nil
}

func (c *Connection) handleEvents(events uint32) {
	c.recordEvent()
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.isHungUp.Store(true)
	}
	if c.isHungUp.Load() || events&unix.EPOLLOUT != 0 {
		c.writing.isReady = true
		c.writing.wakeWaiter()
	}
	if c.isHungUp.Load() || events&unix.EPOLLIN != 0 {
		c.reading.isReady = true
		if c.handler != nil && (c.task == nil || c.reading.waiter.Load() != nil) {
			c.queueInput(c.loop.turnStart)
		} else {
			c.reading.wakeUser()
		}
	}
}

// IsHungUp reports whether the peer has closed its side. Any goroutine may call it.
func (c *Connection) IsHungUp() bool { return c.isHungUp.Load() }

// waitUntilReady also ends a long turn. It checks the deadline only if the transfer would block.
func (c *Connection) waitUntilReady(transfer *direction) error {
	current := c.loop.current.Load()
	if transfer.turnBytes >= maxBytesPerTurn && transfer.isReady {
		transfer.turnBytes = 0
		current.endTurn()
	}
	if !transfer.isReady {
		c.reading.turnBytes, c.writing.turnBytes = 0, 0
		transfer.waiter.Store(current)
		defer transfer.waiter.Store(nil)
	}
	for !transfer.isReady && !c.isClosed.Load() {
		deadline := cmp.Or(time.Duration(transfer.deadline.Load()), sched.Forever)
		if deadline != sched.Forever && deadline <= c.pool.Now() {
			return os.ErrDeadlineExceeded
		}
		if transfer == &c.reading && c.acknowledgement == acknowledgementDelayed {
			c.waitOrAcknowledge(current, deadline)
		} else {
			c.suspendTransfer(current, transfer, deadline)
		}
	}
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	return nil
}

// transferBytes makes one successful system call. The socket is non-blocking,
// so the call need not be announced to Go's scheduler. The calls for sockets bypass the kernel's layer for files.
func (c *Connection) transferBytes(operation string, trap uintptr, transfer *direction, data unsafe.Pointer, length int) (int, error) {
	for {
		err := c.waitUntilReady(transfer)
		if err == nil {
			count, _, errno := unix.RawSyscall6(trap, uintptr(c.descriptor), uintptr(data), uintptr(length), 0, 0, 0)
			switch errno {
			case 0:
				transfer.turnBytes += max(int(count), minTransferCost)
				c.recordTransfer(transfer)
				return int(count), nil
			case unix.EAGAIN:
				if transfer.isReady = false; transfer.isPolling {
					return 0, ErrNoInput
				}
				continue
			case unix.EINTR:
				continue
			}
			err = os.NewSyscallError(operation, errno)
		}
		return 0, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
}

// CountRequest ends the turn of the reading task after many small requests. Otherwise a backlog of
// them would delay the replies from other nodes, on which the requests in progress depend.
func (c *Connection) CountRequest() {
	if c.reading.turnBytes += requestCost; c.reading.turnBytes >= maxBytesPerTurn {
		c.reading.turnBytes = 0
		c.loop.current.Load().endTurn()
	}
}

// ErrNoInput is the result of a Read that would have to wait after SetPolling(true). It is a timeout, so TLS can continue after it.
var ErrNoInput = os.ErrDeadlineExceeded

// SetPolling selects whether Read returns ErrNoInput instead of waiting. Only the reading task may call it.
func (c *Connection) SetPolling(isPolling bool) { c.reading.isPolling = isPolling }

// MayHaveInput is false if a Read is certain to wait. Only the reading task may call it.
func (c *Connection) MayHaveInput() bool { return c.reading.isReady }

// Read implements net.Conn.
func (c *Connection) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if c.reading.isPolling && !c.reading.isReady {
		return 0, ErrNoInput
	}
	data = data[:min(len(data), maxBytesPerTurn)]
	count, err := c.transferBytes("read", unix.SYS_RECVFROM, &c.reading, unsafe.Pointer(&data[0]), len(data))
	if err == nil && count == 0 {
		return 0, io.EOF
	}
	if err == nil {
		c.arrival.readSince = c.arrival.unreadSince
	}
	// A short read has emptied the buffer, and more data brings a new event. That saves a failing read for each request.
	if err == nil && count < len(data) && !c.isHungUp.Load() {
		c.reading.isReady = false
	}
	return count, err
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = c.transferBytes("write", unix.SYS_SENDTO, &c.writing, unsafe.Pointer(&data[written]), min(len(data)-written, maxBytesPerTurn))
		written += count
	}
	return written, err
}

// WriteSegments writes the concatenation of segments with as few system calls as possible. It modifies their elements.
func (c *Connection) WriteSegments(segments [][]byte) error {
	for len(segments) > 1 {
		c.vectors = c.vectors[:0]
		for size := 0; size < maxBytesPerTurn && len(c.vectors) < min(len(segments), maxSegmentsPerWrite); {
			segment := segments[len(c.vectors)]
			vector := unix.Iovec{Base: unsafe.SliceData(segment)}
			vector.SetLen(len(segment))
			c.vectors, size = append(c.vectors, vector), size+len(segment)
		}
		count, err := c.transferBytes("writev", unix.SYS_WRITEV, &c.writing, unsafe.Pointer(&c.vectors[0]), len(c.vectors))
		if clear(c.vectors); err != nil {
			return err
		}
		for len(segments) > 0 && len(segments[0]) <= count {
			count -= len(segments[0])
			segments[0], segments = nil, segments[1:]
		}
		if len(segments) > 0 {
			segments[0] = segments[0][count:]
		}
	}
	if len(segments) == 0 {
		return nil
	}
	_, err := c.Write(segments[0])
	segments[0] = nil
	return err
}

// CloseWrite ends the output after the bytes that are written already. Only the connection's tasks may call it.
func (c *Connection) CloseWrite() error {
	return os.NewSyscallError("shutdown", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

// Close makes every read and write fail, so that the connection's tasks return.
func (c *Connection) Close() error {
	c.isClosed.Store(true)
	c.reading.wakeUser()
	c.writing.wakeUser()
	return nil
}

// LocalAddr implements net.Conn.
func (c *Connection) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.local) }

// RemoteAddr implements net.Conn.
func (c *Connection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// SetDeadline implements net.Conn.
func (c *Connection) SetDeadline(deadline time.Time) error {
	c.setDeadline(&c.reading, deadline)
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Connection) SetReadDeadline(deadline time.Time) error {
	c.setDeadline(&c.reading, deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	c.setDeadline(&c.writing, deadline)
	return nil
}

func (c *Connection) setDeadline(transfer *direction, deadline time.Time) {
	if deadline.IsZero() {
		transfer.deadline.Store(0)
	} else {
		transfer.deadline.Store(max(1, int64(c.pool.ConvertTime(deadline))))
	}
	transfer.wakeWaiter()
}
