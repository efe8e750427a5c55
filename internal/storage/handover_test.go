package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
)

// Both listed replicas list the record, and neither holds it.
func TestMovedReplicaHandsOverARecordThatIsListedButMissing(t *testing.T) {
	for name, isKnownDamaged := range map[string]bool{"its copy is intact": false, "its copy once failed a read": true} {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
				volume, moved, kept, target := c.AddVolume(0, 1), c.Servers[0], c.Servers[1], c.Servers[2]
				piece := c.Write(5000).Pieces[0]
				address := record.Address{Volume: volume, Extent: piece.Extent}
				c.SealVolume(volume)
				c.Sleep(5 * time.Second)
				kept.Device.EraseRecord(address)
				if isKnownDamaged {
					moved.Device.SetStuckBit(address, true)
					_, err := c.Read(c.Bodies[0].Pieces, 0, 5000)
					require.Error(t, err)
					c.Sleep(time.Second)
				}
				moved.Process.Crash()
				moved.Device.SetStuckBit(address, false)
				replaceServer(c, volume, 0, target)
				c.RequireSoon("the target is caught up", func() bool { return target.GetVolumeStatus(volume).CaughtUp })
				c.Sleep(time.Second)
				c.StartServer(target)
				c.StartServer(kept)
				c.StartServer(moved)
				c.RequireSoon("the moved replica is deleted", func() bool { return !moved.HasPiece(piece) })
				require.True(t, c.HasAllCopies(c.Bodies...))
			})
		})
	}
}
