package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Server 2 restarts too, so only its disk knows that the snapshots lack commits of their last boots (R24).
func TestRestartedPeerExposesTwoSnapshotsThatPrecedeItsMerges(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		c.Sleep(2 * c.options.AntiEntropyInterval)
		snapshots := c.cloneDisks(0, 1)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		c.crashServer(2)
		putKeys(t, c.client, logPartition, "key")
		current := c.restartAllWithDisks(snapshots)
		c.Sleep(3 * time.Second)
		c.requireNoCaughtUpGroups(0, 1, 2)
		require.Contains(t, c.getStatus(2).DescribeCatchUp(), "backend-00 and backend-01 share keys")
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		requireKeys(t, c.client, logPartition, []string{"key", "old"})
	})
}
