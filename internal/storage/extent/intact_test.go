package extent_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
)

func TestPieceIsIntactOnlyIfBothReplicasListAllOfItsRecords(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		stored := c.Write(100).Pieces
		require.Equal(t, []bool{false}, c.Client.FindIntactPieces(stored), "the volume is open")
		pieces := slices.Repeat(stored, 3)
		pieces[1].Length += record.PayloadSize
		pieces[2].Extent++
		c.SealVolume(volume)
		require.Equal(t, []bool{true, false, false}, c.Client.FindIntactPieces(pieces))

		for _, server := range c.Servers {
			require.True(t, server.Device.CorruptRecord(c.Gateway.Random))
		}
		_, err := c.Read(stored, 0, 100)
		require.Error(t, err)
		require.Equal(t, []bool{false}, c.Client.FindIntactPieces(stored), "the record is damaged")

		volume = c.AddVolume(0, 1)
		stored = c.Write(100).Pieces
		c.SealVolume(volume)
		require.Equal(t, []bool{true}, c.Client.FindIntactPieces(stored))
		c.Servers[1].Process.Crash()
		require.Equal(t, []bool{false}, c.Client.FindIntactPieces(stored), "a replica does not answer")
	})
}
