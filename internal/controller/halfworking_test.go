package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

func TestControllerThatAcceptsNoCallsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, metadataCount := range []int{2, 3, 5} {
		runCluster(t, shape{metadataCount: metadataCount, storageCount: 3, gatewayCount: 2}, func(c *cluster) {
			controller := c.findMember(true)
			require.Less(t, c.measureOutage(func() {
				c.BlockLink(simulator.AnyCaller, controller)
				c.Sleep(30 * time.Second)
			}), partitionLimit)
			require.NotEqual(t, controller, c.findMember(true))
			require.Zero(t, c.countShards(controller))
			c.verifyWrittenObjects()
		})
	}
}

// A server behind a cut link joins through a relay, and may be admitted before its former incarnation's shards are assigned.
func TestShardsOfASealedMemberAvoidItsUnreachableSuccessor(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		faultTarget := c.findMember(false)
		sealed := c.getMap().FindMemberByName(faultTarget).Incarnation
		c.cutLinks(faultTarget, c.findMember(true))
		c.Sleep(5 * time.Second)
		c.metadata[faultTarget].Crash()
		c.startMetadata(faultTarget)
		c.waitForMap(partitionLimit, "the takeover", func(current *clustermap.Map) bool {
			return current.FindMember(sealed) == nil && current.FindMemberByName(faultTarget) != nil
		})
		for end := c.Now() + 10*time.Second; c.Now() < end; c.Sleep(50 * time.Millisecond) {
			require.Zero(t, c.countShards(faultTarget))
		}
	})
}
