package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// fullCountDuration stands for a count of all pairs of shard and bucket among 9,000 buckets.
const fullCountDuration = 500 * time.Millisecond

// measureLongestReportDelay adds objects to an owner with slow counts, and returns the longest time until isReported.
func measureLongestReportDelay(t *testing.T, isReported func(c *fakeCluster, byteCount int64) bool) (longest time.Duration) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		owner := c.owners[0]
		owner.beforeCount = func() { c.Sleep(fullCountDuration) }
		c.Sleep(10 * time.Second)
		for objectCount := int64(1); objectCount <= 200; objectCount++ {
			owner.putEntry(c.uploadBody(fmt.Sprint(objectCount)))
			owner.requestReport()
			startedAt := c.Now()
			require.True(t, c.WaitUntil(time.Minute, func() bool { return isReported(c, objectCount*objectBytes) }))
			longest = max(longest, c.Now()-startedAt)
			c.Sleep(50 * time.Millisecond)
		}
	})
	return longest
}

// A quota is overshot by the writes of that wait.
func TestEarlyReportDoesNotWaitForAFullCount(t *testing.T) {
	var violation error
	if delay := measureLongestReportDelay(t, func(c *fakeCluster, byteCount int64) bool {
		return c.owners[0].bucketSizes[0].ByteCount == byteCount
	}); delay > fullCountDuration/2 {
		violation = fmt.Errorf("an early report took %v, expected at most %v", delay, fullCountDuration/2)
	}
	knownissue.Check(t, 1375, violation)
}

// A cache exceeds its size by the writes of that age.
func TestCountsOfManyBucketsAreAboutASecondOld(t *testing.T) {
	const maxAge = 2 * time.Second
	var violation error
	if age := measureLongestReportDelay(t, func(c *fakeCluster, byteCount int64) bool {
		return c.owners[0].collector.GetUsage().Buckets[0].ObjectBytes == byteCount
	}); age > maxAge {
		violation = fmt.Errorf("the counts were %v old, expected at most %v", age, maxAge)
	}
	knownissue.Check(t, 1375, violation)
}
