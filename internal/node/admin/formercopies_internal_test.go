package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestPieceIsNotLostWhileAFormerServerMayHoldIt(t *testing.T) {
	t.Parallel()
	for _, isDeclaredLost := range []bool{false, true} {
		current := &clustermap.Map{StorageServers: []clustermap.StorageServer{{Node: clustermap.Node{Name: "a"}, Lost: isDeclaredLost}}}
		current.Volumes = current.Volumes.PutVolume(clustermap.Volume{ID: 1, FormerServers: []string{"a"}})
		piece := Piece{Volume: 1, Copies: []Copy{{Server: "b", State: CopyDamaged}, {Server: "c", State: CopyDamaged}}}
		piece.addFormerCopies(current)
		var report CheckReport
		*report.selectCount(&piece)++
		require.Equal(t, isDeclaredLost, report.LostCount == 1)
		require.Equal(t, !isDeclaredLost, report.UnreachableCount == 1)
	}
}
