package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
)

func TestAddedServersGetSlotsFromServersAtTheirReserve(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ fullCount, addedCount int }{{3, 1}, {3, 2}, {4, 1}, {6, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, test.fullCount, 1, func(c *testCluster) {
				for _, node := range c.servers {
					node.disk.SetSpaceLevel(backend.SpaceLow)
				}
				c.addServers(test.addedCount)
				require.Positive(t, c.waitForPlacement(time.Minute).CountSlots(test.fullCount))
			})
		})
	}
}

func TestAddedServerWithoutSpaceServesNoSlot(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.addServers(1)
		c.servers[3].disk.SetSpaceLevel(backend.SpaceLow)
		c.Sleep(time.Minute)
		for _, slot := range c.getStatus(0).Layout.Slots {
			require.Negative(t, slot.Replicas.FindPosition(3))
		}
		c.servers[3].disk.SetSpaceLevel(backend.SpaceSufficient)
		c.waitForPlacement(time.Minute)
	})
}
