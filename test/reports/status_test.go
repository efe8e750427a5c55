package reports_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func TestStatusChecksAHostAsAWhole(t *testing.T) {
	f := createFixture(t, localcluster.Options{Gateways: 3, MetadataServers: 2, Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			node := &settings.Nodes[index]
			if node.Host = "host-" + node.Name[len(node.Name)-1:]; node.Role == config.RoleMetadata {
				node.Host = "host-1"
			}
		}
	}}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	for name, expected := range map[string]string{"metadata-1": "", "metadata-2": "", "host-3": "", "host-1": "no other metadata server", "host-9": "no node or host named"} {
		if _, err := f.RunCommand("status", "--safe-to-stop", name); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
	for _, name := range []string{"gateway-3", "storage-3", "backend-3"} {
		f.FindProcess(name).Kill()
	}
	_, err := f.RunCommand("status", "--safe-to-stop", "host-2")
	require.ErrorContains(t, err, "host-2 is not safe to stop")
	require.Equal(t, []string{"host-3"}, f.waitForProblem(admin.KindHostUnreachable).FindProblem(admin.KindHostUnreachable).Hosts)
	f.sendToKeys(http.StatusOK, http.MethodGet, 20)
	f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "new", Body: buildBody("new")})
}

func TestStatusNamesCopiesThatShareAHost(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.FindProcess("storage-3").Kill() // Repair then has no target.
	f.sendToKeys(http.StatusOK, http.MethodPut, 5)
	for index := range f.Config.Nodes {
		if f.Config.Nodes[index].Name == "storage-2" {
			f.Config.Nodes[index].Host = "storage-1"
		}
	}
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.FindProcess("storage-2").Kill()
	require.NoError(t, f.FindProcess("storage-2").Start())
	status := f.waitForProblem(admin.KindVolumesSharedHost, "storage-1", "storage-2")
	require.False(t, status.FindHost("storage-1").SafeToStop)
}

func TestStatusNamesTheServerThatMayHoldUnmergedRecords(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "2s" }}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	lost := f.locate("key-0").Copies[0].Server
	for _, process := range f.GetProcesses(config.RoleStorage) {
		process.Kill()
	}
	for _, process := range f.GetProcesses(config.RoleStorage) {
		if process.Name != lost {
			require.NoError(t, process.Start())
		}
	}
	f.waitForProblem(admin.KindVolumesUnmerged, lost)
	f.Restart(f.FindProcess(lost))
	f.WaitForHealth()
}

func TestStatusGivesTheErrorOfAnIndexThatCannotBeRead(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 2}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 60)
	f.runCommand("drain", "metadata-1", "--wait", "1m") // Its shards are flushed to runs.
	f.FindProcess("metadata-1").Kill()
	f.FindProcess("metadata-2").Kill()
	store := f.GetAdminClient().Backend
	for shard := range shardCount {
		require.NoError(t, backend.DeleteAll(store, backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(shard)}, "", ""))
	}
	require.NoError(t, f.FindProcess("metadata-2").Start())
	status := f.waitForProblem(admin.KindOwnerErrors, "metadata-2")
	require.Contains(t, status.FindProblem(admin.KindOwnerErrors).Message, backend.ErrMissing.Error())
	require.NotNil(t, status.FindProblem(admin.KindShardsUnavailable))
}
