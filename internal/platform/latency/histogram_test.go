package latency

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationFallsIntoTheFirstBucketWhoseBoundCoversIt(t *testing.T) {
	bounds := ListBounds()
	durations := []time.Duration{-time.Second, 0, time.Hour}
	for _, bound := range bounds {
		durations = append(durations, bound-1, bound, bound+1)
	}
	for _, duration := range durations {
		var histogram Histogram
		var stage Stage
		histogram.Record(duration)
		stage.Record(time.Microsecond, duration)

		expectedIndex, _ := slices.BinarySearch(bounds, duration)
		snapshot := histogram.GetSnapshot()
		require.Equal(t, expectedIndex, slices.Index(snapshot.Counts, 1), duration)
		require.Equal(t, duration, snapshot.Sum)
		require.Equal(t, expectedIndex, slices.Index(stage.ListSums(), time.Microsecond), duration)
	}
}
