package admission

import (
	"container/list"
	"time"
)

// maxSkippedCount limits the spared entries that one call of TakeOldest passes over.
const maxSkippedCount = 16

// WaitList holds what waits for a client, the oldest first. No share can separate clients that are unknown, so the one that has
// waited longest yields its memory or its connection to a new one. The caller synchronizes a list and its entries.
type WaitList[Value any] struct{ entries list.List }

// Waiter is an entry of at most one WaitList.
type Waiter[Value any] struct {
	Value     Value
	startedAt time.Time
	// element is nil unless the entry is listed.
	element *list.Element
}

// AddWaiter starts the wait of an entry that is not listed.
func (l *WaitList[Value]) AddWaiter(added *Waiter[Value]) {
	added.startedAt, added.element = time.Now(), l.entries.PushBack(added)
}

// RemoveWaiter returns false if removed is not listed.
func (l *WaitList[Value]) RemoveWaiter(removed *Waiter[Value]) (wasListed bool) {
	if wasListed = removed.element != nil; wasListed {
		l.entries.Remove(removed.element)
		removed.element = nil
	}
	return wasListed
}

// TakeOldest removes an entry that has waited for minWaitTime, or returns nil. It passes over those that isSpared, which may be nil, accepts.
func (l *WaitList[Value]) TakeOldest(minWaitTime time.Duration, isSpared func(Value) bool) *Waiter[Value] {
	for element, skippedCount := l.entries.Front(), 0; element != nil && skippedCount < maxSkippedCount; element, skippedCount = element.Next(), skippedCount+1 {
		entry := element.Value.(*Waiter[Value])
		if time.Since(entry.startedAt) < minWaitTime {
			break
		}
		if isSpared == nil || !isSpared(entry.Value) {
			l.RemoveWaiter(entry)
			return entry
		}
	}
	return nil
}

// CountWaiters returns the length of l.
func (l *WaitList[Value]) CountWaiters() int { return l.entries.Len() }
