package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

// TestWritesToThreeReplicasSurviveRandomDoubleFaults loses the data of two servers at a time, while writes and moves continue.
func TestWritesToThreeReplicasSurviveRandomDoubleFaults(t *testing.T) {
	const serverCount = 5
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			extenttest.Run(t, seed, serverCount, func(c *extenttest.Cluster) {
				setLossyConditions(c)
				stopWriters := startWriters(c)
				snapshots := make([]storagetest.Snapshot, serverCount)
				for range 8 {
					order := c.GetRandom().Perm(serverCount)
					c.AddVolume(order[:3]...)
					c.AddVolume(order[2:]...)
					c.Sleep(c.DrawDuration(0, 300*time.Millisecond))
					order = c.GetRandom().Perm(serverCount)
					if c.DrawChance(0.3) {
						moveRandomReplica(c, c.Servers[order[0]])
					} else {
						loseDataOfServers(c, order[:2], snapshots)
					}
					waitUntilCaughtUp(c)
				}
				stopWriters()
				require.Greater(t, len(c.Bodies), 20)
				require.True(t, c.HasAllCopies(c.Bodies...))
				c.RequireReadable()
			})
		})
	}
}

// loseDataOfServers restarts the servers with indexes on an empty disk, or on the snapshot of their previous restart.
func loseDataOfServers(c *extenttest.Cluster, indexes []int, snapshots []storagetest.Snapshot) {
	for _, index := range indexes {
		server, older := c.Servers[index], snapshots[index]
		snapshots[index] = server.Device.TakeSnapshot()
		server.Process.LosePower()
		if c.DrawChance(0.5) {
			server.Device.Wipe()
		} else {
			server.Device.RollBack(older)
		}
	}
	for _, index := range indexes {
		c.StartServer(c.Servers[index])
	}
}

func TestTwoOldDisksOfThreeDoNotCatchUpFromEachOther(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1, 2)
		c.Write(100)
		snapshots := []storagetest.Snapshot{c.Servers[0].Device.TakeSnapshot(), c.Servers[1].Device.TakeSnapshot()}
		c.Write(100)
		for _, server := range c.Servers {
			server.Process.LosePower()
		}
		for index, old := range snapshots {
			c.Servers[index].Device.RollBack(old)
			c.StartServer(c.Servers[index])
		}
		c.Sleep(time.Minute)
		require.False(t, c.Servers[0].GetVolumeStatus(volume).CaughtUp || c.Servers[1].GetVolumeStatus(volume).CaughtUp)
		c.StartServer(c.Servers[2])
		waitUntilCaughtUp(c)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

func TestRefillWaitsForNoSilentReplicaWhileAnotherIsCaughtUp(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		for range 100 {
			volume := c.AddVolume(0, 1, 2)
			c.Write(100)
			c.SealVolume(volume)
		}
		c.Servers[0].Process.Pause()
		c.Servers[2].Process.LosePower()
		c.Servers[2].Device.Wipe()
		c.StartServer(c.Servers[2])
		startedAt := c.Now()
		c.RequireSoon("the disk is refilled", func() bool { return c.Servers[2].GetStatistics().CatchingUpVolumes == 0 })
		require.Less(t, c.Now()-startedAt, 3*c.ServerOptions.PeerTimeout)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

func TestRecordIsRepairedFromTheOnlyIntactOfThreeReplicas(t *testing.T) {
	for intactIndex := range 3 {
		extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
			volume := c.AddVolume(0, 1, 2)
			piece := c.Write(100).Pieces[0]
			for _, offset := range []int{1, 2} {
				c.Servers[(intactIndex+offset)%3].Device.EraseRecord(record.Address{Volume: volume, Extent: piece.Extent})
			}
			_, err := c.Client.VerifyPiece(piece)
			require.NoError(t, err)
			waitUntilCaughtUp(c)
			require.True(t, c.HasAllCopies(c.Bodies...))
			for _, server := range c.Servers {
				require.Zero(t, server.GetStatistics().LostRecordCount)
			}
		})
	}
}

func TestMovedReplicaIsKeptUntilEachOfThreeReplicasHasItsRecords(t *testing.T) {
	for _, absentIndex := range []int{1, 2, 3} {
		extenttest.Run(t, 1, 4, func(c *extenttest.Cluster) {
			volume, moved, absent := c.AddVolume(0, 1, 2), c.Servers[0], c.Servers[absentIndex]
			piece := c.Write(100).Pieces[0]
			c.SealVolume(volume)
			absent.Process.Crash()
			replaceServer(c, volume, 0, c.Servers[3])
			c.Sleep(time.Minute)
			require.True(t, moved.HasPiece(piece), "absent_index=%d", absentIndex)
			c.StartServer(absent)
			c.RequireSoon("the moved replica is deleted", func() bool { return !moved.HasPiece(piece) })
			require.True(t, c.HasAllCopies(c.Bodies...))
		})
	}
}
