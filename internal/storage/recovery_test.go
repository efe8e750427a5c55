package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

func waitUntilCaughtUp(c *extenttest.Cluster) {
	c.RequireSoon("every replica is caught up", func() bool {
		for _, server := range c.Servers {
			if statistics := server.GetStatistics(); statistics.CatchingUpVolumes+statistics.DamagedVolumes > 0 {
				return false
			}
		}
		return true
	})
}

func replaceServer(c *extenttest.Cluster, volume clustermap.VolumeID, replicaIndex int, target *extenttest.Server) {
	c.ChangeVolume(volume, func(entry *clustermap.Volume) { entry.Replicas[replicaIndex].Server = target.Name })
}

func TestRestartSealsBothReplicasAndCatchesUp(t *testing.T) {
	faults := map[string]func(*extenttest.Cluster, storagetest.Snapshot){
		"intact disk": func(*extenttest.Cluster, storagetest.Snapshot) {},
		"empty disk":  func(c *extenttest.Cluster, _ storagetest.Snapshot) { c.Servers[0].Device.Wipe() },
		"old disk":    func(c *extenttest.Cluster, old storagetest.Snapshot) { c.Servers[0].Device.RollBack(old) },
		"corruption": func(c *extenttest.Cluster, _ storagetest.Snapshot) {
			c.Servers[0].Device.CorruptRecord(c.Gateway.Random)
		},
		"old disk while both restart": func(c *extenttest.Cluster, old storagetest.Snapshot) {
			c.Servers[0].Device.RollBack(old)
			c.StartServer(c.Servers[1])
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
				volume := c.AddVolume(0, 1)
				c.Write(5000)
				old := c.Servers[0].Device.TakeSnapshot()
				c.Write(5000)
				c.Write(1500 << 10)
				c.Servers[0].Process.Crash()
				inject(c, old)
				c.StartServer(c.Servers[0])
				require.ErrorIs(t, sendAppend(c, c.Servers[0], createAppend(c, volume, 0)), storagerpc.ErrSealed)
				c.RequireReadable()
				waitUntilCaughtUp(c)
				require.True(t, c.HasAllCopies(c.Bodies...))
				require.ErrorIs(t, sendAppend(c, c.Servers[1], createAppend(c, volume, 0)), storagerpc.ErrSealed)
			})
		})
	}
}

func TestReplicaIsNoSourceUntilCaughtUp(t *testing.T) {
	extenttest.Run(t, 2, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Write(5000)
		old := c.Servers[0].Device.TakeSnapshot()
		newest := c.Write(5000)
		c.Servers[1].Process.LosePower()
		c.Servers[0].Device.RollBack(old)
		c.StartServer(c.Servers[0])
		c.SealVolume(volume)

		data, err := c.Read(c.Bodies[0].Pieces, 0, 5000)
		require.NoError(t, err, "a dead partner must not block reads of what is present")
		require.Equal(t, c.Bodies[0].Data, data)
		require.ErrorIs(t, c.CopyVolume(volume, c.Servers[2]), extenttest.ErrPartialCopy)

		c.StartServer(c.Servers[1])
		waitUntilCaughtUp(c)
		require.NoError(t, c.CopyVolume(volume, c.Servers[2]))
		require.True(t, c.Servers[2].HasPiece(newest.Pieces[0]))
	})
}

func TestPartialCopyHasWhatRemains(t *testing.T) {
	extenttest.Run(t, 3, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Write(5000)
		c.Servers[1].Process.LosePower()
		c.StartServer(c.Servers[0])
		c.SealVolume(volume)
		require.ErrorIs(t, c.CopyVolume(volume, c.Servers[2]), extenttest.ErrPartialCopy)
		replaceServer(c, volume, 1, c.Servers[2])
		waitUntilCaughtUp(c)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

func TestCatalogMakesRestartedReplicaASource(t *testing.T) {
	for name, seal := range map[string]func(*extenttest.Cluster){
		"sealed by the map": func(c *extenttest.Cluster) { c.Sleep(2 * c.ServerOptions.SealDelay) },
		"shut down":         func(c *extenttest.Cluster) { c.Servers[0].Shutdown(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 4, 3, func(c *extenttest.Cluster) {
				volume := c.AddVolume(0, 1)
				c.Write(5000)
				c.SealVolume(volume)
				seal(c)
				c.Servers[1].Process.LosePower()
				c.StartServer(c.Servers[0])
				require.NoError(t, c.CopyVolume(volume, c.Servers[2]))
				replaceServer(c, volume, 1, c.Servers[2])
				require.True(t, c.HasAllCopies(c.Bodies...))
			})
		})
	}
}

func TestCopyNeverDropsTheOnlyValidRecord(t *testing.T) {
	extenttest.Run(t, 5, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body := c.Write(50000)
		c.SealVolume(volume)
		c.Servers[0].Device.CorruptRecord(c.Gateway.Random)
		c.Servers[1].Process.Pause()
		require.ErrorIs(t, c.CopyVolume(volume, c.Servers[2]), extenttest.ErrPartialCopy)
		c.Servers[1].Process.Resume()
		require.NoError(t, c.CopyVolume(volume, c.Servers[2]))
		require.True(t, c.Servers[2].HasPiece(body.Pieces[0]))
	})
}

