package gateway_test

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/knownissue"
)

// The sample is scaled to one owner of 256 shards with 9,000 buckets. Its tables may take half of a memory limit of 256 MiB.
func TestUsageTablesOfManyBucketsFitAnOwnersMemory(t *testing.T) {
	const bucketCount, scaledPairCount, maxBytes = 50, 256 * 9000, 128 << 20
	var tableBytes int
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) {
			next.Buckets = nil
			for id := clustermap.BucketID(1); id <= bucketCount; id++ {
				next.Buckets = append(next.Buckets, clustermap.Bucket{ID: id, Name: fmt.Sprintf("bucket-%02d", id), ETagHistoryStart: clustermap.CompleteETagHistory})
			}
		})
		for _, bucket := range f.watcher.GetMap().Buckets {
			for index := range 4 * shardCount {
				put := newPut(fmt.Sprint(index), "A", "", unconditional)
				put.Bucket = bucket.Name
				f.requirePut(put)
			}
		}
		countedShardCount := 0
		for _, server := range f.servers {
			for _, opened := range server.GetReport().Opened {
				require.NoError(t, server.CountShard(opened.Shard, func(int) error { return nil }))
			}
			server.ReadBucketUsage(func(shard *metadata.ShardUsage) {
				countedShardCount++
				for _, group := range shard.Table.Groups {
					tableBytes += int(unsafe.Sizeof(group)) + len(group.Slots)*int(unsafe.Sizeof(usage.Slot{})) + len(group.Volumes)*int(unsafe.Sizeof(usage.VolumeRow{}))
				}
			})
		}
		require.Equal(t, shardCount, countedShardCount)
	})
	var violation error
	if pairBytes := tableBytes / (bucketCount * shardCount); pairBytes*scaledPairCount > maxBytes {
		violation = fmt.Errorf("each pair of shard and bucket takes %d bytes outside the budgets, or %d MiB in all", pairBytes, pairBytes*scaledPairCount>>20)
	}
	knownissue.Check(t, 1374, violation)
}
