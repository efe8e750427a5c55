package http1

import (
	"container/list"
	"sync"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/platform/eventloop"
)

const (
	// UnfinishedBytes is the memory that a connection holds while it waits for the rest of its TLS handshake or of a head.
	UnfinishedBytes = admission.RequestBytes + ReadBufferBytes
	// maxSkippedCount limits the entries with unread input that one search of an unfinishedList passes over.
	maxSkippedCount = 16
	// maxHandshakeGrace is how long a handshake keeps its memory while another waits for it. The other's wait is subtracted, down to minSilentTime.
	maxHandshakeGrace = 1500 * time.Millisecond
	// handshakePollInterval is the time between two attempts of the first handshake that waits for memory.
	handshakePollInterval = 5 * time.Millisecond
)

// unfinishedList holds the connections that wait for the rest of a TLS handshake, or those that wait for the rest of a head, the oldest first.
// Their senders are unknown, so no share can separate them. Instead, the one that has waited longest yields its memory or its connection to a new one.
type unfinishedList struct {
	mutex   sync.Mutex
	entries list.List
}

// unfinishedEntry is one connection's wait. The list's mutex guards it once it is listed.
type unfinishedEntry struct {
	socket    *eventloop.Connection
	memory    admission.Reservation
	startedAt time.Time
	// element is nil after an eviction.
	element *list.Element
}

func (c *Connection) newUnfinishedEntry(kind admission.Kind) *unfinishedEntry {
	entry := &unfinishedEntry{socket: c.socket, memory: c.server.memory.NewReservation()}
	_ = entry.memory.IdentifySender("", kind, kind) // An empty reservation exceeds no share.
	return entry
}

// addEntry reports whether added got its memory: from the budget, or else from an entry that has waited for minWaitTime.
// The transfers of added fail with a timeout after timeout, or once it loses its memory in the same way.
func (l *unfinishedList) addEntry(added *unfinishedEntry, minWaitTime, timeout time.Duration) bool {
	isReserved := added.memory.ReserveMemory(UnfinishedBytes, 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if added.startedAt = time.Now(); !isReserved {
		evicted := l.evictOldestLocked(minWaitTime)
		if evicted == nil {
			return false
		}
		added.memory, evicted.memory = evicted.memory, added.memory
		_ = evicted.socket.SetDeadline(added.startedAt)
	}
	_ = added.socket.SetDeadline(added.startedAt.Add(timeout))
	added.element = l.entries.PushBack(added)
	return true
}

// removeEntry ends the wait of an entry that addEntry has accepted.
func (l *unfinishedList) removeEntry(removed *unfinishedEntry) (wasEvicted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wasEvicted = removed.element == nil; !wasEvicted {
		l.entries.Remove(removed.element)
	}
	removed.memory.Release()
	return wasEvicted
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
	for element, skippedCount := l.entries.Front(), 0; element != nil && skippedCount < maxSkippedCount; element, skippedCount = element.Next(), skippedCount+1 {
		entry := element.Value.(*unfinishedEntry)
		if time.Since(entry.startedAt) < minWaitTime {
			break
		}
		if !entry.socket.HasUnreadInput() {
			l.entries.Remove(element)
			entry.element = nil
			return entry
		}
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
	for !s.handshakes.addEntry(entry, max(minSilentTime, maxHandshakeGrace-time.Since(arrivedAt)), s.options.HeaderTimeout) {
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
	return l.entries.Len()
}
