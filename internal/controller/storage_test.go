package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func countVolumes(current *clustermap.Map, matches func(*clustermap.Volume) bool) (count int) {
	for volume := range current.Volumes.IterateVolumes() {
		if matches(volume) {
			count++
		}
	}
	return count
}

func (c *cluster) waitUntilEmpty(name string, timeout time.Duration) {
	c.t.Helper()
	c.waitForMap(timeout, "the storage server still holds replicas", func(current *clustermap.Map) bool {
		return countVolumes(current, func(volume *clustermap.Volume) bool { return volume.HasServer(name) }) == 0
	})
}

func findStorageStatus(status *controllerrpc.Status, name string) controllerrpc.StorageStatus {
	return status.StorageServers[slices.IndexFunc(status.StorageServers, func(server controllerrpc.StorageStatus) bool { return server.Server.Name == name })]
}

func TestFullVolumesAreReplacedWithoutDelayingWrites(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.Less(t, c.measureOutage(func() { c.Sleep(12 * time.Second) }), releaseLimit)
		status := c.getStatus()
		require.GreaterOrEqual(t, status.Volumes.SealedCount, 6)
		require.Equal(t, 6, status.Volumes.OpenCount, "each pair has one open volume of each class")
	})
}

func TestLostStorageServerIsRepairedAfterTheDelay(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 2, storageCount: 5, gatewayCount: 1}, func(c *cluster) {
		require.Less(t, c.measureOutage(func() {
			c.Sleep(2 * time.Second)
			c.storage["storage-0"].LosePower()
			c.Sleep(c.options.RepairDelay - time.Second)
		}), time.Second)
		status := c.getStatus()
		lost := findStorageStatus(status, "storage-0")
		require.Zero(t, lost.OpenVolumeCount)
		require.Positive(t, lost.VolumeCount, "repair must wait for the delay")
		require.Equal(t, lost.VolumeCount, status.Volumes.DegradedCount)
		volumes := c.getMap().Volumes.ListVolumes()
		volume := volumes[slices.IndexFunc(volumes, func(volume clustermap.Volume) bool { return volume.HasServer("storage-0") })]
		partner := slices.DeleteFunc(volume.ListServers(), func(name string) bool { return name == "storage-0" })[0]
		require.NotEmpty(t, findStorageStatus(status, partner).StopRisk)

		c.metadata[c.findMember(true)].Crash()
		c.waitUntilEmpty("storage-0", 3*c.options.RepairDelay)
		c.Sleep(time.Second)
		status = c.getStatus()
		require.Zero(t, status.Volumes.DegradedCount)
		require.Empty(t, findStorageStatus(status, partner).StopRisk)
		c.storage[partner].Crash()
		c.verifyWrittenObjects()
	})
}

func TestDrainedStorageServerIsRemovedOnceStopped(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.Less(t, c.measureOutage(func() {
			c.Sleep(time.Second)
			require.NoError(t, c.getClient().DrainServer("storage-1"))
			c.waitUntilEmpty("storage-1", 10*time.Second)
		}), releaseLimit)
		status := c.getStatus()
		require.Empty(t, findStorageStatus(status, "storage-1").StopRisk)
		require.NotEmpty(t, findStorageStatus(status, "storage-0").StopRisk)
		c.storage["storage-1"].Crash()
		c.waitForMap(time.Second, "the server is still listed", func(current *clustermap.Map) bool { return len(current.StorageServers) == 2 })
		c.storage["storage-0"].Crash()
		c.verifyWrittenObjects()
	})
}

func TestDrainingServersTakeWritesAsALastResort(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.Less(t, c.measureOutage(func() {
			require.NoError(t, c.getClient().DrainServer("storage-1"))
			require.NoError(t, c.getClient().DrainServer("storage-2"))
			c.Sleep(time.Second)
			c.storage["storage-0"].Crash()
			c.startStorage("storage-0")
			c.Sleep(3 * time.Second)
		}), time.Second)
		require.NoError(t, c.getClient().CancelDrain("storage-1"))
		c.waitUntilEmpty("storage-2", 30*time.Second)
		c.verifyWrittenObjects()
	})
}

func TestRepairSurvivesTheLossOfItsTarget(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 5, gatewayCount: 1}, func(c *cluster) {
		c.measureOutage(func() { c.Sleep(2 * time.Second) })
		c.storage["storage-1"].Pause()
		require.NoError(t, c.getClient().DrainServer("storage-0"))
		c.Sleep(4 * time.Second)
		c.storage["storage-1"].Resume()
		c.waitUntilEmpty("storage-0", 30*time.Second)
		c.storage["storage-0"].Crash()
		c.storage["storage-2"].Crash()
		c.verifyWrittenObjects()
	})
}

func TestFullStorageServerGetsNoVolumes(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.devices["storage-2"].SetCapacity(0)
		require.Less(t, c.measureOutage(func() { c.Sleep(5 * time.Second) }), time.Second)
		require.Zero(t, findStorageStatus(c.getStatus(), "storage-2").OpenVolumeCount)
	})
}
