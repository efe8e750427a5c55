package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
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
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.waitForPlacement(time.Minute)
		c.crashServer(2)
		c.crashServer(5)
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(0, 2, true))
		c.Sleep(time.Minute)
		layout := c.getStatus(0).Layout
		require.Zero(t, layout.CountSlots(2))
		require.LessOrEqual(t, layout.CountSlots(5), backendrpc.SlotCount/2, "the dead server gains no slot")

		c.startServer(5)
		c.Sleep(5 * time.Second)
		require.InDelta(t, 3*backendrpc.SlotCount/5, c.waitForPlacement(time.Minute).CountSlots(5), 2)
	})
}

func TestSlotsOfDeadServersGetAThirdCopyAfterTheRepairDelay(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.options.RepairDelay = 20 * time.Second
		partitions := c.putKeyInManySlots()
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		c.crashServers(2, 5)
		c.Sleep(c.options.RepairDelay - time.Second)
		require.EqualValues(t, 1, c.getStatus(0).LayoutVersion)
		c.Sleep(10 * time.Second)
		layout := c.waitForPlacement(time.Minute)
		require.Zero(t, layout.CountSlots(2)+layout.CountSlots(5))
		c.crashServer(0)
		c.requireKeyInSlots(partitions)

		c.startServer(0)
		c.startServer(2)
		c.servers[5].disk = localstore.NewMemoryDisk()
		c.startServer(5)
		c.Sleep(10 * time.Second)
		layout = c.waitForPlacement(time.Minute)
		require.InDelta(t, backendrpc.SlotCount, layout.CountSlots(2)+layout.CountSlots(5), 2)
		for _, partition := range partitions {
			requireValue(t, c.client, partition, "key", "key")
		}
	})
}

// The first cluster has no server to spare, and a replica set of the second has no quorum.
func TestNoSlotLeavesADeadServerWithoutATargetOrAQuorum(t *testing.T) {
	t.Parallel()
	for serverCount, deadIndexes := range map[int][]int{3: {2}, 6: {1, 2}} {
		runCluster(t, backend.ModelOrdered, serverCount, 1, func(c *testCluster) {
			c.options.RepairDelay = 5 * time.Second
			c.restartAllWithDisks(nil)
			c.waitForCatchUp(time.Second)
			c.crashServers(deadIndexes...)
			c.Sleep(time.Minute)
			require.EqualValues(t, 1, c.getStatus(0).LayoutVersion)
		})
	}
}
