package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
)

// Bug 1346. The points of rounds 3 and 4 share a run, and that of round 5 has merged it, so it needs the same pack.
func TestPruningPassesADamagedPoint(t *testing.T) {
	for _, keepsBlocks := range []bool{false, true} {
		target, bodies := storetest.NewMemory(), map[string][]byte{"kept": []byte("in rounds 3 to 5")}
		deleted := writePoint(t, target, 1, writeRun(t, target, 1, map[string][]byte{"deleted": []byte("in round 1")}))
		intact := writePoint(t, target, 2, writeRun(t, target, 2, map[string][]byte{"intact": []byte("in round 2")}))
		runs := writeRun(t, target, 3, bodies)
		points := []*Point{intact, writePoint(t, target, 3, runs), writePoint(t, target, 4, runs)}
		iterator, blocks := NewIterator(target, runs), NewFileWriter(target, FileRuns, 5, 1000, func() uint64 { return 5 })
		require.True(t, iterator.SeekGE(nil))
		writer := NewRunWriter(blocks, 300, nil)
		require.NoError(t, writer.AddEntry(iterator.GetEntry()))
		merged, err := writer.Finish()
		require.NoError(t, err)
		_, _, err = blocks.Finish()
		require.NoError(t, err)
		points = append(points, writePoint(t, target, 5, merged))

		content, err := target.Get(runs[0].Files.File.GetName(), 0, 0)
		require.NoError(t, err)
		if content = content[:runs[0].Files.Offset]; !keepsBlocks {
			content = nil
		}
		require.NoError(t, target.Put(runs[0].Files.File.GetName(), content))
		_, err = Prune(target, wholeChain, clustermap.ClusterTime(4), time.Now())
		require.NoError(t, err)

		expected := []*Point{points[2], points[3]}
		if !keepsBlocks {
			expected = slices.Insert(expected, 0, intact)
		}
		ids, err := ListPoints(target)
		require.NoError(t, err)
		require.Len(t, ids, len(expected))
		for index, point := range expected {
			require.Equal(t, point.GetID(), ids[index])
			_, err := readBodies(target, NewIterator(target, point.Shards[0].Runs), "")
			require.Equal(t, !keepsBlocks && point.Round == 4, err != nil, "keepsBlocks=%t round=%d: %v", keepsBlocks, point.Round, err)
		}
		missing, err := ListMissingFiles(target, deleted)
		require.NoError(t, err)
		require.NotEmpty(t, missing)
	}
}
