package client

import (
	"sync/atomic"
	"time"
)

// failureLatency is the estimate for a replica that has just failed a read.
const failureLatency = time.Second

// latencyEstimate ranks one server for the reads on one lane. It affects only
// speed, so concurrent updates may overwrite each other.
type latencyEstimate struct {
	latency atomic.Int64
	// requestTime is the Runtime.Now of the last read that was sent to the server.
	requestTime atomic.Int64
}

func (e *latencyEstimate) getLatency() time.Duration { return time.Duration(e.latency.Load()) }

func (e *latencyEstimate) recordReply(latency time.Duration, err error) {
	if err != nil {
		e.latency.Store(int64(failureLatency))
	} else {
		e.latency.Store(int64(e.getLatency()+latency) / 2)
	}
}

// recordOverdueReply ranks a paused server last long before its calls time out.
func (e *latencyEstimate) recordOverdueReply(hedgeDelay time.Duration) {
	e.latency.Store(int64(min(failureLatency, 2*max(e.getLatency(), hedgeDelay))))
}

func (e *latencyEstimate) isStale(now, maxAge time.Duration) bool {
	return now-time.Duration(e.requestTime.Load()) >= maxAge
}
