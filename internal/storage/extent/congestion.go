package extent

import (
	"math/bits"
	"time"
)

const (
	// minForwardedBytes is the size from which a batch costs the gateway's link more in bytes than in packets.
	minForwardedBytes = 32 << 10
	// A batch is delayed if its fastest replica has taken minQueueingDelay longer than the base latency.
	minQueueingDelay = 4 * time.Millisecond
	// The base latency follows a lasting rise within about baseSampleCount batches.
	baseSampleCount = 1 << 14
	// maxDelayedCount delayed batches show a queue. One without a delay cancels two of them.
	maxDelayedCount = 12
	// A trial starts at trialScore, so that it outlasts one unfavourable sample, and has succeeded at provenScore.
	trialScore  = 2
	provenScore = 16
	maxScore    = 128
	// trialInterval follows a trial that has found the queue at the storage servers.
	trialInterval = time.Second
	// Without a queue, the share of forwarded batches falls to 0 within fadeDuration. So at a rate that needs forwarding, the next queue grows slowly.
	fadeDuration = 2 * time.Second
)

// congestionDetector decides which batches are forwarded: sent once, to a replica that sends them to the others. That halves
// what crosses the gateway's link, and costs a serial round trip and work of a storage server. So it pays only while that link has the queue.
//
// Direct appends show a queue, but not whose it is. A forwarded one measures both the gateway's round trip and one between
// storage servers. Each that finds the first one longer doubles the number that may be in flight, and any other halves it. So a
// congested gateway forwards all after two round trips, and overloaded storage servers get only trials. See journal/forwarded-appends.md.
//
// Its zero value is ready to use. appender.mutex guards it.
type congestionDetector struct {
	baseLatency time.Duration
	// delayedCount is between 0 and maxDelayedCount. queuedAt is when a batch last ended with it at the maximum.
	delayedCount int
	queuedAt     time.Duration
	// forwardedCount is the number of forwarded batches in flight. A positive score limits it to 2^(score-1).
	score, forwardedCount int
	nextTrialAt           time.Duration
}

// forwardingSample describes a forwarded batch that every replica has synced.
type forwardingSample struct {
	// gatewayRoundTrip is the time outside the forwarder, and storageRoundTrip the difference between its slowest and its fastest result.
	gatewayRoundTrip, storageRoundTrip time.Duration
	// latency is what the fastest replica would have taken in a direct append.
	latency           time.Duration
	includesHandshake bool
}

func (d *congestionDetector) mayForward(drawRandom func() uint64, now time.Duration) bool {
	return bits.Len(uint(d.forwardedCount)) < d.score && time.Duration(drawRandom()%uint64(fadeDuration)) >= now-d.queuedAt
}

// recordDirectBatch takes the latency of the fastest replica.
func (d *congestionDetector) recordDirectBatch(latency, now time.Duration) {
	if d.recordLatency(latency, now); d.score == 0 && d.delayedCount == maxDelayedCount && now >= d.nextTrialAt {
		d.score = trialScore
	}
}

func (d *congestionDetector) recordForwardedBatch(sample forwardingSample, now time.Duration) {
	switch isDelayed := d.recordLatency(sample.latency, now); {
	case !isDelayed && d.score < provenScore:
		d.score = max(0, d.score-1)
	case !isDelayed:
	case 2*sample.gatewayRoundTrip >= 3*sample.storageRoundTrip:
		d.score = min(d.score+1, maxScore)
	case !sample.includesHandshake:
		d.recordStorageDelay(now)
	}
}

// recordStorageDelay follows a forwarded batch that has waited mostly behind its forwarder, or has failed there.
func (d *congestionDetector) recordStorageDelay(now time.Duration) {
	if d.score = max(0, d.score-1); d.score == 0 {
		d.nextTrialAt = now + trialInterval
	}
}

func (d *congestionDetector) recordLatency(latency, now time.Duration) (isDelayed bool) {
	if d.baseLatency == 0 {
		d.baseLatency = latency
	}
	d.baseLatency = min(latency, d.baseLatency+(latency-d.baseLatency)/baseSampleCount)
	if now-d.queuedAt >= fadeDuration { // The next queue may be another's.
		d.score = 0
	}
	if latency < d.baseLatency+minQueueingDelay {
		d.delayedCount = max(0, d.delayedCount-2)
		return false
	}
	if d.delayedCount = min(d.delayedCount+1, maxDelayedCount); d.delayedCount == maxDelayedCount {
		d.queuedAt = now
	}
	return true
}
