package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// listOpenVolumesInOneZone returns the IDs of the open volumes whose servers share a zone, by class.
func (c *cluster) listOpenVolumesInOneZone() map[clustermap.VolumeClass][]clustermap.VolumeID {
	ids := map[clustermap.VolumeClass][]clustermap.VolumeID{}
	for volume := range c.getMap().Volumes.IterateVolumes() {
		var zones []string
		for name, zone := range c.zones {
			if volume.HasServer(name) {
				zones = append(zones, zone)
			}
		}
		if volume.State == clustermap.VolumeOpen && len(slices.Compact(zones)) == 1 {
			ids[volume.Class] = append(ids[volume.Class], volume.ID)
		}
	}
	return ids
}

func TestEmptyVolumesLeaveAZoneOnceAnotherHasSpace(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 1}, func(c *cluster) {
		c.assignZones("east", "east", "east", "east", "east")
		require.NotEmpty(t, c.listOpenVolumesInOneZone())
		c.assignZones("east", "east", "east", "west", "west")
		require.Empty(t, c.listOpenVolumesInOneZone())
		c.waitUntilRepaired(5 * time.Second)
		for _, name := range []string{"storage-0", "storage-1", "storage-2"} {
			c.storage[name].Crash()
		}
		c.Sleep(2 * time.Second)
		require.Zero(t, c.getStatus().Volumes.UnavailableCount)
	})
}

func TestOneStandbyVolumeStaysOpenBesideTheOnlyHostOfAnotherZone(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 1}, func(c *cluster) {
		c.assignZones("east", "east", "east", "east", "west")
		c.Sleep(5 * time.Second)
		standbys, nextID := c.listOpenVolumesInOneZone(), c.getMap().NextVolumeID
		require.Len(t, standbys[clustermap.ClassStable], 1)
		require.Len(t, standbys[clustermap.ClassVolatile], 1)
		c.Sleep(time.Minute)
		require.Equal(t, nextID, c.getMap().NextVolumeID, "an idle cluster allocates no volume")

		for _, name := range []string{"storage-0", "storage-1", "storage-2", "storage-3"} {
			c.storage[name].Crash()
		}
		c.Sleep(2 * c.options.RepairDelay)
		require.Empty(t, c.listOpenVolumesInOneZone(), "collection removes a volume only after its seal")
	})
}
