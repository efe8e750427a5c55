package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// A peer that has restarted reports that it is ready, although the metadata servers refuse its boot.
func TestBackendServerIsSafeToStopOnlyBesideAQuorumOfWitnesses(t *testing.T) {
	f := newFixture(t, shape{3, 3, 5, 3, 5})
	f.stopNodes("storage-3", "storage-4")
	status := f.buildStatus()
	require.True(t, status.FindNode("backend-1").SafeToStop)
	require.Contains(t, status.Hosts[0].StopRisk, "without storage-1, storage-3, storage-4")

	f.stopNodes("storage-1")
	require.Contains(t, f.buildStatus().FindNode("backend-1").StopRisk, "without storage-1, storage-3, storage-4")
}

func TestStorageServerIsSafeToStopOnlyBesideAWriteQuorumOfWitnesses(t *testing.T) {
	f := newFixture(t, shape{3, 3, 9, 3, 9})
	f.current.ClusterVersion, f.current.Volumes = 13, clustermap.Map{}.Volumes
	f.stopNodes("storage-1", "storage-2", "storage-3")
	status := f.buildStatus()
	require.Contains(t, status.FindNode("storage-6").StopRisk, "without storage-1, storage-2, storage-3, storage-6, too few witnesses")
	require.Empty(t, status.FindNode("storage-7").StopRisk)
}
