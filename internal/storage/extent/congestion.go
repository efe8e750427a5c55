package extent

import "time"

const (
	// minForwardedBytes is the size from which a batch costs the gateway's link more in bytes than in packets.
	minForwardedBytes = 32 << 10
	// A batch is delayed if its fastest replica has taken minQueueingDelay longer than the base latency.
	minQueueingDelay = 4 * time.Millisecond
	// The base latency follows a lasting rise within about baseSampleCount batches.
	baseSampleCount = 1 << 14
	// A trial starts after trialDelayedCount delayed batches. One without a delay cancels two of them.
	trialDelayedCount = 12
	// trialForwardLimit lets a trial outlast one unfavourable sample, and maxForwardLimit lets forwarding outlast a second of them.
	trialForwardLimit = 2
	maxForwardLimit   = 256
	// trialInterval follows a trial that has found the queue at the storage servers. As long a time without a delay ends forwarding.
	trialInterval = time.Second
)

// congestionDetector decides which batches are forwarded: sent once, to a replica that sends them to the others. That halves
// what crosses the gateway's link, and costs a serial round trip and work of a storage server. So it pays only while that link has the queue.
//
// Direct appends show a queue, but not whose it is. A forwarded one measures both the gateway's round trip and one between
// storage servers. Each that finds the first one longer permits one more in flight, and any other one less. So the number
// doubles in each round trip on a congested gateway, and overloaded storage servers get only trials. See journal/forwarded-appends.md.
//
// Its zero value is ready to use. appender.mutex guards it.
type congestionDetector struct {
	baseLatency time.Duration
	// delayedCount is between 0 and trialDelayedCount. delayedAt is when a delayed batch last ended.
	delayedCount int
	delayedAt    time.Duration
	// forwardLimit limits forwardedCount, the number of forwarded batches in flight.
	forwardLimit, forwardedCount int
	nextTrialAt                  time.Duration
}

// forwardingSample describes a forwarded batch that every replica has synced.
type forwardingSample struct {
	// gatewayRoundTrip is the time outside the forwarder, and storageRoundTrip the difference between its slowest and its fastest result.
	gatewayRoundTrip, storageRoundTrip time.Duration
	// latency is what the fastest replica would have taken in a direct append.
	latency           time.Duration
	includesHandshake bool
}

func (d *congestionDetector) mayForward() bool { return d.forwardedCount < d.forwardLimit }

// recordDirectBatch takes the latency of the fastest replica.
func (d *congestionDetector) recordDirectBatch(latency, now time.Duration) {
	if d.recordLatency(latency, now); d.forwardLimit == 0 && d.delayedCount == trialDelayedCount && now >= d.nextTrialAt {
		d.forwardLimit = trialForwardLimit
	}
}

func (d *congestionDetector) recordForwardedBatch(sample forwardingSample, now time.Duration) {
	switch isDelayed := d.recordLatency(sample.latency, now); {
	case !isDelayed:
		d.forwardLimit = max(0, d.forwardLimit-1)
	case 2*sample.gatewayRoundTrip >= 3*sample.storageRoundTrip:
		d.forwardLimit = min(d.forwardLimit+1, maxForwardLimit)
	case !sample.includesHandshake:
		d.recordStorageDelay(now)
	}
}

// recordStorageDelay follows a forwarded batch that has waited mostly behind its forwarder, or has failed there.
func (d *congestionDetector) recordStorageDelay(now time.Duration) {
	if d.forwardLimit = max(0, d.forwardLimit-1); d.forwardLimit == 0 {
		d.nextTrialAt = now + trialInterval
	}
}

func (d *congestionDetector) recordLatency(latency, now time.Duration) (isDelayed bool) {
	if d.baseLatency == 0 {
		d.baseLatency = latency
	}
	d.baseLatency = min(latency, d.baseLatency+(latency-d.baseLatency)/baseSampleCount)
	if latency >= d.baseLatency+minQueueingDelay {
		d.delayedCount, d.delayedAt = min(d.delayedCount+1, trialDelayedCount), now
		return true
	}
	if d.delayedCount = max(0, d.delayedCount-2); now-d.delayedAt >= trialInterval {
		d.forwardLimit = 0
	}
	return false
}
