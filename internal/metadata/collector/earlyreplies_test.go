package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/knownissue"
)

// setBuckets gives the map bucketCount buckets from testBucket on, of which the last has a quota.
func (c *fakeCluster) setBuckets(bucketCount int) {
	c.changeMap(func(draft *clustermap.Map) {
		draft.Buckets = make([]clustermap.Bucket, bucketCount)
		for index := range draft.Buckets {
			draft.Buckets[index].ID = testBucket + clustermap.BucketID(index)
		}
		draft.Buckets[bucketCount-1].Limits.QuotaBytes = 1
	})
	c.Sleep(5 * time.Second)
}

// Bug 1754. A quota is overshot by the writes during the exchange of that reply.
func TestReplyToAnEarlyReportOmitsUnchangedBucketsWithoutAQuota(t *testing.T) {
	const bucketCount = 1000
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.setBuckets(bucketCount)
		owner, wholeReplyCount := c.owners[1], 0
		owner.afterReply = func(sizes []usage.BucketSize) {
			if len(sizes) == bucketCount {
				wholeReplyCount++
			} else {
				require.Equal(t, []usage.BucketSize{{Bucket: testBucket}, {Bucket: testBucket + bucketCount - 1}}, sizes)
			}
		}
		for range 100 {
			owner.requestReport()
			c.Sleep(20 * time.Millisecond)
		}
		require.InDelta(t, 4, wholeReplyCount, 2, "a new quota needs a recent total of its bucket")
	})
}

// The sleep stands for the CPU time of a reply.
func TestNoEarlyReportWaitsForTheTotalsOfAllBuckets(t *testing.T) {
	measureDelay := func(bucketCount int) (longest time.Duration) {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			c.setBuckets(bucketCount)
			owner := c.owners[1]
			owner.afterReply = func(sizes []usage.BucketSize) { owner.process.Sleep(time.Duration(len(sizes)) * time.Microsecond) }
			longest = measureReportDelay(c, owner, func(_ *fakeCluster, byteCount int64) bool { return owner.bucketSizes[0].ByteCount == byteCount })
		})
		return longest
	}
	var violation error
	if expected, actual := measureDelay(2), measureDelay(9000); actual > expected+minReportPause/2 {
		violation = fmt.Errorf("an early report took %s, against %s with two buckets", actual, expected)
	}
	knownissue.Check(t, 1754, violation)
}
