package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
)

func TestSupersededProcessAcceptsNoLaterVolume(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		superseded := c.Servers[0]
		c.PublishMap(func(next *clustermap.Map) {
			next.StorageServers = slices.Clone(next.StorageServers)
			next.FindStorageServer(superseded.Name).BootID++
		})
		volume := c.AddVolume(0, 1)
		c.Sleep(time.Second)
		require.Error(t, sendAppend(c, superseded, createAppend(c, volume, 0)))
		require.Equal(t, storagerpc.VolumeStatus{}, superseded.GetVolumeStatus(volume))
	})
}

func TestTwoReplacementDisksNeverCatchUpFromEachOther(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Write(5000)
		c.SealVolume(volume)
		hidden := c.Servers[0].Device.TakeSnapshot()
		for _, server := range c.Servers[:2] {
			server.Process.Crash()
			server.Device.Wipe()
		}
		c.StartServer(c.Servers[0])
		c.StartServer(c.Servers[1])
		c.Sleep(10 * time.Second)
		require.False(t, c.Servers[0].GetVolumeStatus(volume).CaughtUp || c.Servers[1].GetVolumeStatus(volume).CaughtUp)

		c.Servers[0].Process.Crash()
		c.Servers[0].Device.RollBack(hidden)
		c.StartServer(c.Servers[0])
		waitUntilCaughtUp(c)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

// The map moves a replica although both listed servers wrongly regard an older state as complete.
func TestMovedReplicaIsDeletedOnlyAfterBothReplicasHaveItsRecords(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		volume, moved, target := c.AddVolume(0, 1), c.Servers[0], c.Servers[2]
		c.Write(5000)
		old := c.Servers[1].Device.TakeSnapshot()
		newest := c.Write(1500 << 10)
		c.SealVolume(volume)
		complete := moved.Device.TakeSnapshot()
		for _, server := range c.Servers[:2] {
			server.Process.Crash()
			server.Device.RollBack(old)
		}
		c.StartServer(moved)
		c.StartServer(c.Servers[1])
		waitUntilCaughtUp(c)
		moved.Process.Crash()
		replaceServer(c, volume, 0, target)
		c.RequireSoon("the target is caught up", func() bool { return target.GetVolumeStatus(volume).CaughtUp })
		require.False(t, c.HasAllCopies(newest))

		target.Process.Crash()
		moved.Device.RollBack(complete)
		c.StartServer(moved)
		c.Sleep(20 * time.Second)
		require.True(t, moved.HasPiece(newest.Pieces[0]), "one listed replica still lacks the records")
		c.StartServer(target)
		c.RequireSoon("the moved replica is deleted", func() bool { return !moved.HasPiece(newest.Pieces[0]) })
		require.True(t, c.HasAllCopies(c.Bodies...))

		// The catalogs list the restored records, so a later catch-up copies them.
		c.StartServer(target)
		c.Servers[1].Process.Crash()
		c.Servers[1].Device.Wipe()
		c.StartServer(c.Servers[1])
		waitUntilCaughtUp(c)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

// The disk has a sealed replica under an ID that a rolled-back map allocates again.
func TestStoredReplicaIsNeverOpenedAsANewVolume(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		c.Write(5000)
		c.SealVolume(volume)
		c.Sleep(10 * time.Second)
		server.Process.Crash()
		c.PublishMap(func(next *clustermap.Map) { next.Volumes, next.NextVolumeID = clustermap.VolumeList{}, volume })
		c.StartServer(server)
		c.Sleep(time.Second)
		require.Equal(t, volume, c.AddVolume(0, 1))
		c.Sleep(time.Second)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, 0)), storagerpc.ErrSealed)
	})
}
