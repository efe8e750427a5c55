package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeTrafficWeighsGatewaysByRate(t *testing.T) {
	bounds := []float64{0.001, 0.002, 0.004}
	merged := mergeTraffic([]TrafficWindow{
		{DurationSeconds: 10, LatencyBounds: bounds, Operations: []OperationCounts{
			{Name: "GetObject", RequestCount: 10, LatencyCounts: []uint64{0, 0, 0, 10}},
			{Name: "PutObject", RequestCount: 900, ServerErrorCount: 5, LatencyCounts: []uint64{0, 900, 0, 0}},
			{Name: "DeleteObject", LatencyCounts: make([]uint64, 4)},
		}},
		{DurationSeconds: 2, LatencyBounds: bounds, Operations: []OperationCounts{{Name: "PutObject", RequestCount: 20, LatencyCounts: []uint64{0, 0, 20, 0}}}},
		{},
	})
	require.Len(t, merged, 2)
	require.Equal(t, "PutObject", merged[0].Operation)
	require.InDelta(t, 100, merged[0].RequestsPerSecond, 1e-9)
	require.InDelta(t, 0.5, merged[0].ServerErrorsPerSecond, 1e-9)
	require.InDelta(t, 1+50.0/90, merged[0].P50Milliseconds, 1e-9)
	require.InDelta(t, 3.8, merged[0].P99Milliseconds, 1e-9)
	require.InDelta(t, 4, merged[1].P50Milliseconds, 1e-9, "a quantile beyond the last bound is that bound")
}
