package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"tenure/internal/gateway"
	"tenure/internal/gateway/s3"
	"tenure/internal/node/admin"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/sched"
)

// A traffic window covers the last 8 to 10 seconds.
const (
	trafficSampleInterval = 2 * time.Second
	trafficSampleCount    = 5
)

// maxReportedRefusals is the limit of an array in a NodeReport.
const maxReportedRefusals = 1024

// trafficRecorder keeps recent snapshots of a gateway's counters, so that a status request gets rates at once.
type trafficRecorder struct {
	server  *s3.Server
	store   *gateway.Gateway
	mutex   sync.Mutex
	samples []trafficSample
}

type trafficSample struct {
	s3.Statistics
	time time.Time
}

func startTrafficRecorder(ctx context.Context, runtime sched.Runtime, server *s3.Server, store *gateway.Gateway) *trafficRecorder {
	recorder := &trafficRecorder{server: server, store: store, samples: []trafficSample{{time: time.Now()}}}
	sched.RunPeriodically(ctx, runtime, trafficSampleInterval, func() {
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		recorder.samples = append(recorder.samples[max(0, len(recorder.samples)+1-trafficSampleCount):], trafficSample{server.GetStatistics(), time.Now()})
	})
	return recorder
}

func (r *trafficRecorder) getWindow() admin.TrafficWindow {
	r.mutex.Lock()
	oldest := r.samples[0]
	r.mutex.Unlock()
	current := r.server.GetStatistics()
	window := admin.TrafficWindow{DurationSeconds: time.Since(oldest.time).Seconds()}
	for _, bound := range current.LatencyBounds {
		window.LatencyBounds = append(window.LatencyBounds, bound.Seconds())
	}
	for _, operation := range current.Operations {
		var earlier s3.OperationStatistics
		if index := slices.IndexFunc(oldest.Operations, func(other s3.OperationStatistics) bool { return other.Name == operation.Name }); index >= 0 {
			earlier = oldest.Operations[index]
		}
		counts := admin.OperationCounts{Name: operation.Name, LatencyCounts: operation.LatencyCounts}
		for status, count := range operation.StatusCounts {
			counts.RequestCount += count - earlier.StatusCounts[status]
			if status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
				counts.ServerErrorCount += count - earlier.StatusCounts[status]
			}
		}
		for bucket, count := range earlier.LatencyCounts {
			counts.LatencyCounts[bucket] -= count
		}
		window.Operations = append(window.Operations, counts)
	}
	refusals := r.store.GetStatistics().RecentRefusals
	for _, refusal := range refusals[:min(len(refusals), maxReportedRefusals)] {
		window.Refusals = append(window.Refusals, admin.RefusalRate{
			Role: string(refusal.Role), Owner: refusal.Owner, AccessKey: refusal.AccessKey, Bucket: refusal.Bucket, PerSecond: refusal.PerSecond,
		})
	}
	return window
}

func collectRefusalMetrics(sample *telemetry.Sample, statistics gateway.Statistics) {
	for role, count := range statistics.RefusalCounts {
		sample.AddCounter("gateway_refusals_total", "Requests that the flow control refused, by the role that was the limit. The role metadata includes the backend.", float64(count), "bottleneck", string(role))
	}
	if !sample.IsAuthenticated {
		return
	}
	rates := map[[2]string]float64{{}: 0}
	for _, refusal := range statistics.RecentRefusals {
		rates[[2]string{refusal.AccessKey, refusal.Bucket}] += refusal.PerSecond
	}
	for tenant, rate := range rates {
		sample.AddGauge("gateway_tenant_refusals_per_second", "Refusals of the last 10 s, by access key and bucket. It needs the monitoring password.", rate, "access_key", tenant[0], "bucket", tenant[1])
	}
}
