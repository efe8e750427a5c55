package collector

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

const testPartBytes = maxPackedPieceBytes + 1

// putMultipartObject commits an object of object.MaxPartNumber pieces. It has partCount of them in each of two condemned volumes, which it returns.
func (c *fakeCluster) putMultipartObject(partCount int) (volumes [2]clustermap.VolumeID) {
	var pieces []object.Piece
	for index := range volumes {
		for range partCount {
			written, err := c.Write(bytes.NewReader(bytes.Repeat([]byte{byte(len(pieces))}, testPartBytes)), testPartBytes, clustermap.ClassStable)
			require.NoError(c.t, err)
			pieces = append(pieces, written...)
		}
		volumes[index] = c.sealOpenVolume()
	}
	pieces = append(pieces, slices.Repeat(c.uploadBody("parts").Object.Pieces, object.MaxPartNumber-len(pieces))...)
	c.owners[0].putEntry(metadatarpc.Entry{Bucket: testBucket, Key: "parts", Object: object.Object{Pieces: pieces}})
	_, err := c.Submit(func(draft *clustermap.Draft) {
		draft.CondemnVolume(volumes[0])
		draft.CondemnVolume(volumes[1])
	})
	require.NoError(c.t, err)
	return volumes
}

// verifyAndDeleteMultipartObject checks the first partCount pieces of the object of putMultipartObject.
func (c *fakeCluster) verifyAndDeleteMultipartObject(partCount int) {
	for index, piece := range c.owners[0].entries["parts"].Object.Pieces[:partCount] {
		require.True(c.t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, testPartBytes), c.volumes[piece.Volume][piece.Offset:][:piece.Length]), "index=%d", index)
	}
	delete(c.owners[0].entries, "parts")
}

func TestPartsOfALargeEntryShareTheirCommits(t *testing.T) {
	const partCount = 100
	options := GetDefaultOptions()
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.beforeOpen = func() { c.Sleep(time.Millisecond) }
		for _, volume := range c.putMultipartObject(partCount) {
			c.waitForRemoval(volume)
		}
		require.LessOrEqual(t, c.owners[0].relocationCount, 2, "each commit logs the whole entry")
		require.EqualValues(t, 2*partCount*testPartBytes, c.owners[0].collector.GetStatistics().RelocatedBytes)
		c.verifyAndDeleteMultipartObject(2 * partCount)
	})
}

func TestSlowCopiesOfPartsAreCommittedWithinTheGracePeriod(t *testing.T) {
	options := GetDefaultOptions()
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.beforeOpen = func() { c.Sleep(time.Second) }
		c.putMultipartObject(50)
		c.Sleep(options.GracePeriod / 2)
		require.Positive(t, c.owners[0].relocationCount)
		delete(c.owners[0].entries, "parts")
	})
}

func TestUnreadablePartKeepsOnlyItsVolume(t *testing.T) {
	const partCount = 5
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.unreadable = object.Piece{Volume: c.getOpenVolume(), Offset: 2 * testPartBytes, Length: testPartBytes}
		volumes := c.putMultipartObject(partCount)
		c.waitForRemoval(volumes[1])
		c.requireLastingState(volumes[0], clustermap.VolumeCondemned)
		c.unreadable = object.Piece{}
		c.waitForRemoval(volumes[0])
		c.verifyAndDeleteMultipartObject(2 * partCount)
	})
}
