package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// fillingCluster runs the planner on servers whose open volumes of the stable class are full in each round.
type fillingCluster struct {
	manager *Planner
	view    storageView
	current *clustermap.Map
}

func newFillingCluster(serverCount int, diskBytes int64) *fillingCluster {
	options := GetDefaultOptions()
	options.VolumeCapacityBytes, options.MaxVolumeCapacityBytes = 256<<20, 16<<30
	c := &fillingCluster{view: newStorageView(serverCount, serverCount, 1)}
	c.manager = &Planner{repairs: &repairer{}, options: &options, runtime: newSeededRuntime()}
	draft := clustermap.NewDraft(&clustermap.Map{NextVolumeID: 1})
	for _, server := range c.view.servers {
		server.status.CapacityBytes, server.status.FreeBytes = diskBytes, diskBytes
		draft.RegisterStorageServer(server.StorageServer, 0)
	}
	c.current = &draft.Map
	c.runRound(func(*clustermap.Draft) {})
	return c
}

// runRound applies change, and then the planner's transitions.
func (c *fillingCluster) runRound(change transition) {
	draft := clustermap.NewDraft(c.current)
	change(draft)
	c.manager.volumes.followMap(new(draft.Map))
	for _, planned := range c.manager.planVolumes(c.manager.volumes.current, c.view) {
		planned(draft)
	}
	c.current = &draft.Map
}

// sealVolumes seals the open volumes of the stable class with filledPercent of their capacity, and returns the size of one copy.
func (c *fillingCluster) sealVolumes(filledPercent int64) (writtenBytes int64) {
	c.runRound(func(draft *clustermap.Draft) {
		for _, volume := range c.listOpenVolumes(clustermap.ClassStable) {
			size := volume.CapacityBytes * filledPercent / 100
			for _, server := range c.view.getReplicas(volume) {
				server.status.UsedBytes, server.status.FreeBytes = server.status.UsedBytes+size, server.status.FreeBytes-size
			}
			writtenBytes += size
			draft.SealVolume(volume.ID)
		}
	})
	return writtenBytes
}

func (c *fillingCluster) fillTo(byteCount int64) {
	for byteCount > 0 {
		byteCount -= c.sealVolumes(100)
	}
}

func (c *fillingCluster) listOpenVolumes(class clustermap.VolumeClass) (open []*clustermap.Volume) {
	for volume := range c.current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		if volume.Class == class {
			open = append(open, volume)
		}
	}
	return open
}

func (c *fillingCluster) requireCapacity(t *testing.T, class clustermap.VolumeClass, expectedBytes int64) {
	t.Helper()
	require.NotEmpty(t, c.listOpenVolumes(class))
	for _, volume := range c.listOpenVolumes(class) {
		require.Equal(t, expectedBytes, volume.CapacityBytes)
	}
}

// The target of 30 billion objects is 276 TB on 400 disks of 1.7 TB. This is a tenth of each count.
func TestNumberOfVolumesFollowsTheServers(t *testing.T) {
	for _, diskBytes := range []int64{170e9, 1700e9} {
		c := newFillingCluster(40, diskBytes)
		c.fillTo(diskBytes * 40 * 81 / 100 / 2)
		t.Logf("disks of %d GB: %d volumes", diskBytes/1e9, c.current.Volumes.CountVolumes())
		require.Less(t, c.current.Volumes.CountVolumes(), 40*125)
		c.requireCapacity(t, clustermap.ClassStable, diskBytes/grownVolumesPerDisk)
		c.requireCapacity(t, clustermap.ClassVolatile, 256<<20)
	}
}

func TestVolumesStaySmallOnLargeDisksWithLittleData(t *testing.T) {
	c := newFillingCluster(3, 20e12)
	c.fillTo(10 << 30)
	c.requireCapacity(t, clustermap.ClassStable, 256<<20)
	for range 200 { // Each restart of a server seals its volumes.
		c.sealVolumes(0)
	}
	c.requireCapacity(t, clustermap.ClassStable, 256<<20)
	c.fillTo(2 << 40)
	c.requireCapacity(t, clustermap.ClassStable, 16<<30)
}

func TestLargeOpenVolumesAreReplacedOnceTheirDataIsGone(t *testing.T) {
	c := newFillingCluster(3, 2<<40)
	c.fillTo(1 << 40)
	nextID := c.current.NextVolumeID
	c.runRound(func(*clustermap.Draft) {})
	require.Equal(t, nextID, c.current.NextVolumeID)
	for range 3 { // The volumes that a round seals count for their class until the next one condemns them.
		c.runRound(func(draft *clustermap.Draft) {
			for volume := range c.current.Volumes.IterateVolumes(clustermap.VolumeSealed) {
				draft.CondemnVolume(volume.ID)
			}
		})
	}
	c.requireCapacity(t, clustermap.ClassStable, 256<<20)
}
