package sched

import (
	"math"
	"time"
)

const (
	// maxTotalInterval limits the interval multiplied by the requests that arrive in it. A batch's fixed cost for each request
	// falls as their wait rises, so the best interval is inversely proportional to the square root of their rate.
	maxTotalInterval = 90 * time.Millisecond
	// maxBatchInterval limits the time from the start of one batch to that of the next.
	maxBatchInterval = 8 * time.Millisecond
	// timerResolution is the unit to which an event loop rounds a timeout up.
	timerResolution = time.Millisecond
	// A mean covers about meanSampleCount batches. The lowest latency follows a lasting rise within about baseSampleCount.
	meanSampleCount = 8
	baseSampleCount = 4096
)

// BatchPacer spaces batches while their receivers are busy, since a batch costs those a wake-up and a sync whatever its size.
//
// The interval is proportional to the queueing delay: the mean latency beyond twice the lowest. So idle receivers and a long round trip cause none.
// A disk's ordinary variance looks like queueing too, so the factor is the square of the number of requests that arrive during one mean latency.
// A light load and a few clients in a closed loop therefore hardly wait, and a lone client never does. See journal/batch-pacing.md.
//
// Its zero value is ready to use. It is not safe for concurrent use.
type BatchPacer struct {
	startTime                time.Duration
	meanLatency, baseLatency time.Duration
	// meanArrivalInterval is the time between two requests.
	meanArrivalInterval time.Duration
	// concurrentCount counts the requests of the last batch that ended, and those that waited for it.
	concurrentCount int
}

// RecordStart notes a batch of requestCount requests that starts at now.
func (p *BatchPacer) RecordStart(now time.Duration, requestCount int) {
	arrivalInterval := min((now-p.startTime)/time.Duration(max(requestCount, 1)), maxBatchInterval)
	p.startTime = now
	p.meanArrivalInterval += (arrivalInterval - p.meanArrivalInterval) / meanSampleCount
}

// RecordEnd notes the latency of a batch. requestCount includes the requests that wait for other batches.
func (p *BatchPacer) RecordEnd(latency time.Duration, requestCount int) {
	if p.baseLatency == 0 {
		p.baseLatency = latency
	}
	latency = min(latency, 2*p.baseLatency+maxBatchInterval) // One stall must not space many later batches.
	p.baseLatency = min(latency, p.baseLatency+(latency-p.baseLatency)/baseSampleCount)
	p.meanLatency += (latency - p.meanLatency) / meanSampleCount
	p.concurrentCount = requestCount
}

// GetDelay returns how long the next batch should still collect requests at now, or 0.
func (p *BatchPacer) GetDelay(now time.Duration) time.Duration {
	if p.concurrentCount <= 1 {
		return 0
	}
	// This count excludes the arrivals during a delay. Otherwise each delay would raise the factor of the next.
	arrivalCount := float64(p.meanLatency) / float64(max(p.meanArrivalInterval, 1))
	queueingDelay := float64(max(0, p.meanLatency-2*p.baseLatency))
	fillTime := math.Sqrt(float64(maxTotalInterval) * float64(p.meanArrivalInterval))
	interval := time.Duration(min(arrivalCount*arrivalCount*queueingDelay, fillTime, float64(maxBatchInterval)))
	return max(0, (p.startTime + interval - now).Round(timerResolution))
}
