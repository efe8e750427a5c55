package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

// The remaining server reaches a minority of the members, so it seals none. Each of the others releases its shards only during a term of its own.
func TestShardsLeaveAMajorityThatReachesOnlyTheBackend(t *testing.T) {
	t.Parallel()
	const keyCount, outageLimit = 2 * shardCount, 10 * time.Second
	var longestOutage time.Duration
	runCluster(t, getDefaultShape(), func(c *cluster) {
		for _, name := range []string{"metadata-1", "metadata-2"} {
			c.cutLinks(name, c.listAddresses("metadata", "storage", "gateway")...)
		}
		startTime, writtenCount := c.Now(), 0
		for index := range keyCount {
			c.Go(func() {
				for c.putObject(index%len(c.gateways), bucketName, fmt.Sprint(index)) != nil {
					c.Sleep(100 * time.Millisecond)
				}
				writtenCount++
			})
		}
		require.True(t, c.WaitUntil(time.Minute, func() bool { return writtenCount == keyCount }), "some keys are unavailable after 1 minute")
		longestOutage = max(longestOutage, c.Now()-startTime)
		t.Logf("outage: %s", c.Now()-startTime)
	})
	var violation error
	if longestOutage > outageLimit {
		violation = fmt.Errorf("a key was unavailable for %s, and the limit is %s", longestOutage, outageLimit)
	}
	knownissue.Check(t, 336, violation)
}

// Joining needs a call to the controller, and only members can report that they cannot call it.
func TestRestartedServerReplacesAnOnlyMemberThatAcceptsNoCalls(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, shape{metadataCount: 2, storageCount: 3, gatewayCount: 2}, func(c *cluster) {
		c.BlockLink(simulator.AnyCaller, "metadata-0")
		c.Sleep(10 * time.Second)
		c.metadata["metadata-1"].Crash()
		c.waitForMap(10*time.Second, "metadata-1 was not sealed", func(current *clustermap.Map) bool { return len(current.Members) == 1 })
		c.startMetadata("metadata-1")
		c.Sleep(10 * time.Second)
		if count := c.countShards("metadata-1"); count != shardCount {
			violation = fmt.Errorf("metadata-1 owns %d of %d shards 10 s after its restart", count, shardCount)
		}
	})
	knownissue.Check(t, 335, violation)
}
