package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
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
