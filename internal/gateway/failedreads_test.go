package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

func TestMapShowsAVersionAsLost(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "blob", "", unconditional))
		version := f.requireContent("key", "blob")
		require.False(t, f.MayBeLost(version))
		f.loseVolume()
		require.True(t, f.MayBeLost(version))
		require.True(t, f.MayBeLost(&object.Object{Pieces: []object.Piece{{Volume: clustermap.LostVolumeID, Length: 1}}}))
	})
}

func TestFailedReadShowsAVersionAsLost(t *testing.T) {
	for _, isProven := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			put := newPut("key", "blob", "", unconditional)
			f.requirePut(put)
			version := f.requireContent("key", "blob")
			if isProven {
				f.data.lostExtents = []uint64{version.Pieces[0].Extent}
			} else {
				f.data.unreachableBody, f.data.waitForTimeout = "blob", func() {}
			}
			require.Error(t, getError(f.OpenObject(put.Name, version, 0, version.Size)))
			require.True(t, f.MayBeLost(version))
			f.data.unreachableBody = ""
			f.requirePut(newPut("key", "blob", "", unconditional))
			require.False(t, f.MayBeLost(f.requireContent("key", "blob")), "an upload has repaired it")
			f.Sleep(11 * time.Minute)
			require.Equal(t, isProven, f.MayBeLost(version))
		})
	}
}
