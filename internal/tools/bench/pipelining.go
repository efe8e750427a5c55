package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"time"

	"tenure/clients/publisher"
	"tenure/internal/tools/s3client"
)

const maximumPipelineDepth = 4096

func (o *Options) validatePipelining() error {
	if o.PipelineDepth > 0 && (o.Workload != WorkloadManifests || len(o.Phases) > 0 || o.IgnoresRequestIDs) {
		return fmt.Errorf("pipeline depth %d requires the manifests workload, no phases, and a store that honors request IDs", o.PipelineDepth)
	}
	return checkRange("pipeline depth", o.PipelineDepth, 0, maximumPipelineDepth)
}

// manifestPublisher increments the counter of one manifest through package publisher.
type manifestPublisher struct {
	*worker
	index uint64
	// latestBody is the latest result of an Apply. Any other content was read from the store, and is checked.
	latestBody []byte
	// unfinishedCount counts the updates that have been applied, and are not done.
	unfinishedCount int
}

// runPublisher sends updates until endTime. With Options.Rate, this is one of publisherCount that share it, and whose schedule begins at startTime.
func (w *worker) runPublisher(publisherCount int, startTime, endTime time.Time) {
	p := &manifestPublisher{worker: w, index: w.exclusiveIndex % uint64(w.options.KeyCount)}
	options := w.manifestClient.GetPublisherOptions(w.manifests.getKey(p.index), int(w.exclusiveIndex))
	options.MaxDepth = w.options.PipelineDepth
	updates, result := make(chan publisher.Update), make(chan error, 1)
	go func() { result <- publisher.Run(w.ctx, options, updates) }()
	arrivals := newArrivalProcess([]Phase{{Rate: w.options.Rate / float64(publisherCount), Duration: w.options.Duration}}, &w.options, startTime)
	for !w.stopped.Load() && time.Now().Before(endTime) && len(result) == 0 {
		var scheduledTime time.Time
		if w.options.Rate > 0 {
			var exists bool
			if scheduledTime, exists = arrivals.drawArrival(); !exists {
				break
			}
			time.Sleep(time.Until(scheduledTime))
		}
		select {
		case updates <- p.newUpdate(scheduledTime):
		case err := <-result:
			result <- err
		}
	}
	close(updates)
	if err := <-result; err != nil {
		w.recorder.recordFailure(err)
		for range p.unfinishedCount {
			w.manifests.incrementCount(w.manifests.set.UnknownCounts, p.index)
			w.recorder.recordSample(sample{operation: operationReplace, outcome: outcomeFailed, scheduledTime: time.Now(), sendTime: time.Now(), endTime: time.Now()})
		}
	}
}

// newUpdate returns an update whose latency counts from scheduledTime, or else from its first transmission. Each refusal is a sample of its own.
func (p *manifestPublisher) newUpdate(scheduledTime time.Time) publisher.Update {
	table, attempt := p.manifests, sample{operation: operationReplace, scheduledTime: scheduledTime}
	var counter uint64
	apply := func(current []byte) []byte {
		now := time.Now()
		if attempt.sendTime.IsZero() {
			p.unfinishedCount++
		} else {
			refusal := sample{operation: operationReplace, outcome: outcomeRefused, scheduledTime: attempt.sendTime, sendTime: attempt.sendTime, endTime: now}
			p.recorder.recordSample(refusal)
		}
		if attempt.sendTime = now; attempt.scheduledTime.IsZero() {
			attempt.scheduledTime = now
		}
		counter = p.parseCounter(current) + 1
		p.latestBody = table.fillBody(nil, p.index, counter, p.random.Uint64())
		attempt.byteCount = len(p.latestBody)
		return p.latestBody
	}
	return publisher.Update{Apply: apply, Done: func(etag string) {
		p.unfinishedCount--
		table.incrementCount(table.set.AcknowledgedCounts, p.index)
		if err := table.observeVersion(p.index, manifestVersion{counter: counter, etag: strings.Trim(etag, `"`)}); err != nil {
			p.recorder.recordViolation(err)
			attempt.outcome = outcomeWrong
		}
		attempt.endTime = time.Now()
		p.recorder.recordSample(attempt)
	}}
}

func (p *manifestPublisher) parseCounter(content []byte) uint64 {
	if len(content) > 0 && bytes.Equal(content, p.latestBody) {
		return getManifestCounter(content)
	}
	version, err := p.manifests.parseVersion(p.index, &s3client.Response{Status: http.StatusOK, Body: content, ETag: computeETag(content)}, &p.body)
	if err != nil {
		p.recorder.recordViolation(err)
	}
	return version.counter
}
