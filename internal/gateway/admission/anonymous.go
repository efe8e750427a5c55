package admission

import (
	"sync"
	"time"
)

// maxAnonymousWait is how long an unknown sender may take to send its request while memory is short.
const maxAnonymousWait = time.Second

// AnonymousRequests holds the requests of one share whose senders are unknown, and have not sent all of them. Any goroutine may use it.
type AnonymousRequests struct {
	mutex   sync.Mutex
	waiters WaitList[func()]
}

// BeginWait lists a request until EndWait. abort must make it fail, and must not block.
func (a *AnonymousRequests) BeginWait(abort func()) *Waiter[func()] {
	waiter := &Waiter[func()]{Value: abort}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waiters.AddWaiter(waiter)
	return waiter
}

// EndWait accepts nil, and a waiter whose wait has ended.
func (a *AnonymousRequests) EndWait(waiter *Waiter[func()]) {
	if waiter != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.waiters.RemoveWaiter(waiter)
	}
}

// AbortOverdue ends the requests that have waited for maxAnonymousWait, unless budget has spare memory. It reports whether there was one.
func (a *AnonymousRequests) AbortOverdue(budget *Budget) (hasAborted bool) {
	if budget.HasSpareMemory() {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for ; ; hasAborted = true {
		overdue := a.waiters.TakeOldest(maxAnonymousWait, nil)
		if overdue == nil {
			return hasAborted
		}
		overdue.Value()
	}
}
