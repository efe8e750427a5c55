package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/storage/storagetest"
)

// swapDevice restarts the storage server name on device, or on an empty one if that is nil. It returns the previous device.
func (c *cluster) swapDevice(name string, device *storagetest.Device) *storagetest.Device {
	previous := c.devices[name]
	c.storage[name].Crash()
	c.devices[name] = device
	c.startStorage(name)
	return previous
}

func TestSecondMissingDiskWaitsAfterItsReplicasHaveMoved(t *testing.T) {
	t.Parallel()
	for _, storageCount := range []int{3, 4} {
		for _, isMounted := range []bool{true, false} {
			runCluster(t, shape{metadataCount: 1, storageCount: storageCount, gatewayCount: 1}, func(c *cluster) {
				c.writeObjects(100)
				diskID := c.getMap().FindStorageServer("storage-1").DiskID
				c.storage["storage-1"].Crash()
				first := c.swapDevice("storage-0", nil)
				c.Sleep(2 * time.Second)
				second := c.swapDevice("storage-1", nil)
				c.Sleep(4 * c.options.RepairDelay)
				require.Positive(t, c.getStatus().Volumes.UnmergedCount)
				require.Equal(t, diskID, c.getMap().FindStorageServer("storage-1").DiskID)
				require.ErrorContains(t, c.sendClaim(c.newClaim("storage-1", "storage-1")), "tenure drain storage-0 storage-1 --lost")
				if !isMounted {
					require.NoError(t, c.getClient().DeclareServerLost("storage-0"))
					require.NoError(t, c.getClient().DeclareServerLost("storage-1"))
					c.waitForStatus(4*c.options.RepairDelay, func(status *controllerrpc.Status) bool {
						server := c.getMap().FindStorageServer("storage-1")
						return server != nil && server.DiskID != diskID && status.Volumes.UnmergedCount == 0
					})
					return
				}
				c.writeObjects(100)
				c.swapDevice("storage-0", first)
				c.swapDevice("storage-1", second)
				c.Sleep(2 * time.Second)
				c.waitUntilRepaired(4 * c.options.RepairDelay)
				c.requireCopiesOutside("", c.written)
			})
		}
	}
}

// Two directories that go missing one after the other are both admitted, and may then share a volume.
func TestVolumesUnderTwoMountPointsReturnWithEitherDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(50)
		disks := map[string]*storagetest.Device{}
		names := []string{"storage-0", "storage-1"}
		for _, name := range names {
			disks[name] = c.swapDevice(name, nil)
			c.Sleep(2 * time.Second)
			c.waitUntilRepaired(c.options.RepairDelay)
		}
		c.writeObjects(100)
		for _, name := range names {
			disks[name] = c.swapDevice(name, disks[name])
		}
		c.Sleep(4 * c.options.RepairDelay)
		require.Positive(t, c.getStatus().Volumes.UnavailableCount)
		c.swapDevice("storage-0", disks["storage-0"])
		c.Sleep(2 * time.Second)
		c.waitUntilRepaired(4 * c.options.RepairDelay)
		c.requireCopiesOutside("", c.written)
	})
}

// The first server may register its empty directory before any poll of the second has failed (bug 770).
func TestEitherDiskSufficesIfBothWentMissingBeforeARestart(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{false, true} {
		runCluster(t, shape{metadataCount: 1, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
			c.writeObjects(50)
			heal := func() {}
			if isSilent {
				heal = c.cutLinks("storage-1", c.listAddresses("")...)
			}
			c.storage["storage-1"].Crash()
			disk := c.swapDevice("storage-0", nil)
			c.Sleep(c.options.RepairDelay - time.Second)
			heal()
			c.swapDevice("storage-1", nil)
			c.swapDevice("storage-0", disk)
			c.Sleep(2 * time.Second)
			c.waitUntilRepaired(4 * c.options.RepairDelay)
			require.NotZero(t, c.getMap().FindStorageServer("storage-1").ReplacedDiskID)
			c.requireCopiesOutside("", c.written)
		})
	}
}
