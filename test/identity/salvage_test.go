package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// The drain ends the replica set that has counted the loss.
func TestMetadataServerAcceptsALossWhoseSlotsHaveMoved(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 4})
	servers := f.GetProcesses(config.RoleBackend)
	f.requireCommand("drain", servers[3].Name, "--wait", clustertest.ReadyTimeout.String())
	f.FindProcess("metadata-1").Kill()
	f.Restart(servers[0]) // Its catch-up copies any write that had skipped it.
	f.KillAll()
	f.unmountDisks(servers[1:3]...)
	for _, server := range servers[1:3] {
		server.Command = append(server.Command, "--accept-loss")
	}
	f.ResetAdminClient()
	f.StartAll()
	f.requireCommand("drain", servers[3].Name, "--cancel")
	f.requireCommand("drain", servers[1].Name, "--wait", clustertest.ReadyTimeout.String())
	f.startAcceptingLoss()
	acceptedAt := f.readMap().LossAcceptedAt
	require.NotZero(t, acceptedAt)

	// The flag stays in the command, and has no effect after the next move.
	f.requireCommand("drain", servers[1].Name, "--cancel")
	f.requireCommand("drain", servers[2].Name, "--wait", clustertest.ReadyTimeout.String())
	f.Restart(f.FindProcess("metadata-1"))
	f.ResetAdminClient()
	require.Equal(t, acceptedAt, f.readMap().LossAcceptedAt)
	f.requireTwoCopies()
}
