package restore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/datadir"
	"tenure/internal/platform/clusterversion"
)

// createUpgradedSite returns a site whose directories have the latest format.
func createUpgradedSite(t *testing.T) site {
	s := createSite(t)
	settings := s.loadSettings()
	for _, node := range settings.Nodes {
		if node.DataDirectory != "" {
			directory, err := datadir.Open(node.DataDirectory, datadir.Identity{ClusterID: settings.Cluster.ID, Node: node.Name, Role: string(node.Role)})
			require.NoError(t, err)
			require.NoError(t, errors.Join(directory.SaveClusterVersion(clusterversion.Latest), directory.Close()))
		}
	}
	return s
}

// applyRecovery stamps the directories as 'tenure recover' does, and returns the plan.
func (s site) applyRecovery(absentNames ...string) *Plan {
	host := s.openHost()
	plan, err := NewPlan(host.Settings, host.Describe(), absentNames)
	require.NoError(s.t, err)
	plan.IsRecovery = true
	for _, directory := range host.Directories {
		if !slices.Contains(absentNames, directory.Node.Name) {
			ancestry, err := directory.ReadAncestry()
			require.NoError(s.t, err)
			plan.AddAncestry(ancestry)
		}
	}
	require.NoError(s.t, host.Apply(plan, nil))
	return plan
}

func TestAbsentStorageDiskIsAdmittedAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	const lateName = "storage-3"
	s := createUpgradedSite(t)
	mountedPath, unmountedPath := filepath.Join(s.path, lateName), filepath.Join(t.TempDir(), lateName)
	require.NoError(t, os.Rename(mountedPath, unmountedPath))
	var plan *Plan
	for range 2 {
		plan = s.applyRecovery(lateName)
		s.requireAllNodesStart(plan.ClusterID)
	}
	require.NoError(t, os.Rename(unmountedPath, mountedPath))
	require.NoError(t, s.openHost().Apply(plan, nil))
	require.NoError(t, s.runNode(lateName))
}

// A restored copy allocates the same volume IDs as its original.
func TestRecoveryAdmitsNoDiskFromBeforeARestore(t *testing.T) {
	t.Parallel()
	const lateName = "storage-3"
	original := createUpgradedSite(t)
	original.requireAllNodesStart(original.applyRecovery().ClusterID)
	original.markDirectories("first")
	restored := original.copyAll()
	plan := restored.requirePlan()
	require.NoError(t, restored.openHost().Apply(plan, nil))
	restored.requireAllNodesStart(plan.ClusterID)
	original.copyTo(restored, lateName)
	restored.applyRecovery(lateName)
	require.ErrorIs(t, restored.runNode(lateName), datadir.ErrForeign)
}

func TestRecoveryIsRepeatedAfterOnlySomeNodesHaveStarted(t *testing.T) {
	t.Parallel()
	s := createUpgradedSite(t)
	s.applyRecovery()
	require.NoError(t, s.runNode("backend-1"))
	s.applyRecovery()
	s.requireAllNodesStart(s.applyRecovery().ClusterID) // The command may also be repeated before any further start.
}

func TestRecoveryRefusesABackendDiskThatHasMissedAnother(t *testing.T) {
	t.Parallel()
	s := createUpgradedSite(t)
	s.applyRecovery("backend-2")
	require.NoError(t, s.runNode("backend-1"))
	host := s.openHost()
	_, err := NewPlan(host.Settings, host.Describe(), nil)
	require.ErrorContains(t, err, "different cluster IDs")
}

func TestOnlyStorageDiskThatHasStartedIsAdmittedAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	const lateName = "storage-1"
	s := createUpgradedSite(t)
	s.applyRecovery()
	require.NoError(t, s.runNode(lateName))
	s.applyRecovery(lateName)
	require.NoError(t, s.runNode(lateName))
}

// The commands of cluster version 12 refuse a document with an unknown field.
func TestDescriptionsHaveNoNewFieldBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	s := createSite(t)
	s.applyRecovery()
	require.NoError(t, s.runNode("backend-1"))
	for _, description := range s.openHost().Describe() {
		require.Empty(t, description.RecoveredIDs+description.StampedClusterID, description.Node)
	}
}
