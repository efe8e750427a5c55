package extent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
