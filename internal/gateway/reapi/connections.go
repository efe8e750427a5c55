package reapi

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/traffic"
)

// maxAcceptDelay is how long new connections wait for a slot. By then every idle connection could have yielded.
const maxAcceptDelay = 2 * http1.MinIdleTime

// connectionTable limits the open connections as package http1 does: at the limit, one without an authorized call yields to a new one.
type connectionTable struct {
	maxCount int
	counters *traffic.Counters

	mutex     sync.Mutex
	openCount int
	// unused has the connections that have never had an authorized call, and idle the others that have none now.
	unused, idle admission.WaitList[*connection]
}

// connection is a client's socket, below TLS.
type connection struct {
	net.Conn
	table *connectionTable
	// isUsed is set by the first authorized call. It changes under the table's mutex, which guards the other fields.
	isUsed    atomic.Bool
	waiter    admission.Waiter[*connection]
	callCount int
	isClosed  bool
}

// limitedListener returns each accepted socket as a *connection of table.
type limitedListener struct {
	net.Listener
	table *connectionTable
	// fullSince is zero unless the latest socket has got no slot.
	fullSince time.Time
}

// Accept closes a socket for which no connection yields, so that its client gets UNAVAILABLE.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		for ; ; time.Sleep(http1.PollInterval) {
			if added := l.table.addConnection(socket); added != nil {
				l.fullSince = time.Time{}
				return added, nil
			} else if l.fullSince.IsZero() {
				l.fullSince = time.Now()
			} else if time.Since(l.fullSince) >= maxAcceptDelay {
				break
			}
		}
		l.table.counters.RejectedRequests.Add(1)
		_ = socket.Close()
	}
}

// addConnection returns nil if the table is full, and no connection can yield yet.
func (t *connectionTable) addConnection(socket net.Conn) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.openCount >= t.maxCount {
		evicted := t.takeEvictableLocked()
		if evicted == nil {
			return nil
		}
		_ = evicted.Value.closeLocked()
	}
	added := &connection{Conn: socket, table: t}
	added.waiter.Value = added
	t.unused.AddWaiter(&added.waiter)
	t.openCount++
	t.counters.OpenConnections.Add(1)
	return added
}

// takeEvictableLocked takes no idle connection while the unused ones are many, so that those cannot displace working clients.
func (t *connectionTable) takeEvictableLocked() *admission.Waiter[*connection] {
	if t.unused.CountWaiters() > t.maxCount/http1.SilentShareDivisor {
		return t.unused.TakeOldest(http1.MinSilentTime, nil)
	} else if evicted := t.unused.TakeOldest(http1.MinIdleTime, nil); evicted != nil {
		return evicted
	}
	return t.idle.TakeOldest(http1.MinIdleTime, nil)
}

func (c *connection) unlistLocked() {
	if c.isUsed.Load() {
		c.table.idle.RemoveWaiter(&c.waiter)
	} else {
		c.table.unused.RemoveWaiter(&c.waiter)
	}
}

// beginCall keeps c from yielding until endCall.
func (c *connection) beginCall() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.unlistLocked()
	c.isUsed.Store(true)
	c.callCount++
}

func (c *connection) endCall() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.callCount--; c.callCount == 0 && !c.isClosed {
		c.table.idle.AddWaiter(&c.waiter)
	}
}

// Write closes a connection whose client reads nothing before it is authorized. Its refusals would hold memory outside every share.
func (c *connection) Write(data []byte) (int, error) {
	if !c.isUsed.Load() {
		_ = c.SetWriteDeadline(time.Now().Add(http1.MinIdleTime))
		defer func() { _ = c.SetWriteDeadline(time.Time{}) }()
	}
	count, err := c.Conn.Write(data)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.Close()
	}
	return count, err
}

func (c *connection) Close() error {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.closeLocked()
}

func (c *connection) closeLocked() error {
	if !c.isClosed {
		c.unlistLocked()
		c.isClosed = true
		c.table.openCount--
		c.table.counters.OpenConnections.Add(-1)
	}
	return c.Conn.Close()
}
