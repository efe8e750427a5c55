package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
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