func TestCopyIsThrottled(t *testing.T) {
	extenttest.Run(t, 6, 3, func(c *extenttest.Cluster) {
		c.ServerOptions.TransferBytesPerSecond = 1 << 20
		c.StartServer(c.Servers[2])
		volume := c.AddVolume(0, 1)
		c.Write(4 << 20)
		require.ErrorIs(t, c.CopyVolume(volume, c.Servers[2]), storagerpc.ErrStaleCopy, "the volume is open")
		c.SealVolume(volume)
		startedAt := c.Now()
		require.NoError(t, c.CopyVolume(volume, c.Servers[2]))
		require.InDelta(t, 4, (c.Now() - startedAt).Seconds(), 0.5)
	})
}

func TestReplicasAreDeletedOnlyByNewerMap(t *testing.T) {
	extenttest.Run(t, 7, 4, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		piece := c.Write(5000).Pieces[0]
		requireHolders := func(expected ...bool) {
			t.Helper()
			c.Sleep(5 * time.Second)
			for index, server := range c.Servers {
				require.Equal(t, expected[index], server.HasPiece(piece), server.Name)
			}
		}
		c.SealVolume(volume)
		require.NoError(t, c.CopyVolume(volume, c.Servers[2]))
		require.NoError(t, c.CopyVolume(volume, c.Servers[3]))
		c.AddVolume(0, 1) // An unrelated change.
		c.StartServer(c.Servers[2])
		requireHolders(true, true, true, true)
		require.True(t, c.Servers[2].GetVolumeStatus(volume).Unlisted)

		replaceServer(c, volume, 0, c.Servers[2])
		requireHolders(false, true, true, false)
		c.Servers[1].Process.Crash()
		c.RemoveVolume(volume)
		c.StartServer(c.Servers[1])
		c.Sleep(storagerpc.ReadLeaseDuration)
		requireHolders(false, false, false, false)
	})
}

func TestVolumeOfUnknownMapIsKept(t *testing.T) {
	extenttest.Run(t, 8, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		piece := c.Write(5000).Pieces[0]
		c.Servers[0].Process.Crash()
		c.PublishMap(func(next *clustermap.Map) { next.Volumes, next.NextVolumeID = clustermap.VolumeList{}, 1 })
		c.StartServer(c.Servers[0])
		c.Sleep(5 * time.Second)
		require.True(t, c.Servers[0].HasPiece(piece))
	})
}

func TestRestartServesBeforeVolumesAreLoaded(t *testing.T) {
	extenttest.Run(t, 9, 2, func(c *extenttest.Cluster) {
		for range 200 {
			volume := c.AddVolume(0, 1)
			c.Write(100)
			c.SealVolume(volume)
		}
		startedAt := c.Now()
		for _, server := range c.Servers {
			server.Hook = func(storagetest.Operation) error { server.Process.Sleep(50 * time.Millisecond); return nil }
			c.StartServer(server)
		}
		c.AddVolume(0, 1)
		c.Write(100)
		data, err := c.Read(c.Bodies[0].Pieces, 0, 100)
		require.NoError(t, err)
		require.Equal(t, c.Bodies[0].Data, data)
		require.Less(t, c.Now()-startedAt, 2*time.Second)
		require.Positive(t, c.Servers[0].GetStatistics().CatchingUpVolumes)
	})
}

func TestCopyIsPartialWhileARecordIsUnreadable(t *testing.T) {
	extenttest.Run(t, 10, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		unreadable, intact := c.Write(100).Pieces[0], c.Write(100).Pieces[0]
		c.SealVolume(volume)
		c.Servers[1].Device.Wipe()
		c.Servers[0].Device.SetUnreadable(record.Address{Volume: volume, Extent: unreadable.Extent})
		c.StartServer(c.Servers[1])
		require.ErrorIs(t, c.CopyVolume(volume, c.Servers[2]), extenttest.ErrPartialCopy)
		require.True(t, c.Servers[1].HasPiece(intact) && c.Servers[2].HasPiece(intact))
	})
}
