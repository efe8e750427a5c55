package index

import (
	"math"

	"tenure/internal/cluster/clustermap"
)

// entriesPerSkip is the number of entries that a merge may rewrite for each tombstone that has paused a listing.
const entriesPerSkip = 8

const (
	// minJitteredRunBytes is the size from which the simultaneous merges of all shards delay commits.
	minJitteredRunBytes = 1 << 20
	jitterStepCount     = 61
)

// selectMerge returns the bounds of the runs to merge next. They are equal if no merge is due.
func selectMerge(runs []*run, cutoffs *Cutoffs, expireBefore clustermap.ClusterTime, skippedCount int64, options *Options) (first, end int) {
	var entryCount, garbageCount, byteCount int64
	hasExpiredRun := false
	for _, candidate := range runs {
		entryCount, byteCount = entryCount+candidate.EntryCount, byteCount+candidate.ByteCount
		hasExpiredRun = hasExpiredRun || candidate.ExpiringCount > 0 && candidate.NewestDate < int64(expireBefore)
		garbageCount += candidate.TombstoneCount + candidate.ShadowingCount + candidate.estimateExpiredCount(int64(expireBefore)) +
			candidate.estimateCoveredCount(cutoffs, expireBefore)
	}
	// In a tiny index, the few permanent entries of its owner would keep garbage below any share.
	if garbageCount*100 >= entryCount*options.MaxGarbagePercent || hasExpiredRun && byteCount <= options.MinRunBytes {
		return 0, len(runs)
	}
	if skippedCount*entriesPerSkip >= entryCount {
		return 0, len(runs)
	}
	// The longest sequence that multiplies the size of each input by about MergeRatio. An
	// entry is thus rewritten at most once for each such factor of the index's size.
	for start := range runs {
		var totalBytes, largestBytes int64
		for last := start; last < len(runs); last++ {
			size := max(runs[last].ByteCount, options.MinRunBytes)
			totalBytes, largestBytes = totalBytes+size, max(largestBytes, size)
			if totalBytes >= getMinMergeBytes(largestBytes, options) && last+1-start > end-first {
				first, end = start, last+1
			}
		}
	}
	if first == end && len(runs) > options.MaxRunCount {
		return selectSmallestPair(runs)
	}
	return first, end
}

// getMinMergeBytes returns the least input of a merge whose largest run has largestBytes. For a large run, the ratio is up to
// a third lower, by the low bits of its size. Shards fill at equal rates, so all would otherwise start their large merges at the same time.
func getMinMergeBytes(largestBytes int64, options *Options) int64 {
	minBytes := largestBytes * int64(options.MergeRatio)
	if largestBytes < minJitteredRunBytes {
		return minBytes
	}
	return minBytes - minBytes/3*(largestBytes%jitterStepCount)/jitterStepCount
}

func selectSmallestPair(runs []*run) (first, end int) {
	smallestBytes := int64(math.MaxInt64)
	for index := range len(runs) - 1 {
		if size := runs[index].ByteCount + runs[index+1].ByteCount; size < smallestBytes {
			first, smallestBytes = index, size
		}
	}
	return first, first + 2
}

// estimateExpiredCount assumes that the run's dates are uniformly distributed.
func (r *runRecord) estimateExpiredCount(expireBefore int64) int64 {
	switch {
	case expireBefore <= r.OldestDate:
		return 0
	case expireBefore > r.NewestDate:
		return r.ExpiringCount
	default:
		return int64(float64(r.ExpiringCount) * float64(expireBefore-r.OldestDate) / float64(r.NewestDate-r.OldestDate+1))
	}
}
