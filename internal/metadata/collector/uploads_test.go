package collector

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

func TestUploadsAreEvictedInTheOrderOfTheirLastWrite(t *testing.T) {
	current, slots := newCache(clustermap.BucketLimits{CacheBytes: 100_000})
	planRoundWithUpload := func(lastWrite clustermap.ClusterTime) clustermap.Retention {
		counted := cacheUsage{
			slots: slices.Clone(slots), uploadSlots: usage.Histogram{{Last: lastWrite, ByteCount: 20_000}}, refreshedBefore: clustermap.EndOfTime, isComplete: true,
		}
		planned := new(GetDefaultOptions()).planEviction(current, &current.Buckets[0], counted, &cacheHistory{})
		return applyToMap(current, retentionChange{evictions: map[clustermap.BucketID]eviction{1: planned}}).Buckets[0].Retention
	}
	const minute = hour / 60
	old := planRoundWithUpload(2 * minute)
	require.Greater(t, old.AbortBefore, 2*minute)
	require.EqualValues(t, 3000, old.EvictedBytes, "only the objects that are older than the upload")
	recent := planRoundWithUpload(50 * minute)
	require.Less(t, recent.AbortBefore, 50*minute)
	require.InDelta(t, 20_000, recent.EvictedBytes, 1000)

	current.Buckets[0].Retention.AbortBefore = old.AbortBefore
	require.Zero(t, planRoundWithUpload(2*minute).EvictedBytes, "an upload that awaits its removal does not count")
	current.Buckets[0].Limits.CacheBytes = 0
	require.Zero(t, applyToMap(current, retentionChange{}).Buckets[0].Retention.AbortBefore)
}

func TestScannedUploadsNeverExceedThePresentSize(t *testing.T) {
	evictor := &uploadEvictor{scanned: map[clustermap.ShardID]uploadSlots{0: {testBucket: {{Last: 63, ByteCount: 10}, {Last: 127, ByteCount: 10}}}}}
	require.Equal(t, usage.Histogram{{Last: 63, ByteCount: 10}, {Last: 127, ByteCount: 4}}, evictor.getSlots(0, testBucket, 14))
	require.Empty(t, evictor.getSlots(0, testBucket, 0))
	require.Empty(t, evictor.getSlots(1, testBucket, 14), "the age of the uploads of a shard that was not scanned is unknown")
}
