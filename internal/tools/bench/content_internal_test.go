package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildCacheSizesMatchTheHistogram(t *testing.T) {
	table := newSizeTable(Sizes{IsBuildCache: true})
	require.True(t, slices.IsSorted(table))
	for maxBytes, expectedShare := range map[int]float64{100: 0.33, 1000: 0.66, 10_000: 0.86, 100_000: 0.962, 1_000_000: 0.994, 10_000_000: 1} {
		count, _ := slices.BinarySearch(table, maxBytes+1)
		require.InDelta(t, expectedShare, float64(count)/float64(len(table)), 0.001, "maxBytes=%d", maxBytes)
	}
	totalBytes := 0
	for _, size := range table {
		totalBytes += size
	}
	require.InDelta(t, 47_000, totalBytes/len(table), 1000)
}
