package gateway_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/object"
)

func TestRangeReaderFollowsARelocationThatSplitsItsPiece(t *testing.T) {
	runFixture(t, func(f *fixture) {
		large := strings.Repeat("x", object.MinPartBytes)
		f.requireResult(f.CompleteUpload(f.uploadParts("key", large, "abcdef")))
		version := f.requireContent("key", large+"abcdef")
		move := metadata.PieceMove{Old: version.Pieces[1]}
		for _, content := range []string{"ab", "cd", "ef"} {
			move.Replacement = append(move.Replacement, object.Piece{Volume: 2, Extent: uint64(len(f.data.bodies)), Length: 2})
			f.data.bodies = append(f.data.bodies, []byte(content))
		}
		owner, _ := f.findOwner("key")
		require.NoError(t, owner.Relocate(&f.scanEntries("key")[0], move))
		f.publishMap(func(next *clustermap.Map) { next.Volumes = next.Volumes.RemoveVolume(1) })

		reader, err := f.OpenObject(getName("key"), version, object.MinPartBytes+3, 2)
		require.NoError(t, err)
		defer reader.Close()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "de", string(content))
	})
}
