package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
)

// partitionAllServers blocks every link between three servers for 3*ExclusionDelay, and then unblocks the link
// between servers 0 and 1. It returns the function that unblocks the links of server 2.
func (c *testCluster) partitionAllServers() (healThirdServer func()) {
	healFirstLink := c.cutLinks(c.servers[0].GetName(), c.servers[1].GetName())
	healThirdServer = c.cutLinks(c.servers[2].GetName(), c.servers[0].GetName(), c.servers[1].GetName())
	c.Sleep(3 * c.options.ExclusionDelay)
	healFirstLink()
	return healThirdServer
}

func TestSilenceOfBothPeersDoesNotCountTowardExclusion(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 3, func(t *testing.T, c *testCluster) {
		expectedBootIDs := c.getBootIDs(0)
		healThirdServer := c.partitionAllServers()
		c.Sleep(c.options.ExclusionDelay / 2)
		healThirdServer()
		c.Sleep(2 * c.options.ExclusionDelay)
		require.Equal(t, expectedBootIDs, c.getBootIDs(0))
	})
}

func TestPeerThatStaysSilentAfterPartialHealIsExcluded(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 3, func(_ *testing.T, c *testCluster) {
		c.partitionAllServers()
		c.waitForAllServers(6*time.Second, func(status *backendrpc.Status) bool {
			return status.Name == c.servers[2].GetName() || len(status.ExcludedPeers) == 1
		})
	})
}

// Each interruption fails one heartbeat between the survivors, which are never connected for a whole ExclusionDelay.
func TestShortInterruptionsBetweenSurvivorsDoNotPreventExclusion(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 3, func(t *testing.T, c *testCluster) {
		c.isolateServer(2)
		for range 4 {
			heal := c.cutLinks(c.servers[0].GetName(), c.servers[1].GetName())
			c.Sleep(c.options.PeerTimeout / 2)
			heal()
			c.Sleep(2 * c.options.PeerTimeout)
		}
		require.Equal(t, []string{c.servers[2].GetName()}, c.getStatus(0).ExcludedPeers)
	})
}
