package extent_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
)

func TestBodyOfAnUnknownSizeIsStoredWhole(t *testing.T) {
	const chunkBytes = 256 * record.PayloadSize
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		for index, size := range []int{1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 2 * chunkBytes, 17 << 20} {
			data := c.GenerateData(size)
			pieces, err := c.Client.Write(bytes.NewReader(data), object.UnknownSize, clustermap.VolumeClass(0))
			require.NoError(t, err)
			require.LessOrEqual(t, len(pieces), 6)
			stored, err := c.Read(pieces, 0, size)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, stored), "size=%d", size)
			require.EqualValues(t, index+1, c.Client.GetStatistics().WriteCount)
		}
	})
}

func TestBodyOfAnUnknownSizeEndsOnlyAtEOF(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		body := io.MultiReader(bytes.NewReader(c.GenerateData(3<<20)), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := c.Client.Write(body, object.UnknownSize, clustermap.VolumeClass(0))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}
