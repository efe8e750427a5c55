package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// The map is always one handoff ahead of both owners' reports.
func TestCacheKeepsItsSizeWhileShardsKeepMoving(t *testing.T) {
	const limitCount = 40
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.changeMap(func(draft *clustermap.Map) {
			draft.Buckets[0].Limits = clustermap.BucketLimits{CacheBytes: limitCount * objectBytes, CacheMinAge: time.Second}
			draft.Shards[0].Epoch, draft.Shards[1].Epoch = 2, 2
		})
		for number := range 4 * limitCount {
			c.owners[number%2].putEntry(c.uploadBody(fmt.Sprint(number)))
			c.Sleep(time.Second)
		}
		retention := c.current.Buckets[0].Retention
		retainedCount := (c.current.ClusterTime - retention.Groups[0].Cutoff) / 1000
		require.InDelta(t, limitCount+limitCount/overshootDivisor+2, int64(retainedCount), 3)
		require.GreaterOrEqual(t, retention.RefreshBefore, retention.Groups[0].Cutoff, "eviction has passed the refreshes")
	})
}

func TestReportsAcrossHandoffsCountNoShardTwice(t *testing.T) {
	current := &clustermap.Map{Shards: []clustermap.Shard{{Epoch: 2}, {Epoch: 2}, {Epoch: 2}, {Epoch: 1}}}
	newReport := func(epoch clustermap.Version, ids ...clustermap.ShardID) *bucketReport {
		report := &bucketReport{}
		for _, id := range ids {
			report.Shards = append(report.Shards, reportedShard{ID: id, Epoch: epoch})
		}
		return report
	}
	// Shard 1 has been released and is not counted yet. Shard 2 is in the latest reports of both owners.
	gaining, releasing := []*bucketReport{newReport(2, 0, 2), newReport(2, 0)}, []*bucketReport{newReport(1, 2, 3), newReport(1, 1, 2, 3)}
	selected := selectAcrossHandoffs(current, [][]*bucketReport{gaining, releasing})
	require.ElementsMatch(t, []*bucketReport{releasing[0], gaining[1]}, selected.counted)
	require.ElementsMatch(t, []*bucketReport{gaining[0], releasing[0], releasing[1]}, selected.covering)
	require.Nil(t, selectAcrossHandoffs(current, [][]*bucketReport{gaining, releasing[:1]}).covering)
}
