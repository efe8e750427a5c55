package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
)

func TestPausedMetadataServerFindsAReplacedBackend(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, localcluster.Options{Gateways: 1, MetadataServers: 2, BackendServers: 6})
	firstCount, firstSettings := len(cluster.Processes)-3, *cluster.Config
	added := cluster.Processes[firstCount:]
	firstSettings.Nodes, cluster.Processes = firstSettings.Nodes[:firstCount], cluster.Processes[:firstCount]
	require.NoError(t, firstSettings.Save(cluster.ConfigPath))
	cluster.StartAll()
	f := newFixture(t, cluster)
	f.FindProcess("metadata-2").Pause()
	require.NoError(t, cluster.Config.Save(cluster.ConfigPath))
	for _, process := range added {
		cluster.Processes = append(cluster.Processes, process)
		require.NoError(t, process.Start())
	}
	for _, process := range added {
		f.waitForStatus("the added server has joined", func(status *admin.Status) bool {
			reported := status.FindNode(process.Name).Backend
			return reported != nil && reported.Layout != nil // A server reports only a layout that lists it.
		})
	}
	for _, name := range []string{"backend-1", "backend-2", "backend-3"} {
		f.runCommand("drain", name)
		f.FindProcess(name).Kill()
	}
	f.FindProcess("metadata-2").Resume()
	f.FindProcess("metadata-1").Kill()
	f.WaitUntil("metadata-2 serves", func() bool { return f.createObject(formatKey(0)) == http.StatusPreconditionFailed })
	f.requireObjects(0)
}
