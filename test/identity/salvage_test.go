package identity

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// The drains end the replica set that has been recovered.
func TestRecoveryIsNotRepeatedAfterItsSlotsHaveMoved(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 4})
	servers := f.GetProcesses(config.RoleBackend)
	f.requireCommand("drain", servers[3].Name, "--wait", clustertest.ReadyTimeout.String())
	f.FindProcess("metadata-1").Kill()
	f.Restart(servers[0]) // Its catch-up copies any write that had skipped it.
	f.KillAll()
	f.unmountDisks(servers[1:3]...)
	f.recoverAndStart("--absent", "backend-2,backend-3")
	acceptedAt := f.readMap().LossAcceptedAt
	require.NotZero(t, acceptedAt)
	f.requireCommand("drain", servers[3].Name, "--cancel")
	f.requireCommand("drain", servers[1].Name, "--wait", clustertest.ReadyTimeout.String())
	f.requireCommand("drain", servers[1].Name, "--cancel")
	f.requireCommand("drain", servers[2].Name, "--wait", clustertest.ReadyTimeout.String())
	f.Restart(f.FindProcess("metadata-1"))
	f.ResetAdminClient()
	require.Equal(t, acceptedAt, f.readMap().LossAcceptedAt)
	f.requireTwoCopies()
}

// listLogServers returns the backend servers that hold the log of the metadata server named name.
func (f *fixture) listLogServers(name string) (servers []*localcluster.Process) {
	f.t.Helper()
	key, err := backendrpc.EncodeKey(backend.Partition{Class: backend.ClassLog, Name: f.readMap().FindMemberByName(name).Incarnation.String()}, "")
	require.NoError(f.t, err)
	layout, _ := f.GetAdminClient().BackendClient.GetDirectory().GetPlacement()
	for _, index := range layout.GetReplicas(layout.LocateGroup(key)) {
		servers = append(servers, f.FindProcess(layout.Servers[index].Name))
	}
	return servers
}

// The snapshots hold the log of the objects. One of the two logs shares its servers with the map, which then lacks
// the volumes of the replacements. The other is in no map by the time of the rollback.
func TestRecoveryKeepsTheObjectsThatPrecedeTheSnapshots(t *testing.T) {
	t.Parallel()
	for owner, drained := range map[string]string{"metadata-1": "metadata-2", "metadata-2": "metadata-1"} {
		t.Run(owner, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{MetadataServers: 2, BackendServers: 6})
			f.requireCommand("drain", drained, "--wait", clustertest.ReadyTimeout.String())
			replacedKeys := f.keys
			f.createObjects()
			mountSnapshots := f.takeSnapshots(f.listLogServers(owner)...)
			f.KillAll() // The restart seals every volume.
			f.ResetAdminClient()
			f.StartAll()
			for _, key := range replacedKeys {
				require.Equal(t, http.StatusOK, f.sendRequest(s3client.Request{Method: http.MethodPut, Key: key, Body: []byte("replaced")}).Status)
			}
			f.requireCommand("drain", drained, "--cancel")
			f.requireCommand("drain", owner, "--wait", clustertest.ReadyTimeout.String()) // A release flushes its shard.
			f.WaitForMap(func(current *clustermap.Map) bool { return len(current.SealedLogs) == 0 })
			f.waitForWitnesses()
			f.KillAll()
			mountSnapshots()
			f.ResetAdminClient()
			f.recoverStopped()
			f.startStoppedUntilHealthy()
			var failures []string
			for _, key := range f.keys {
				response := f.sendRequest(s3client.Request{Method: http.MethodGet, Key: key})
				if body := string(response.Body); body != "replaced" && body != string(buildBody(key)) {
					failures = append(failures, fmt.Sprintf("%s: status %d", key, response.Status))
				}
			}
			require.Empty(t, failures)
			f.requireCommand("fsck")
		})
	}
}
