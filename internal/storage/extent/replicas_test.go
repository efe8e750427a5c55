package extent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

// runForEachOfThreeReplicas calls test with each server of one open volume of three replicas.
func runForEachOfThreeReplicas(t *testing.T, test func(c *extenttest.Cluster, selectedIndex int)) {
	for index := range 3 {
		extenttest.Run(t, uint64(index), 3, func(c *extenttest.Cluster) {
			c.AddVolume(0, 1, 2)
			test(c, index)
		})
	}
}

func TestWriteWaitsForTheSlowestOfThreeReplicas(t *testing.T) {
	runForEachOfThreeReplicas(t, func(c *extenttest.Cluster, slowIndex int) {
		delayDisk(c.Servers[slowIndex], storagetest.OperationSync, func() time.Duration { return 30 * time.Millisecond })
		for _, size := range []int{1, 256<<10 + 1, 3<<20 + 5} {
			require.True(t, c.HasAllCopies(c.Write(size)), "size=%d", size)
		}
		c.Servers[slowIndex].Process.Crash()
		_, err := c.TryWrite(1)
		require.Error(t, err, "two of three replicas acknowledge no write")
	})
}

func TestReadNeedsOnlyOneOfThreeReplicas(t *testing.T) {
	faults := map[string]func(*extenttest.Server, record.Address){
		"crash":      func(server *extenttest.Server, _ record.Address) { server.Process.Crash() },
		"pause":      func(server *extenttest.Server, _ record.Address) { server.Process.Pause() },
		"corruption": func(server *extenttest.Server, address record.Address) { server.Device.SetStuckBit(address, true) },
	}
	for firstName, injectFirst := range faults {
		for secondName, injectSecond := range faults {
			runForEachOfThreeReplicas(t, func(c *extenttest.Cluster, intactIndex int) {
				piece := c.Write(100).Pieces[0]
				address := record.Address{Volume: piece.Volume, Extent: piece.Extent}
				injectFirst(c.Servers[(intactIndex+1)%3], address)
				injectSecond(c.Servers[(intactIndex+2)%3], address)
				for range 10 {
					startedAt := c.Now()
					c.RequireReadable()
					require.Less(t, c.Now()-startedAt, time.Second, "%s and %s", firstName, secondName)
				}
			})
		}
	}
}

func TestVerificationCoversEachOfThreeReplicas(t *testing.T) {
	runForEachOfThreeReplicas(t, func(c *extenttest.Cluster, damagedIndex int) {
		pieces := c.Write(100).Pieces
		c.SealVolume(pieces[0].Volume)
		require.Equal(t, []bool{true}, c.Client.FindIntactPieces(pieces))
		c.Servers[damagedIndex].Device.SetStuckBit(record.Address{Volume: pieces[0].Volume, Extent: pieces[0].Extent}, true)
		copies, err := c.Client.VerifyPiece(pieces[0])
		require.NoError(t, err)
		require.Len(t, copies, 3)
		for index, status := range copies {
			if index == damagedIndex {
				require.ErrorIs(t, status.Err, extent.ErrCorrupt)
			} else {
				require.NoError(t, status.Err)
			}
		}
		require.Equal(t, []bool{false}, c.Client.FindIntactPieces(pieces))
	})
}

// runWithFallback calls test with open volumes of two copies, of three, and of three that lacks the replica of the last server.
func runWithFallback(t *testing.T, test func(c *extenttest.Cluster, writeCopies func(int) clustermap.VolumeID, two, three, fallback clustermap.VolumeID)) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		two, three, fallback := c.AddVolume(0, 1), c.AddVolume(0, 1, 2), c.AddVolume(0, 1)
		c.ChangeVolume(three, func(volume *clustermap.Volume) { volume.Class = clustermap.ClassVolatile.WithCopyCount(3) })
		c.ChangeVolume(fallback, func(volume *clustermap.Volume) { volume.Class = clustermap.ClassStable.WithCopyCount(3) })
		test(c, func(copyCount int) clustermap.VolumeID {
			pieces, err := c.Client.Write(strings.NewReader("body"), 4, clustermap.ClassStable.WithCopyCount(copyCount))
			require.NoError(t, err)
			return pieces[0].Volume
		}, two, three, fallback)
	})
}

func TestBodyGetsThreeCopiesWhileThreeServersWork(t *testing.T) {
	runWithFallback(t, func(c *extenttest.Cluster, writeCopies func(int) clustermap.VolumeID, two, three, _ clustermap.VolumeID) {
		for _, delay := range []time.Duration{0, 1500 * time.Millisecond, 0} {
			delayDisk(c.Servers[2], storagetest.OperationSync, func() time.Duration { return delay })
			for range 5 {
				require.Equal(t, three, writeCopies(3), "delay=%v", delay)
				require.Equal(t, two, writeCopies(2))
			}
		}
	})
}

func TestBodyGetsTwoCopiesWhileTheThirdServerIsOutOfService(t *testing.T) {
	faults := map[string]func(*extenttest.Server){
		"crash": func(server *extenttest.Server) { server.Process.Crash() },
		"pause": func(server *extenttest.Server) { server.Process.Pause() },
		"stall": func(server *extenttest.Server) {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return time.Hour })
		},
	}
	for name, injectFault := range faults {
		runWithFallback(t, func(c *extenttest.Cluster, writeCopies func(int) clustermap.VolumeID, _, three, fallback clustermap.VolumeID) {
			require.Equal(t, three, writeCopies(3))
			injectFault(c.Servers[2])
			for range 20 {
				startedAt := c.Now()
				require.Equal(t, fallback, writeCopies(3), name)
				require.Less(t, c.Now()-startedAt, 3*time.Second, name)
				c.Sleep(500 * time.Millisecond)
			}
		})
	}
}
