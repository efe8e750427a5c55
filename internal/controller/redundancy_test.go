package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// assignZones restarts each storage server in the zone with its index.
func (c *cluster) assignZones(zones ...string) {
	for index, zone := range zones {
		name := fmt.Sprint("storage-", index)
		c.zones[name] = zone
		c.storage[name].Crash()
		c.startStorage(name)
	}
	c.Sleep(2 * time.Second)
}

func TestCopiesReturnToAZoneAfterItsOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.assignZones("east", "east", "west")
		c.writeObjects(300)
		c.storage["storage-2"].Crash()
		c.waitUntilEmpty("storage-2", 3*c.options.RepairDelay)
		c.writeObjects(50) // Some of these stay in open volumes.
		c.startStorage("storage-2")
		c.Sleep(3 * c.options.RepairDelay)
		current := c.getMap()
		for _, key := range c.written {
			require.True(t, current.FindVolume(c.getAddress(key).Volume).HasServer("storage-2"), "key=%s", key)
		}
		c.requireCopiesOutside("", c.written)
		c.Sleep(3 * c.options.RepairDelay)
		require.Equal(t, current.Volumes, c.getMap().Volumes, "the moves must end")
	})
}

func TestUnrepairableReplicaLeavesTheOnlyServerOfItsZone(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.assignZones("west", "east", "east")
		c.writeObjects(20)
		address := c.getAddress(c.written[0])
		c.devices["storage-0"].SetUnlistable(address.Volume)
		c.storage["storage-0"].Crash()
		c.startStorage("storage-0")
		c.waitForMap(3*c.options.RepairDelay, "the replica has not moved", func(current *clustermap.Map) bool {
			return !current.FindVolume(address.Volume).HasServer("storage-0")
		})
		c.requireCopiesOutside("storage-0", c.written[:1])
	})
}

func TestDrainedServersGetNoVolumeWhileOthersAreDown(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 4, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(20)
		for _, name := range []string{"storage-2", "storage-3"} {
			require.NoError(t, c.getClient().DrainServer(name))
			c.waitUntilEmpty(name, 10*time.Second)
		}
		require.NotEmpty(t, findStorageStatus(c.getStatus(), "storage-0").StopRisk, "writes need both remaining servers")
		c.storage["storage-0"].Crash()
		c.Sleep(2 * c.options.RepairDelay)
		require.Zero(t, countVolumes(c.getMap(), func(volume *clustermap.Volume) bool {
			return volume.RefersTo("storage-2") || volume.RefersTo("storage-3")
		}))
		require.NoError(t, c.getClient().CancelDrain("storage-2"))
		c.writeObjects(20)
	})
}

func TestPartialCopyNeverCountsAsComplete(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(20)
		c.storage["storage-0"].Crash()
		c.storage["storage-1"].Crash()
		c.devices["storage-1"].Wipe()
		c.startStorage("storage-1")
		c.Sleep(c.options.RepairDelay - time.Second)
		expectedCount := findStorageStatus(c.getStatus(), "storage-0").UnreadVolumeCount
		require.Positive(t, expectedCount)
		for range 200 {
			c.Sleep(20 * time.Millisecond)
			require.Equal(t, expectedCount, findStorageStatus(c.getStatus(), "storage-0").UnreadVolumeCount)
		}
		require.Positive(t, c.getStatus().Volumes.UnmergedCount)
	})
}

func TestRestartsFarApartEachGetTheWholeRepairDelay(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(20)
		for range 3 {
			c.storage["storage-0"].Crash()
			c.Sleep(c.options.RepairDelay / 2)
			c.waitForStatus(0, func(status *controllerrpc.Status) bool {
				return findStorageStatus(status, "storage-0").RepairStartsIn > c.options.RepairDelay/3
			})
			c.startStorage("storage-0")
			c.Sleep(2 * c.options.RepairDelay)
		}
	})
}

// startSlowRefill replaces the disk of storage-0, whose catch-up then takes far longer than RepairDelay.
func (c *cluster) startSlowRefill() {
	c.writeObjects(300)
	c.storage["storage-0"].Crash()
	c.devices["storage-0"].Wipe()
	c.transferRates = map[string]int64{"storage-0": 4 << 10}
	c.startStorage("storage-0")
}

func TestSlowRefillMovesReplicasOnlyIfTheyKeepTheirZones(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zones                 []string
		isDrained, mayBeMoved bool
	}{
		{zones: []string{"west", "east", "east"}},
		{zones: []string{"west", "east", "east"}, isDrained: true, mayBeMoved: true},
		{zones: []string{"west", "east", "north"}, mayBeMoved: true},
		{zones: []string{"east", "east", "east"}, mayBeMoved: true},
	} {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			c.assignZones(test.zones...)
			c.Sleep(2 * c.options.RepairDelay)
			c.startSlowRefill()
			if test.isDrained {
				require.NoError(t, c.getClient().DrainServer("storage-0"))
			}
			c.Sleep(3 * c.options.RepairDelay)
			require.Equal(t, test.mayBeMoved, findStorageStatus(c.getStatus(), "storage-0").IncompleteVolumeCount == 0, "%+v", test)
			c.waitUntilRepaired(10 * time.Minute)
			c.requireCopiesOutside("", c.written)
		})
	}
}

func TestStatusCountsOpenVolumesWithDataInOneZone(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.assignZones("east", "east", "west")
		require.Zero(t, c.getStatus().Volumes.SharedZoneCount)
		c.storage["storage-2"].Crash()
		c.writeObjects(1)
		c.startStorage("storage-2")
		c.Sleep(2 * time.Second)
		require.Equal(t, clustermap.VolumeOpen, c.getMap().FindVolume(c.getAddress(c.written[0]).Volume).State)
		volumes := c.getStatus().Volumes
		require.Equal(t, [2]int{1, 1}, [2]int{volumes.SharedZoneCount, volumes.PendingCopyCount})
		c.Sleep(3 * c.options.RepairDelay)
		volumes = c.getStatus().Volumes
		require.Zero(t, volumes.SharedZoneCount+volumes.PendingCopyCount)
	})
}

func TestLongRepairDelayKeepsNoOpenVolumeInOneZone(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.options.RepairDelay = time.Hour
		for index := range len(c.metadata) {
			name := fmt.Sprint("metadata-", index)
			c.metadata[name].Crash()
			c.startMetadata(name)
		}
		c.assignZones("east", "east", "west")
		c.Sleep(5 * time.Second)
		c.storage["storage-2"].Crash()
		c.writeObjects(1)
		c.startStorage("storage-2")
		c.Sleep(70 * time.Second)
		require.True(t, c.getMap().FindVolume(c.getAddress(c.written[0]).Volume).HasServer("storage-2"))
	})
}
