package metadata

import (
	"sync/atomic"
	"time"
)

const (
	// maxBlockedTime is how long a call that waits for a backend read, or for its key's turn, may delay the reply to its batch.
	maxBlockedTime = 30 * time.Millisecond
	// While other waits keep ending, the limit is overdueWaitFactor times their median if that is more, up to maxQueuedTime.
	overdueWaitFactor = 4
	maxQueuedTime     = 8 * maxBlockedTime
	// Each wait moves the median by 1/medianStepDivisor of itself.
	medianStepDivisor = 32
)

// waitMeter tells a stalled call of a batch from one that queues as all others do. The resend of
// such a call would repeat its read, and add to the queue. Of two concurrent samples, one may be lost.
type waitMeter struct {
	// median is a time.Duration, and so is endedAt, the time of its latest sample.
	median, endedAt atomic.Int64
}

func (m *waitMeter) recordWait(startTime, now time.Duration) {
	median := max(m.median.Load(), int64(maxBlockedTime/overdueWaitFactor))
	step := median / medianStepDivisor
	if int64(now-startTime) < median {
		step = -step
	}
	m.median.Store(min(median+step, int64(maxQueuedTime/overdueWaitFactor)))
	m.endedAt.Store(int64(now))
}

// isOverdue reports whether a call that has been blocked since startTime must be deferred.
func (m *waitMeter) isOverdue(startTime, now time.Duration) bool {
	limit := maxBlockedTime
	if now-time.Duration(m.endedAt.Load()) < maxBlockedTime {
		limit = max(limit, overdueWaitFactor*time.Duration(m.median.Load()))
	}
	return now-startTime >= limit
}
