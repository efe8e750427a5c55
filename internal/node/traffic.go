package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"tenure/internal/gateway/s3"
	"tenure/internal/node/admin"
	"tenure/internal/platform/sched"
)

// A traffic window covers the last 8 to 10 seconds.
const (
	trafficSampleInterval = 2 * time.Second
	trafficSampleCount    = 5
)

// trafficRecorder keeps recent snapshots of a gateway's counters, so that a status request gets rates at once.
type trafficRecorder struct {
	server  *s3.Server
	mutex   sync.Mutex
	samples []trafficSample
}

type trafficSample struct {
	s3.Statistics
	time time.Time
}

func startTrafficRecorder(ctx context.Context, runtime sched.Runtime, server *s3.Server) *trafficRecorder {
	recorder := &trafficRecorder{server: server, samples: []trafficSample{{time: time.Now()}}}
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
	return window
}
