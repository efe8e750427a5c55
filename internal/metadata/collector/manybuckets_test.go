package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
)

// fullCountDuration stands for a count of all pairs of shard and bucket among 9,000 buckets.
const fullCountDuration = 500 * time.Millisecond

// measureLongestReportDelay adds objects to an owner with slow counts, and returns the longest time until isReported.
func measureLongestReportDelay(t *testing.T, isReported func(c *fakeCluster, byteCount int64) bool) (longest time.Duration) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		owner := c.owners[0]
		owner.beforeCount = func() { c.Sleep(fullCountDuration) }
		c.Sleep(10 * time.Second)
		longest = measureReportDelay(c, owner, isReported)
	})
	return longest
}

func measureReportDelay(c *fakeCluster, owner *fakeOwner, isReported func(c *fakeCluster, byteCount int64) bool) (longest time.Duration) {
	for objectCount := int64(1); objectCount <= 200; objectCount++ {
		owner.putEntry(c.uploadBody(fmt.Sprint(objectCount)))
		owner.requestReport()
		startedAt := c.Now()
		require.True(c.t, c.WaitUntil(time.Minute, func() bool { return isReported(c, objectCount*objectBytes) }))
		longest = max(longest, c.Now()-startedAt)
		c.Sleep(50 * time.Millisecond)
	}
	return longest
}

// Bug 1375. A quota is overshot by the writes of that wait.
func TestEarlyReportDoesNotWaitForAFullCount(t *testing.T) {
	require.LessOrEqual(t, measureLongestReportDelay(t, func(c *fakeCluster, byteCount int64) bool {
		return c.owners[0].bucketSizes[0].ByteCount == byteCount
	}), fullCountDuration/2)
}

// Bug 1375. A cache exceeds its size by the writes of that age.
func TestCountsOfManyBucketsAreAboutASecondOld(t *testing.T) {
	require.LessOrEqual(t, measureLongestReportDelay(t, func(c *fakeCluster, byteCount int64) bool {
		return c.owners[0].collector.GetUsage().Buckets[0].ObjectBytes == byteCount
	}), 2*time.Second)
}

func TestFullCountTakesOnlyTheChangesThatWereReadAfterIt(t *testing.T) {
	newSizes := func(bucket clustermap.BucketID, byteCount int64) []usage.BucketSize {
		return []usage.BucketSize{{Bucket: bucket, ByteCount: byteCount}}
	}
	count, shard := &sizeCount{}, metadata.ShardStatus{ID: 1, Epoch: 2}
	count.applyChanges(shard, newSizes(1, 10))
	count.report.addShard(shard, append(newSizes(1, 11), newSizes(2, 20)...))
	count.applyChanges(shard, newSizes(2, 21))
	count.applyChanges(metadata.ShardStatus{ID: 1, Epoch: 3}, newSizes(2, 22))
	require.Equal(t, [][]usage.BucketSize{append(newSizes(1, 11), newSizes(2, 21)...)}, count.report.ShardSizes)
}

// The planner's totals are those of the full counts, and stay complete, while each count is sent as its changes.
func TestChangesOfAFullCountHaveItsEffect(t *testing.T) {
	const bucketCount = 6
	random, sent, table, partialCount := rand.New(rand.NewPCG(1, 2)), sentSizes{}, sizeTable{totals: map[clustermap.BucketID]int64{}}, 0
	current, shard := &clustermap.Map{Shards: make([]clustermap.Shard, 1)}, metadata.ShardStatus{Epoch: 1}
	for id := range clustermap.BucketID(bucketCount) {
		current.Buckets = append(current.Buckets, clustermap.Bucket{ID: id + 1})
	}
	for now := range time.Duration(500) {
		var sizes, expected []usage.BucketSize
		for _, bucket := range current.Buckets {
			size := usage.BucketSize{Bucket: bucket.ID}
			if random.IntN(10) > 0 {
				size.ByteCount = random.Int64N(2)
				sizes = append(sizes, size)
			}
			expected = append(expected, size)
		}
		if random.IntN(20) == 0 {
			shard.Epoch++
		}
		report := &sizeReport{}
		report.addShard(shard, sizes)
		if report = sent.omitUnchanged(report); report.IsPartial {
			partialCount++
		}
		received := *report
		received.ShardSizes = [][]usage.BucketSize{slices.Clone(report.ShardSizes[0])}
		table.recordReport(&received, now)
		sent.recordReport(report)
		totals, _ := table.listTotals(current, now)
		require.Equal(t, expected, totals, "now=%d", now)
	}
	require.Greater(t, partialCount, 100)
}
