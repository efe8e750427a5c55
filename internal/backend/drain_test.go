package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/knownissue"
)

// A request competes for each version of the layout with the moves of the coordinator that has received it.
func TestAcknowledgedDrainOrCancellationIsInTheLayout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		runCluster(t, backend.ModelOrdered, 4, seed, func(c *testCluster) {
			c.waitForPlacement(time.Minute)
			for index := range 40 {
				isDrained := index%2 == 0
				require.NoError(t, c.callDrain(0, 3, isDrained))
				c.Sleep(c.DrawDuration(20*time.Millisecond, 100*time.Millisecond))
				var layout *backendrpc.Layout
				c.waitForAllServers(time.Second, func(status *backendrpc.Status) bool {
					if layout == nil || status.LayoutVersion > layout.Version {
						layout = status.Layout
					}
					return true
				})
				require.Equal(t, isDrained, layout.Servers[3].IsDrained, "seed=%d request=%d", seed, index)
			}
		})
	}
}

// Six servers form two disjoint replica sets, so the two dead servers share no slot.
func TestDeadServerIsDrainedWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.waitForPlacement(time.Minute)
		c.crashServer(2)
		c.crashServer(5)
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(0, 2, true))
		c.Sleep(time.Minute)
		if slotCount := c.getStatus(0).Layout.CountSlots(2); slotCount > 0 {
			violation = fmt.Errorf("the drained server has slotCount=%d after 1 minute, expected 0", slotCount)
		}

		// The documented workaround completes both drains.
		require.NoError(t, c.callDrain(0, 5, true))
		c.Sleep(time.Second)
		layout := c.waitForPlacement(time.Minute)
		require.Zero(t, layout.CountSlots(2)+layout.CountSlots(5))
	})
	knownissue.Check(t, 452, violation)
}
