package metadata

import (
	"sync"
	"time"
)

const (
	// maxParkingTime is short, because a parked call keeps its permit at the gateway, and one that is answered does not.
	maxParkingTime = 100 * time.Millisecond
	// expectedOpenTime is the time from a shard's assignment during which calls stay parked regardless. A takeover's whole
	// backlog arrives then, and a call that is refused twice waits for the answer to another one before its next resend.
	expectedOpenTime = 500 * time.Millisecond
)

// parkedCalls holds the calls that arrive while their shard is being opened or released. Answering them
// when that ends spares gateways from polling, which adds their backoff to the pause and loads the new owner.
type parkedCalls struct {
	mutex sync.Mutex
	calls []*inboundCall
	// oldestAt is when the first of calls was parked.
	oldestAt time.Duration
}

// parkDuringHandoff reports whether the call will be dispatched again after its shard's handoff. A call is parked at most once.
func (c *inboundCall) parkDuringHandoff() bool {
	if c.wasParked || c.request.Write == nil && c.request.Lookup == nil {
		return false
	}
	target := c.owner.findShardByHash(c.keyHash)
	if target == nil || !c.reserveMemory() {
		return false
	}
	parked := &target.parked
	parked.mutex.Lock()
	defer parked.mutex.Unlock()
	// Each of these conditions changes before resumeParkedCalls takes the mutex, so no call is left behind.
	if target.getState() == stateServing || c.owner.findShard(target.id) != target || c.owner.ctx.Err() != nil {
		return false
	}
	if len(parked.calls) == 0 {
		parked.oldestAt = c.owner.Endpoint.Runtime.Now()
	}
	c.wasParked, parked.calls = true, append(parked.calls, c)
	return true
}

// expireParkedCalls dispatches the shard's parked calls if they have waited for too long.
func (s *shard) expireParkedCalls() {
	if s.owner.Endpoint.Runtime.Now()-s.assignedAt >= expectedOpenTime || s.getState() != stateOpening {
		s.resumeParkedCalls(maxParkingTime)
	}
}

// resumeParkedCalls dispatches all of the shard's parked calls, if the oldest has waited for minimumAge.
func (s *shard) resumeParkedCalls(minimumAge time.Duration) {
	var calls []*inboundCall
	s.parked.mutex.Lock()
	if s.owner.Endpoint.Runtime.Now()-s.parked.oldestAt >= minimumAge {
		calls, s.parked.calls = s.parked.calls, nil
	}
	s.parked.mutex.Unlock()
	for _, call := range calls {
		call.dispatchAgain()
	}
}
