package eventloop

import (
	"cmp"
	"time"
)

// ClientClass selects the queue in which a client waits for a busy loop. A loop with time to spare serves all classes at once.
type ClientClass uint8

const (
	// ClassRegular clients go before the classes after ClassBelowShare.
	ClassRegular ClientClass = iota
	// ClassBelowShare is for a client whose latest request was below its sender's share of a busy process.
	// These go first, so no burst or flood of others delays them.
	ClassBelowShare
	// ClassBulk is for a request with long steps, such as a listing or a large body. These get one step in each turn, and the time that is left.
	ClassBulk
	// ClassRefused is for a client whose latest request was refused. These get a share of the time, so their
	// backlog waits in the kernel's buffers, where it costs nothing and delays nobody else.
	ClassRefused
	// classNew is for a connection that opens while refused clients wait. Most are theirs, so the two classes alternate within that share.
	classNew
	classCount
)

const (
	// A refusal costs over a third of a request, so answering three times the capacity at once would leave no time for anything else.
	// Within these limits, the refused clients' share of a busy loop is their longest wait divided by refusedWaitScale. A connection waits with one
	// request, so that wait settles at the square root of refusedWaitScale times the time to refuse each once. See journal/gateway-overload.md.
	minRefusedShare, maxRefusedShare = 0.1, 0.5
	refusedWaitScale                 = 100 * time.Second
	// maxRefusedCredit bounds the time that refused clients can save up.
	maxRefusedCredit = 5 * maxClientInputTime
)

// SetClass applies until it is called again. Only the client's task may call it.
func (c *Connection) SetClass(class ClientClass) { c.class = class }

// queueInput makes the loop continue the client after those of its class whose input arrived earlier.
func (c *Connection) queueInput(now time.Duration) {
	if c.isSuspended || c.list == &c.loop.resumedClients {
		return
	}
	class := c.class
	if class >= ClassRefused && c.task != nil { // Such as a TLS handshake.
		class = ClassBulk
	}
	if list := &c.loop.clientInput[class]; c.list != list {
		c.moveToList(list, now)
	}
}

func (l *Loop) hasClientInput() bool { return l.clientInput != [classCount]clientList{} }

func (l *Loop) runClientInput() {
	if !l.hasClientInput() {
		return
	}
	regular, bulk, refused := &l.clientInput[ClassRegular], &l.clientInput[ClassBulk], &l.clientInput[ClassRefused]
	now := l.pool.Now()
	endTime := now + maxClientInputTime
	belowShare := &l.clientInput[ClassBelowShare]
	for belowShare.first != nil && now < endTime {
		now = l.runClient(belowShare.first, now)
	}
	for isFirst := true; regular.first != nil && (isFirst || now < endTime); isFirst = false {
		now = l.runClient(regular.first, now)
	}
	for isFirst := true; bulk.first != nil && (isFirst || now < endTime); isFirst = false {
		now = l.runClient(bulk.first, now)
	}
	opened := &l.clientInput[classNew]
	if refused.first == nil && opened.first == nil || belowShare.first != nil {
		return
	}
	share := selectRefusedShare(max(refused.getLongestWait(now), opened.getLongestWait(now)))
	l.refusedCredit, l.creditedAt = min(l.refusedCredit+time.Duration(share*float64(now-l.creditedAt)), maxRefusedCredit), now
	// The newest input is the only one that can still be answered in time.
	for (opened.last != nil || refused.last != nil) && now < endTime-maxClientInputTime/2 {
		now = l.runClient(cmp.Or(opened.last, refused.last), now)
	}
	for ; (opened.first != nil || refused.first != nil) && l.refusedCredit > 0; opened, refused = refused, opened {
		start := now
		now = l.runClient(cmp.Or(opened.first, refused.first), now)
		l.refusedCredit -= now - start
	}
}

func selectRefusedShare(longestWait time.Duration) float64 {
	return min(max(float64(longestWait)/float64(refusedWaitScale), minRefusedShare), maxRefusedShare)
}

func (l *clientList) getLongestWait(now time.Duration) time.Duration {
	if l.first == nil {
		return 0
	}
	return now - l.first.listedTime
}

// runClient continues a client whose input is queued, and returns the time afterwards.
func (l *Loop) runClient(client *Connection, now time.Duration) time.Duration {
	delay := int64(now - client.listedTime)
	client.inputDelay.Add(delay)
	// The clients behind it advance as fast as it did.
	client.backlogDelay.Store(delay * int64(client.list.count) / int64(client.listedCount))
	l.runClientTask(client)
	return l.pool.Now()
}
