package eventloop

import "time"

const (
	// throttledShare is the part of a busy loop's time that throttled clients get. A refusal costs about a third of a
	// request, so without this limit three times the capacity leaves no time for anything else.
	throttledShare = 0.4
	// They get overdueShare once one has waited for overdueDelay, since a client that times out reconnects, which costs still more.
	overdueShare = 0.8
	overdueDelay = 1400 * time.Millisecond
	// maxThrottledCredit bounds the time that they can save up.
	maxThrottledCredit = 5 * maxClientInputTime
)

// throttledClients queues the input of clients whose previous request was refused, apart from that of the others.
// Their backlog then waits in the kernel's buffers, where it costs nothing and delays nobody else.
type throttledClients struct {
	input clientList
	// credit is the time that they may use ahead of the other clients. It was last raised at creditedAt.
	credit, creditedAt time.Duration
}

// SetThrottled says whether the client's latest request was refused. Only its task may call it.
func (c *Connection) SetThrottled(isThrottled bool) { c.isThrottled = isThrottled }

// runThrottledInput serves the oldest input within throttledShare. With time to spare it
// continues with the newest, which is the only input that can still be answered in time.
func (l *Loop) runThrottledInput() {
	t := &l.throttled
	if t.input.first == nil {
		return
	}
	now, share := l.pool.Now(), throttledShare
	if now-t.input.first.listedTime >= overdueDelay {
		share = overdueShare
	}
	t.credit, t.creditedAt = min(t.credit+time.Duration(share*float64(now-t.creditedAt)), maxThrottledCredit), now
	for start := now; t.input.first != nil && t.credit > 0 && now-start < maxThrottledCredit; {
		l.runClient(t.input.first, now)
		previous := now
		now = l.pool.Now()
		t.credit -= now - previous
	}
	for start := now; t.input.last != nil && l.clientInput.first == nil && now-start < maxClientInputTime/4; now = l.pool.Now() {
		l.runClient(t.input.last, now)
	}
}
