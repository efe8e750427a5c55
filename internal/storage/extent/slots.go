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
	// saturatedLatency is the duration of a large transfer that starts the use of slots. The gates of a few gateways keep it
	// lower, and so does a server that has latency and spare bandwidth. congestedLatency, with the wait for the slot, continues it.
	saturatedLatency = 2 * time.Second
	congestedLatency = time.Second
	// unimpededLatency is below that of a transfer at a saturated server, whose gate lets each take TargetLatency. A faster
	// one shows that the waiters for slots are limited by something else, such as their own links.
	unimpededLatency = flow.TargetLatency / 2
	// slotUseDuration is how long a transfer's evidence of congestion, or of its absence, is valid.
	slotUseDuration = 3 * time.Second
)

// errSuperseded ends a transfer that another call has made needless while it waited for its slot.
var errSuperseded = errors.New("another call has completed the transfer")

// slotClient makes the large transfers of one direction wait for a slot of their storage server, while
// this client's own transfers are very slow. Otherwise it adds no round trip, and waits behind no other client.
type slotClient struct {
	endpoint rpc.Endpoint
	isRead   bool
	// id is 0 until the first slot.
	id atomic.Uint64
	// congestedUntil is a value of Runtime.Now. Until then the client uses slots.
	congestedUntil atomic.Int64
}

// isRequired reports whether a transfer of recordCount records with server must start with acquireSlot.
func (c *slotClient) isRequired(server *peer, recordCount int64, now time.Duration) bool {
	return isLargeTransfer(recordCount) && int64(now) < c.congestedUntil.Load() && int64(now) >= c.getExemption(server).Load()
}

// getExemption returns the value of Runtime.Now until which transfers with server need no slot.
func (c *slotClient) getExemption(server *peer) *atomic.Int64 {
	if c.isRead {
		return &server.readExemptUntil
	}
	return &server.appendExemptUntil
}

func isLargeTransfer(recordCount int64) bool { return recordCount > record.GetCount(smallBodyBytes)+1 }

// recordSuccess notes a transfer of recordCount records that took latency, of which it waited slotWait for its slot, and whether server has reported waiters.
func (c *slotClient) recordSuccess(server *peer, recordCount int64, latency, slotWait time.Duration, hasWaiters bool, now time.Duration) {
	switch duration := latency - slotWait; {
	case !isLargeTransfer(recordCount):
	case duration < unimpededLatency:
		c.getExemption(server).Store(int64(now + slotUseDuration))
	case isSaturated(server, duration), slotWait > 0 && (hasWaiters || latency >= congestedLatency):
		c.recordCongestion(server, now)
	}
}

// isSaturated reports whether a large transfer that has taken duration shows a lack of bandwidth. The time in which server was paused or cut off does not.
func isSaturated(server *peer, duration time.Duration) bool {
	return duration >= saturatedLatency && server.health.HasBeenReachable(saturatedLatency)
}

// newProgressReporter returns the rpc.Call.OnProgress of a large transfer with server that starts now. permit may be nil.
// Once the transfer is very slow, it tells the gates of this client and of server that their waiters are in no stall.
func (c *slotClient) newProgressReporter(server *peer, permit *flow.Permit) func() {
	var nextReportAt atomic.Int64
	nextReportAt.Store(int64(c.endpoint.Runtime.Now() + saturatedLatency))
	return func() {
		now := c.endpoint.Runtime.Now()
		if int64(now) < nextReportAt.Load() {
			return
		}
		nextReportAt.Store(int64(now + congestedLatency))
		if c.recordCongestion(server, now); permit != nil {
			permit.Destination.FindGate().ReportProgress()
		}
		c.releaseSlot(server, 0, nil) // The server counts the release of an unknown slot as progress.
	}
}

// releaseSlot tells server that the transfer in the slot with slotID has ended with err.
func (c *slotClient) releaseSlot(server *peer, slotID uint64, err error) {
	storagerpc.ReleaseSlot.Send(c.endpoint, server.destination, callTimeout, &storagerpc.SlotRelease{ID: slotID, IsCompleted: err == nil, IsRead: c.isRead}, func(*rpc.Empty, error) {})
}

func (c *slotClient) recordCongestion(server *peer, now time.Duration) {
	c.getExemption(server).Store(0)
	c.congestedUntil.Store(int64(now + slotUseDuration))
}

// slotWaiter is a transfer that waits for a slot. Its functions must not block.
type slotWaiter struct {
	recordCount int64
	// permit is the transfer's step in the gateway's gate, or nil. isFirst lets the server refuse the transfer.
	permit  *flow.Permit
	isFirst bool
	// timeout limits the time without a reply.
	timeout time.Duration
	// keepWaiting is called about once a second while the server completes other transfers. If it returns false, done gets errSuperseded.
	// It is also called with isInTransit while the request advances on a slow link, and that result is ignored.
	keepWaiting func(isInTransit bool) bool
	// done is called once. Unless it gets an error, it must call release, at any time, with the result of the transfer.
	done func(release func(error), err error)
}

// acquireSlot calls waiter.done once server has granted a slot, or with an error.
func (c *slotClient) acquireSlot(server *peer, waiter slotWaiter) {
	slotID := c.endpoint.Runtime.Random()
	c.id.CompareAndSwap(0, slotID)
	request := &storagerpc.SlotRequest{
		ID: slotID, ClientID: c.id.Load(), IsRead: c.isRead, RecordCount: waiter.recordCount,
	}
	if permit := waiter.permit; permit != nil {
		request.IsFirst, request.IsPart, request.AccessKey, request.Bucket = waiter.isFirst, permit.IsPart, permit.Tenant.AccessKey, permit.Tenant.Bucket
	}
	release := func(err error) { c.releaseSlot(server, slotID, err) }
	// The request may queue behind chunks on a slow link.
	method := storagerpc.AcquireSlot.WithProgress(func() { waiter.keepWaiting(true) })
	var handleReply func(*rpc.Empty, error)
	handleReply = func(_ *rpc.Empty, err error) {
		if errors.Is(err, storagerpc.ErrSlotQueued) || errors.Is(err, storagerpc.ErrSlotRefused) {
			c.recordCongestion(server, c.endpoint.Runtime.Now()) // A repeat during a long wait needs a slot too.
		}
		switch {
		case !errors.Is(err, storagerpc.ErrSlotQueued):
			waiter.done(release, err)
		case waiter.keepWaiting(false):
			if waiter.permit != nil {
				waiter.permit.Destination.FindGate().ReportProgress()
			}
			method.Send(c.endpoint, server.destination, waiter.timeout, request, handleReply)
		default:
			release(errSuperseded)
			waiter.done(nil, errSuperseded)
		}
	}
	method.Send(c.endpoint, server.destination, waiter.timeout, request, handleReply)
}
