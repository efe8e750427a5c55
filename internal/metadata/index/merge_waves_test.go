package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsThatFillEquallyMergeAtDifferentTimes(t *testing.T) {
	const shardCount, flushCount, flushBytes, entryBytes = 256, 300, 1_500_000, 100
	options, random := GetDefaultOptions(), rand.New(rand.NewPCG(1, 2))
	newRun := func(byteCount int64) *run {
		return &run{runRecord: runRecord{ByteCount: byteCount, EntryCount: byteCount / entryBytes}}
	}
	// mergedBytes is indexed by the period of flushes.
	mergedBytes, maxRunCount := make([]int64, flushCount), 0
	for range shardCount {
		var runs []*run
		for period := range mergedBytes {
			runs = slices.Insert(runs, 0, newRun(flushBytes+random.Int64N(flushBytes/50)))
			for first, end := selectMerge(runs, nil, 0, 0, &options); first < end; first, end = selectMerge(runs, nil, 0, 0, &options) {
				var byteCount int64
				for _, input := range runs[first:end] {
					byteCount += input.ByteCount
				}
				mergedBytes[period] += byteCount
				runs = slices.Replace(runs, first, end, newRun(byteCount))
			}
			maxRunCount = max(maxRunCount, len(runs))
		}
	}
	var totalBytes int64
	for _, byteCount := range mergedBytes {
		totalBytes += byteCount
	}
	const periodBytes = float64(shardCount * flushBytes)
	meanRatio, peakRatio := float64(totalBytes)/flushCount/periodBytes, float64(slices.Max(mergedBytes))/periodBytes
	t.Logf("merged bytes for each flushed byte: mean=%.2f peak=%.1f; max_run_count=%d", meanRatio, peakRatio, maxRunCount)
	require.Less(t, meanRatio, 3.0)
	require.Less(t, peakRatio, 20.0)
	require.Less(t, maxRunCount, options.MaxRunCount*3/4)
}
