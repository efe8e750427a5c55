package collector

import (
	"math"
	"sync"
	"time"

	"tenure/internal/platform/flow"
)

const (
	// Beyond yieldLatency, each yieldLatencyStep of their own latency halves the concurrency of copies.
	// So they are at their floor when clients queue for flow.TargetLatency at any server.
	yieldLatency     = flow.TargetLatency / 2
	yieldLatencyStep = yieldLatency / 5
	// latencySmoothing is the number of copies over which their latency is averaged.
	latencySmoothing = 32
)

// copyLatency makes refreshes and relocations yield to clients. They pass through the same servers, so they see the same queues.
type copyLatency struct {
	mutex sync.Mutex
	// mean is a moving average for each bytesPerSlot of an object.
	mean time.Duration
}

func (l *copyLatency) recordCopy(byteCount int64, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mean += (duration/time.Duration(1+byteCount/bytesPerSlot) - l.mean) / latencySmoothing
}

// getTaskWeight returns the least number of a pipeline's slots that a copy takes now.
func (l *copyLatency) getTaskWeight() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(math.Exp2(min(max(float64(l.mean-yieldLatency)/float64(yieldLatencyStep), 0), math.Log2(maxTaskWeight))))
}
