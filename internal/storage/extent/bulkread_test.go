package extent_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
)

func TestManyPiecesShareACallAndNoWrongByteIsReturned(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		var reads []extent.PieceRead
		var bodies []extenttest.Body
		for _, size := range append(slices.Repeat([]int{1, 4088, 9000}, 20), 256<<10, 256<<10+1) {
			bodies = append(bodies, c.Write(size))
			reads = append(reads, extent.PieceRead{Piece: bodies[len(bodies)-1].Pieces[0], Destination: make([]byte, size)})
		}
		reads[0].Piece.Checksum++
		reads[1].Piece.Extent++
		reads[2].Piece.Volume++
		countUnread := func() (count int) {
			c.Client.ReadPieces(reads)
			for index, read := range reads {
				if read.IsRead {
					require.Equal(t, bodies[index].Data, read.Destination)
				} else {
					count++
				}
			}
			return count
		}
		require.Equal(t, 4, countUnread(), "three pointers are wrong, and one piece is too large")
		require.EqualValues(t, 1, c.Servers[0].GetStatistics().ReadCount+c.Servers[1].GetStatistics().ReadCount)

		for _, server := range c.Servers {
			for range 50 {
				require.True(t, server.Device.CorruptRecord(c.Gateway.Random))
			}
		}
		require.Greater(t, countUnread(), 4)
	})
}
