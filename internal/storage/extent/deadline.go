package extent

import (
	"time"

	"tenure/internal/platform/rpc"
)

// progressDeadline is the one deadline of a transfer, over all of its attempts. Only progress extends it. Invariant: expiry never decreases.
type progressDeadline struct {
	startedAt, timeout, expiry time.Duration
	// transitTime is the sum of what addTransitTime has added. It is at most rpc.MaxTransitTime.
	transitTime time.Duration
	// countedUntil is the time of the latest progress, so that concurrent calls count no interval twice.
	countedUntil time.Duration
}

func newProgressDeadline(now, timeout time.Duration) progressDeadline {
	return progressDeadline{startedAt: now, timeout: timeout, expiry: now + timeout, countedUntil: now}
}

func (d *progressDeadline) hasExpired(now time.Duration) bool { return now > d.expiry }

// addTransitTime stops the timeout from start to now, which a call has spent on a slow link.
// The kernel of a paused server also accepts some bytes, so that proves nothing about the time before start.
func (d *progressDeadline) addTransitTime(start, now time.Duration) {
	added := min(now-max(start, d.countedUntil), rpc.MaxTransitTime-d.transitTime)
	d.expiry, d.transitTime, d.countedUntil = d.expiry+added, d.transitTime+added, now
}

// restartTimeout follows a server's report that it completes the transfers before the attempt that started at attemptedAt. A queue
// of any length ends, but a series of attempts that each fail after their queue does not. So those after rpc.MaxTransitTime extend nothing.
func (d *progressDeadline) restartTimeout(attemptedAt, now time.Duration) {
	if attemptedAt-d.startedAt <= rpc.MaxTransitTime {
		d.expiry, d.countedUntil = now+d.timeout, now
	}
}
