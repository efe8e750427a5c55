package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// applyRecovery stamps the directories as 'tenure recover' does, and returns the plan.
func (s site) applyRecovery(absentNames ...string) *Plan {
	host := s.openHost()
	plan, err := NewPlan(host.Settings, host.Describe(), absentNames)
	require.NoError(s.t, err)
	plan.IsRecovery = true
	require.NoError(s.t, host.Apply(plan, nil))
	return plan
}

func TestAbsentStorageDiskIsAdmittedAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	const lateName = "storage-3"
	s := createSite(t)
	mountedPath, unmountedPath := filepath.Join(s.path, lateName), filepath.Join(t.TempDir(), lateName)
	require.NoError(t, os.Rename(mountedPath, unmountedPath))
	var plan *Plan
	for range 2 {
		plan = s.applyRecovery(lateName)
		s.requireAllNodesStart(plan.ClusterID)
	}
	require.NoError(t, os.Rename(unmountedPath, mountedPath))
	require.NoError(t, s.openHost().Apply(plan, nil))
	knownissue.Check(t, 1430, s.runNode(lateName))
}

func TestRecoveryIsRepeatedAfterOnlySomeNodesHaveStarted(t *testing.T) {
	t.Parallel()
	s := createSite(t)
	s.applyRecovery()
	require.NoError(t, s.runNode("backend-1"))
	host := s.openHost()
	_, err := NewPlan(host.Settings, host.Describe(), []string{"backend-2"})
	if err != nil {
		require.ErrorContains(t, err, "different cluster IDs")
	}
	knownissue.Check(t, 1431, err)
}
