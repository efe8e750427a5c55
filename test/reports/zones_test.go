package reports_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// Both servers of an empty volume die, as with their zone. No object points into it, so no disk need be declared lost.
func TestEmptyVolumesOfDeadServersKeepNoDrainFromFinishing(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 7, Configure: func(settings *config.Config) {
		settings.Cluster.RepairDelay, settings.Collection.GracePeriod, settings.Collection.Interval = "1s", "2s", "500ms"
	}}).start()
	servers := f.WaitForMap(func(*clustermap.Map) bool { return true }).Volumes.ListVolumes()[0].ListServers()
	for _, name := range servers {
		f.FindProcess(name).Kill()
	}
	f.Restart(f.FindProcess("metadata-1")) // The new planner has no size of their volumes.
	for _, name := range servers {
		_, err := f.RunCommand("drain", name, "--wait", reportTimeout.String())
		require.NoError(t, err)
	}
	require.Nil(t, f.GetAdminClient().ReadStatus().FindProblem(admin.KindVolumesUnavailable))
	f.sendToKeys(http.StatusOK, http.MethodPut, 5)
}
