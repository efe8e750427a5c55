package extent

import (
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// saturatedLatency is the duration of a large transfer that starts the use of permits. The gates of a few gateways keep it
	// lower, and so does a server that has latency and spare bandwidth. congestedLatency, with the wait for the permit, continues it.
	saturatedLatency = 2 * time.Second
	congestedLatency = time.Second
	// unimpededLatency is below that of a transfer at a saturated server, whose gate lets each take TargetLatency. A faster
	// one shows that the waiters for permits are limited by something else, such as their own links.
	unimpededLatency = flow.TargetLatency / 2
	// permitUseDuration is how long a transfer's evidence of congestion, or of its absence, is valid.
	permitUseDuration = 3 * time.Second
)

// permitClient makes the large transfers of one direction wait for a permit of their storage server, while
// this client's own transfers are very slow. Otherwise it adds no round trip, and waits behind no other client.
type permitClient struct {
	endpoint rpc.Endpoint
	isRead   bool
	// id is 0 until the first permit.
	id atomic.Uint64
	// congestedUntil is a value of Runtime.Now. Until then the client uses permits.
	congestedUntil atomic.Int64
}

// isRequired reports whether a large transfer with server must start with acquirePermit.
func (c *permitClient) isRequired(server *peer, now time.Duration) bool {
	return int64(now) < c.congestedUntil.Load() && int64(now) >= c.getExemption(server).Load()
}

// getExemption returns the value of Runtime.Now until which transfers with server need no permit.
func (c *permitClient) getExemption(server *peer) *atomic.Int64 {
	if c.isRead {
		return &server.readExemptUntil
	}
	return &server.appendExemptUntil
}

func isLargeTransfer(recordCount int64) bool { return recordCount > record.GetCount(smallBodyBytes)+1 }

// recordSuccess notes a transfer of recordCount records that took latency, of which it waited permitWait for its permit,
// and whether server has reported waiters.
func (c *permitClient) recordSuccess(server *peer, recordCount int64, latency, permitWait time.Duration, hasWaiters bool, now time.Duration) {
	switch duration := latency - permitWait; {
	case !isLargeTransfer(recordCount):
	case duration < unimpededLatency:
		c.getExemption(server).Store(int64(now + permitUseDuration))
	case isSaturated(server, duration), permitWait > 0 && (hasWaiters || latency >= congestedLatency):
		c.recordCongestion(server, now)
	case hasWaiters && duration >= congestedLatency: // Transfers without permits would starve those waiters until they are refused.
		c.recordCongestion(server, now)
	}
}

// isSaturated reports whether a large transfer that has taken duration shows a lack of bandwidth. The time in which server was paused or cut off does not.
func isSaturated(server *peer, duration time.Duration) bool {
	return duration >= saturatedLatency && server.health.HasBeenReachable(saturatedLatency)
}

// newProgressReporter returns the rpc.Call.OnProgress of a large transfer with server that starts now.
// Once the transfer is very slow, it tells the gates of this client and of server that their waiters are in no stall.
func (c *permitClient) newProgressReporter(server *peer, gatePermit *flow.Permit) func() {
	var nextReportAt atomic.Int64
	nextReportAt.Store(int64(c.endpoint.Runtime.Now() + saturatedLatency))
	return func() {
		now := c.endpoint.Runtime.Now()
		if int64(now) < nextReportAt.Load() {
			return
		}
		nextReportAt.Store(int64(now + congestedLatency))
		c.recordCongestion(server, now)
		gatePermit.Destination.FindGate().ReportProgress()
		c.releasePermit(server, 0, nil) // The server counts the release of an unknown permit as progress.
	}
}

// releasePermit tells server that the transfer in the permit with permitID has ended with err.
func (c *permitClient) releasePermit(server *peer, permitID uint64, err error) {
	release := &storagerpc.PermitRelease{ID: permitID, IsCompleted: err == nil, IsRead: c.isRead}
	storagerpc.ReleasePermit.Send(c.endpoint, server.destination, callTimeout, release, func(*rpc.Empty, error) {})
}

func (c *permitClient) recordCongestion(server *peer, now time.Duration) {
	c.getExemption(server).Store(0)
	c.congestedUntil.Store(int64(now + permitUseDuration))
}

// drawPermitID returns a random ID that is not 0.
func (c *permitClient) drawPermitID() uint64 { return c.endpoint.Runtime.Random() | 1 }

// permitWaiter is a call that waits for a transfer permit. Its functions must not block.
type permitWaiter struct {
	id          uint64
	recordCount int64
	// gatePermit and mayBeRefused are those of the transfer.
	gatePermit   *flow.Permit
	mayBeRefused bool
	// timeout limits the time without a reply.
	timeout time.Duration
	// keepWaiting is called with isQueueReport about once a second while the server completes other transfers. If it returns
	// false, done gets errSuperseded. It is also called while the request advances on a slow link, and that result is ignored.
	keepWaiting func(isQueueReport bool) bool
	// done is called once. It must lead to a call of releasePermit.
	done func(err error)
}

// acquirePermit calls waiter.done once server has granted a permit, or with an error.
func (c *permitClient) acquirePermit(server *peer, waiter permitWaiter) {
	c.id.CompareAndSwap(0, waiter.id)
	request := &storagerpc.PermitRequest{ID: waiter.id, ClientID: c.id.Load(), IsRead: c.isRead, RecordCount: waiter.recordCount}
	if step := waiter.gatePermit; step != nil {
		request.IsFirst, request.IsPart, request.AccessKey, request.Bucket = waiter.mayBeRefused, step.IsPart, step.Tenant.AccessKey, step.Tenant.Bucket
	}
	// The request may queue behind chunks on a slow link.
	method := storagerpc.AcquirePermit.WithProgress(func() { waiter.keepWaiting(false) })
	var handleReply func(*rpc.Empty, error)
	handleReply = func(_ *rpc.Empty, err error) {
		if errors.Is(err, storagerpc.ErrPermitQueued) || errors.Is(err, storagerpc.ErrPermitRefused) {
			c.recordCongestion(server, c.endpoint.Runtime.Now()) // A repeat during a long wait needs a permit too.
		}
		switch {
		case !errors.Is(err, storagerpc.ErrPermitQueued):
			waiter.done(err)
		case waiter.keepWaiting(true):
			if waiter.gatePermit != nil {
				waiter.gatePermit.Destination.FindGate().ReportProgress()
			}
			method.Send(c.endpoint, server.destination, waiter.timeout, request, handleReply)
		default:
			waiter.done(errSuperseded)
		}
	}
	method.Send(c.endpoint, server.destination, waiter.timeout, request, handleReply)
}
