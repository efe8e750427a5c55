package admin

import (
	"cmp"
	"slices"
)

// Traffic is the recent rate and latency of one S3 operation over all gateways.
type Traffic struct {
	Operation             string  `json:"operation"`
	RequestsPerSecond     float64 `json:"requests_per_second"`
	RefusalsPerSecond     float64 `json:"refusals_per_second"`
	ServerErrorsPerSecond float64 `json:"server_errors_per_second"`
	// The percentiles are interpolated within histogram buckets.
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`

	latencyBounds, latencyRates []float64
}

// mergeTraffic sums the windows of all gateways, and returns the active operations in descending order of rate.
func mergeTraffic(windows []TrafficWindow) []Traffic {
	merged := []Traffic{}
	for _, window := range windows {
		for _, operation := range window.Operations {
			if operation.RequestCount == 0 || window.DurationSeconds <= 0 || len(operation.LatencyCounts) != len(window.LatencyBounds)+1 {
				continue
			}
			index := slices.IndexFunc(merged, func(traffic Traffic) bool { return traffic.Operation == operation.Name })
			if index < 0 {
				index = len(merged)
				merged = append(merged, Traffic{Operation: operation.Name, latencyBounds: window.LatencyBounds, latencyRates: make([]float64, len(operation.LatencyCounts))})
			}
			traffic := &merged[index]
			traffic.RequestsPerSecond += float64(operation.RequestCount) / window.DurationSeconds
			traffic.RefusalsPerSecond += float64(operation.RefusalCount) / window.DurationSeconds
			traffic.ServerErrorsPerSecond += float64(operation.ServerErrorCount) / window.DurationSeconds
			if slices.Equal(traffic.latencyBounds, window.LatencyBounds) { // They may differ during an upgrade.
				for bucket, count := range operation.LatencyCounts {
					traffic.latencyRates[bucket] += float64(count) / window.DurationSeconds
				}
			}
		}
	}
	for index := range merged {
		traffic := &merged[index]
		traffic.P50Milliseconds, traffic.P99Milliseconds = 1000*traffic.estimateQuantile(0.5), 1000*traffic.estimateQuantile(0.99)
	}
	slices.SortStableFunc(merged, func(a, b Traffic) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return merged
}

// estimateQuantile returns seconds, and the highest bound for a quantile beyond it.
func (t *Traffic) estimateQuantile(quantile float64) float64 {
	remaining, lowerBound := 0.0, 0.0
	for _, rate := range t.latencyRates {
		remaining += quantile * rate
	}
	for bucket, upperBound := range t.latencyBounds {
		if rate := t.latencyRates[bucket]; rate > 0 && rate >= remaining {
			return lowerBound + (upperBound-lowerBound)*remaining/rate
		}
		remaining, lowerBound = remaining-t.latencyRates[bucket], upperBound
	}
	return lowerBound
}

// sumTraffic returns the rates of all operations together.
func (s *Status) sumTraffic() (sum Traffic) {
	for _, traffic := range s.Traffic {
		sum.RequestsPerSecond += traffic.RequestsPerSecond
		sum.RefusalsPerSecond += traffic.RefusalsPerSecond
		sum.ServerErrorsPerSecond += traffic.ServerErrorsPerSecond
	}
	return sum
}
