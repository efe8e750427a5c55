package http1

import (
	"sync"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/platform/eventloop"
)

const (
	// UnfinishedBytes is the memory that a connection holds while it waits for the rest of its TLS handshake or of a head.
	UnfinishedBytes = admission.RequestBytes + ReadBufferBytes
	// maxHandshakeGrace is how long a handshake keeps its memory while another waits for it. The other's wait is subtracted, down to MinSilentTime.
	maxHandshakeGrace = 1500 * time.Millisecond
	// handshakePollInterval is the time between two attempts of the first handshake that waits for memory.
	handshakePollInterval = 5 * time.Millisecond
)

// unfinishedList holds the connections that wait for the rest of a TLS handshake, or those that wait for the rest of a head.
type unfinishedList struct {
	mutex   sync.Mutex
	entries admission.WaitList[*unfinishedEntry]
}

// unfinishedEntry is one connection's wait. The list's mutex guards it once it is listed.
type unfinishedEntry struct {
	socket *eventloop.Connection
	memory admission.Reservation
	// waiter is not listed after an eviction.
	waiter admission.Waiter[*unfinishedEntry]
}

func (c *Connection) newUnfinishedEntry(kind admission.Kind) *unfinishedEntry {
	entry := &unfinishedEntry{socket: c.socket, memory: c.server.memory.NewReservation()}
	entry.waiter.Value = entry
	_ = entry.memory.IdentifySender("", kind, kind) // An empty reservation exceeds no share.
	return entry
}

// addEntry reports whether added got its memory: from the budget, or else from an entry that has waited for minWaitTime.
// The transfers of added fail with a timeout after timeout, or once it loses its memory in the same way.
func (l *unfinishedList) addEntry(added *unfinishedEntry, minWaitTime, timeout time.Duration) bool {
	isReserved := added.memory.ReserveMemory(UnfinishedBytes, 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if !isReserved {
		evicted := l.evictOldestLocked(minWaitTime)
		if evicted == nil {
			return false
		}
		added.memory, evicted.memory = evicted.memory, added.memory
		_ = evicted.socket.SetDeadline(now)
	}
	_ = added.socket.SetDeadline(now.Add(timeout))
	l.entries.AddWaiter(&added.waiter)
	return true
}

// removeEntry ends the wait of an entry that addEntry has accepted.
func (l *unfinishedList) removeEntry(removed *unfinishedEntry) (wasEvicted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	removed.memory.Release()
	return !l.entries.RemoveWaiter(&removed.waiter)
}

// closeOldest closes up to maxCount connections that have waited for minWaitTime, and returns their count.
func (l *unfinishedList) closeOldest(minWaitTime time.Duration, maxCount int) (closedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; closedCount < maxCount; closedCount++ {
		evicted := l.evictOldestLocked(minWaitTime)
		if evicted == nil {
			break
		}
		_ = evicted.socket.Close()
	}
	return closedCount
}

// evictOldestLocked returns nil if no entry has waited for minWaitTime. It spares one with unread input, which waits for the gateway and not for its client.
func (l *unfinishedList) evictOldestLocked(minWaitTime time.Duration) *unfinishedEntry {
	if evicted := l.entries.TakeOldest(minWaitTime, func(entry *unfinishedEntry) bool { return entry.socket.HasUnreadInput() }); evicted != nil {
		return evicted.Value
	}
	return nil
}

// admitHandshake adds entry to s.handshakes within HeaderTimeout, in order of arrival. Nothing has been read yet, so
// the wait costs less than GetConnectionBytes, and a burst of handshakes need not evict those that are in progress.
func (s *Server) admitHandshake(entry *unfinishedEntry) bool {
	arrivedAt := time.Now()
	s.queuedHandshakeCount.Add(1)
	defer s.queuedHandshakeCount.Add(-1)
	if !s.handshakeTurn.Acquire(1, s.options.HeaderTimeout) {
		return false
	}
	defer s.handshakeTurn.Release(1)
	for !s.handshakes.addEntry(entry, max(MinSilentTime, maxHandshakeGrace-time.Since(arrivedAt)), s.options.HeaderTimeout) {
		if time.Since(arrivedAt) >= s.options.HeaderTimeout || s.isStopping.Load() {
			return false
		}
		s.loops.Sleep(handshakePollInterval)
	}
	return true
}

// closeUnfinishedConnections is closeOldest for handshakes and heads.
func (s *Server) closeUnfinishedConnections(minWaitTime time.Duration, maxCount int) int {
	closedCount := s.handshakes.closeOldest(minWaitTime, maxCount)
	return closedCount + s.heads.closeOldest(minWaitTime, maxCount-closedCount)
}

func (l *unfinishedList) countEntries() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries.CountWaiters()
}
