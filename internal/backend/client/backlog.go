package client

import (
	"sync/atomic"
	"time"

	"tenure/internal/platform/rpc"
)

// replyLifetime is how long a reply's latency ranks its server.
const replyLifetime = time.Second

// laneDelays holds the delays of the calls on one lane.
type laneDelays struct {
	// hedgeDelay is the least wait before a call asks the replicas that it has skipped, if rpc's budget allows.
	hedgeDelay time.Duration
	// maxWriteLag is how far a replica may fall behind the other two before writes skip it. It gets those keys by anti-entropy.
	maxWriteLag time.Duration
	// rankStep is the difference of latency below which a read stays with its slot's preferred replica.
	rankStep time.Duration
}

func getLaneDelays(lane rpc.Lane) laneDelays {
	switch lane {
	case rpc.LaneBackground:
		return laneDelays{hedgeDelay: 250 * time.Millisecond, maxWriteLag: time.Second, rankStep: 20 * time.Millisecond}
	case rpc.LaneData:
		return laneDelays{hedgeDelay: 8 * time.Millisecond, rankStep: 2 * time.Millisecond}
	default:
		return laneDelays{hedgeDelay: 4 * time.Millisecond, maxWriteLag: 100 * time.Millisecond}
	}
}

// getHedgeDelay returns at least 5/4 of expectedLatency, which may be sched.Forever. Otherwise a round
// trip above hedgeDelay would spend the whole budget of hedges on healthy replicas, and leave none for a stall.
func (d laneDelays) getHedgeDelay(expectedLatency time.Duration) time.Duration {
	return max(d.hedgeDelay, min(expectedLatency, maxCheckInterval)*5/4)
}

// backlog ranks one server by the calls of one lane, and costs no message. It affects only speed, so
// concurrent updates of the times may overwrite each other. Times are Runtime.Now.
type backlog struct {
	pendingCount atomic.Int64
	// pendingSince is no later than the start of the pending calls, if they are answered in order.
	pendingSince atomic.Int64
	// latency is that of the reply at replyTime. A failed call counts as replyLifetime.
	latency, replyTime atomic.Int64
}

func (b *backlog) recordStart(now time.Duration) {
	if b.pendingCount.Add(1) == 1 {
		b.pendingSince.Store(int64(now))
	}
}

func (b *backlog) recordEnd(startTime, now time.Duration, err error) {
	b.pendingSince.Store(max(b.pendingSince.Load(), int64(startTime)))
	b.pendingCount.Add(-1)
	if b.replyTime.Store(int64(now)); err != nil {
		b.latency.Store(int64(replyLifetime))
	} else {
		b.latency.Store(int64(now - startTime))
	}
}

// getLag returns how long the server has owed a reply.
func (b *backlog) getLag(now time.Duration) time.Duration {
	if b.pendingCount.Load() == 0 {
		return 0
	}
	return now - time.Duration(b.pendingSince.Load())
}

// estimateLatency is 0 for a server without recent calls, so that the next call measures it again.
func (b *backlog) estimateLatency(now time.Duration) time.Duration {
	if now-time.Duration(b.replyTime.Load()) >= replyLifetime {
		return b.getLag(now)
	}
	return max(b.getLag(now), time.Duration(b.latency.Load()))
}

func (b *backlog) hasFailed() bool { return time.Duration(b.latency.Load()) >= replyLifetime }
