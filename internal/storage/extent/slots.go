package extent

import (
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// congestedLatency is the duration of a large transfer that starts the use of slots. The gates of a few gateways keep it lower.
	congestedLatency = time.Second
	// slotUseDuration is how long slots stay in use after the last sign of congestion.
	slotUseDuration = 3 * time.Second
)

// errSuperseded ends a transfer that another call has made needless while it waited for its slot.
var errSuperseded = errors.New("another call has completed the transfer")

// slotClient makes the large transfers of one direction wait for a slot of their storage server, while
// they are slow or others wait for slots. Otherwise it adds no round trip.
type slotClient struct {
	endpoint rpc.Endpoint
	isRead   bool
	// id is 0 until the first slot.
	id atomic.Uint64
	// usedUntil is a value of Runtime.Now.
	usedUntil atomic.Int64
}

// isRequired reports whether a transfer of recordCount records must start with acquireSlot.
func (c *slotClient) isRequired(recordCount int64, now time.Duration) bool {
	return isLargeTransfer(recordCount) && int64(now) < c.usedUntil.Load()
}

func isLargeTransfer(recordCount int64) bool { return recordCount > record.GetCount(smallBodyBytes)+1 }

// recordTransfer notes a transfer of recordCount records that has taken latency so far, and whether its server has reported waiters.
func (c *slotClient) recordTransfer(recordCount int64, latency time.Duration, hasWaiters bool, now time.Duration) {
	if (hasWaiters || latency >= congestedLatency) && isLargeTransfer(recordCount) {
		c.usedUntil.Store(int64(now + slotUseDuration))
	}
}

// acquireSlot calls done once server has granted a slot, or with an error. done must not block. Unless
// it gets an error, it must call release, at any time, with the result of the transfer.
func (c *slotClient) acquireSlot(server *peer, recordCount int64, timeout time.Duration, done func(release func(error), err error)) {
	slotID := c.endpoint.Runtime.Random()
	c.id.CompareAndSwap(0, slotID)
	request := &storagerpc.SlotRequest{ID: slotID, ClientID: c.id.Load(), IsRead: c.isRead, RecordCount: recordCount}
	storagerpc.AcquireSlot.Send(c.endpoint, server.destination, timeout, request, func(_ *rpc.Empty, err error) {
		done(func(err error) {
			storagerpc.ReleaseSlot.Send(c.endpoint, server.destination, callTimeout, &storagerpc.SlotRelease{ID: request.ID, IsCompleted: err == nil}, func(*rpc.Empty, error) {})
		}, err)
	})
}
