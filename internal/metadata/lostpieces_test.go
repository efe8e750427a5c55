package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

func TestCompletionReadsInFullOnlyThePiecesThatAreNotListedAsIntact(t *testing.T) {
	runFixture(t, keepOptions, func(f *fixture) {
		completion := f.storeUpload("key", 3)
		f.server.Watcher.(*clustermaptest.Watcher).UpdateMap(func(next *clustermap.Map) {
			next.Volumes = clustermap.NewVolumeList(clustermap.Volume{ID: 1, FormerServers: []string{"former"}})
		})
		f.intactExtents = []uint64{0, 2}
		f.requireStatus(statusOK, completion)
		require.Equal(t, map[uint64]int64{0: 1, 1: int64(len("part")), 2: 1}, f.readLengths)
	})
}
