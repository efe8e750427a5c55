package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// Bug 1513.
func TestStatusWarnsOfDeletedBodiesThatStayInTheArchive(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.current.Backup = &clustermap.Backup{IsRunning: true, Settings: clustermap.BackupSettings{ClusterID: f.settings.Cluster.ID}}
	require.NotContains(t, f.readWithPassword(t), "deleted objects stay")
	f.current.Backup.Progress.PostponedPackCount = 3
	require.Contains(t, f.readWithPassword(t), "deleted objects stay in 3 files of the archive")
}
