package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	"tenure/internal/gateway/s3"
	"tenure/internal/gateway/traffic"
	"tenure/internal/node/admin"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/sched"
)

const (
	// A traffic window covers the last 8 to 10 seconds.
	trafficSampleInterval = 2 * time.Second
	trafficSampleCount    = 5
	// Its counts of lookups cover the last hour, since a cache is read in bursts.
	lookupSampleInterval = time.Minute
	lookupSampleCount    = 60
	stallSampleInterval  = 250 * time.Millisecond
	stallSampleCount     = int(trafficSampleCount * trafficSampleInterval / stallSampleInterval)
	// maxReportedRefusals is the limit of an array in a NodeReport.
	maxReportedRefusals = 1024
)

// sampleRing keeps the latest results of a periodic measurement.
type sampleRing[Sample any] struct {
	mutex   sync.Mutex
	samples []Sample
}

// startSampling keeps the results of the last count calls of measure. It makes the first call before it returns.
func startSampling[Sample any](ctx context.Context, runtime sched.Runtime, interval time.Duration, count int, measure func() Sample) *sampleRing[Sample] {
	ring := &sampleRing[Sample]{samples: []Sample{measure()}}
	sched.RunPeriodically(ctx, runtime, interval, func() {
		sample := measure()
		ring.mutex.Lock()
		defer ring.mutex.Unlock()
		ring.samples = append(ring.samples[max(0, len(ring.samples)+1-count):], sample)
	})
	return ring
}

// listSamples returns at least one sample, the oldest first. No element is modified later.
func (r *sampleRing[Sample]) listSamples() []Sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.samples
}

// trafficRecorder keeps recent snapshots of a gateway's counters, so that a status request gets rates at once.
type trafficRecorder struct {
	server   *s3.Server
	store    *gateway.Gateway
	requests *sampleRing[trafficSample]
	lookups  *sampleRing[map[clustermap.BucketID]gateway.LookupCounts]
	stalls   *sampleRing[gateway.Stall]
}

type trafficSample struct {
	traffic.Statistics
	time time.Time
}

func startTrafficRecorder(ctx context.Context, runtime sched.Runtime, server *s3.Server, store *gateway.Gateway) *trafficRecorder {
	return &trafficRecorder{
		server: server, store: store,
		requests: startSampling(ctx, runtime, trafficSampleInterval, trafficSampleCount, func() trafficSample { return trafficSample{server.GetStatistics(), time.Now()} }),
		lookups:  startSampling(ctx, runtime, lookupSampleInterval, lookupSampleCount, store.GetLookupCounts),
		stalls:   startSampling(ctx, runtime, stallSampleInterval, stallSampleCount, store.SampleStall),
	}
}

func (r *trafficRecorder) findLongestStall() gateway.Stall {
	return slices.MaxFunc(r.stalls.listSamples(), func(a, b gateway.Stall) int { return cmp.Compare(a.Duration, b.Duration) })
}

func (r *trafficRecorder) getWindow() admin.TrafficWindow {
	oldest, stall := r.requests.listSamples()[0], r.findLongestStall()
	current := r.server.GetStatistics()
	window := admin.TrafficWindow{DurationSeconds: time.Since(oldest.time).Seconds(), StallRole: string(stall.Role), StallSeconds: stall.Duration.Seconds()}
	for _, bound := range current.LatencyBounds {
		window.LatencyBounds = append(window.LatencyBounds, bound.Seconds())
	}
	for _, operation := range current.Operations {
		var earlier traffic.OperationStatistics
		if index := slices.IndexFunc(oldest.Operations, func(other traffic.OperationStatistics) bool { return other.Name == operation.Name }); index >= 0 {
			earlier = oldest.Operations[index]
		}
		counts := admin.OperationCounts{
			Name: operation.Name, LatencyCounts: operation.LatencyCounts,
			RefusalCount: operation.RefusalCount - earlier.RefusalCount, ServerErrorCount: operation.ServerErrorCount - earlier.ServerErrorCount,
		}
		for status, count := range operation.StatusCounts {
			counts.RequestCount += count - earlier.StatusCounts[status]
		}
		for bucket, count := range earlier.LatencyCounts {
			counts.LatencyCounts[bucket] -= count
		}
		window.Operations = append(window.Operations, counts)
	}
	r.addRefusals(&window, &oldest.Statistics, &current)
	earlierLookups := r.lookups.listSamples()[0]
	for id, counts := range r.store.GetLookupCounts() {
		if earlier := earlierLookups[id]; counts != earlier {
			window.Lookups = append(window.Lookups, admin.BucketLookups{Bucket: uint32(id), HitCount: counts.HitCount - earlier.HitCount, MissCount: counts.MissCount - earlier.MissCount})
		}
	}
	return window
}

// addRefusals divides each reason's refusals in the window between the tenants, in proportion to their recent
// rates. Those cover another time, so by themselves they could exceed the window's rate of all requests.
func (r *trafficRecorder) addRefusals(window *admin.TrafficWindow, oldest, current *traffic.Statistics) {
	overloads, totalRates := r.store.GetStatistics().RecentRefusals, map[traffic.RefusalReason]float64{}
	for _, overload := range overloads {
		totalRates[traffic.RefusalOverload] += overload.PerSecond
	}
	for _, rate := range current.RecentRefusals {
		totalRates[rate.Key.Reason] += rate.PerSecond
	}
	scaleRate := func(reason traffic.RefusalReason, rate float64) float64 {
		return rate / totalRates[reason] * float64(current.RefusalCounts[reason]-oldest.RefusalCounts[reason]) / window.DurationSeconds
	}
	for _, overload := range overloads[:min(len(overloads), maxReportedRefusals)] {
		if rate := scaleRate(traffic.RefusalOverload, overload.PerSecond); rate > 0 {
			window.Overloads = append(window.Overloads, admin.OverloadRate{Role: string(overload.Role), Owner: overload.Owner, AccessKey: overload.AccessKey, Bucket: overload.Bucket, PerSecond: rate})
		}
	}
	for _, refusal := range current.RecentRefusals[:min(len(current.RecentRefusals), maxReportedRefusals)] {
		if key, rate := refusal.Key, scaleRate(refusal.Key.Reason, refusal.PerSecond); rate > 0 {
			window.Refusals = append(window.Refusals, admin.Refusal{Reason: key.Reason.String(), AccessKey: key.AccessKey, Bucket: key.Bucket, RefusalsPerSecond: rate})
		}
	}
}

// collectLookupMetrics reports every bucket, so that a rate includes the first reads of a bucket.
func collectLookupMetrics(sample *telemetry.Sample, current *clustermap.Map, counts map[clustermap.BucketID]gateway.LookupCounts) {
	if !sample.IsAuthenticated || current == nil {
		return
	}
	for index := range current.Buckets {
		bucket := &current.Buckets[index]
		sample.AddCounter("bucket_hits_total", "Reads of a key that exists.", float64(counts[bucket.ID].HitCount), "bucket", bucket.Name)
		sample.AddCounter("bucket_misses_total", "Reads of a key that does not exist.", float64(counts[bucket.ID].MissCount), "bucket", bucket.Name)
	}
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
