package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// The map is always one handoff ahead of the second owner's report.
func TestOwnersGetBucketSizesWhileShardsKeepMoving(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.changeMap(func(draft *clustermap.Map) { draft.Shards[1].Epoch++ })
		c.fillVolume(10)
		c.Sleep(3 * time.Second)
		require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 10 * objectBytes}}, c.owners[0].bucketSizes)
		clear(c.owners[1].entries)
		c.Sleep(3 * time.Second)
		require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 5 * objectBytes}}, c.owners[0].bucketSizes)
	})
}

func TestSizeTableCountsTheLatestOwnerOfEachShardOnce(t *testing.T) {
	table := sizeTable{totals: map[clustermap.BucketID]int64{}}
	current := &clustermap.Map{Shards: make([]clustermap.Shard, 2), Buckets: []clustermap.Bucket{{ID: testBucket}}}
	recordSize := func(shard reportedShard, byteCount int64, receivedAt time.Duration) {
		table.recordReport(receivedReport{&bucketReport{Shards: []reportedShard{shard}, ShardSizes: [][]usage.BucketSize{{{Bucket: testBucket, ByteCount: byteCount}}}}, receivedAt})
	}
	recordSize(reportedShard{ID: 1, Epoch: 1}, 10, time.Second)
	_, isComplete := table.listTotals(current, 0)
	require.False(t, isComplete, "shard 0 has no report")

	recordSize(reportedShard{ID: 0, Epoch: 1}, 1, time.Second)
	recordSize(reportedShard{ID: 1, Epoch: 2}, 20, 2*time.Second)
	recordSize(reportedShard{ID: 1, Epoch: 1}, 30, 3*time.Second)
	totals, _ := table.listTotals(current, time.Second)
	require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 21}}, totals)
	_, isComplete = table.listTotals(current, 2*time.Second)
	require.False(t, isComplete, "the report of shard 0 has expired")
}
