package identity

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// No configuration and no restored map names the survivor, and no disk has seen the later writes (R47).
func TestJoinedMetadataServerExposesRollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	f, subnet := startFixture(t, localcluster.Options{MetadataServers: 1}), clustertest.ReserveSubnet(t)
	f.KillAll()
	stateful, copyPaths := slices.Concat(f.GetProcesses(config.RoleStorage), f.GetProcesses(config.RoleBackend)), map[string]string{}
	for _, process := range stateful {
		copyPaths[process.Name] = f.copyDirectory(process.DataDirectory)
	}
	f.StartAll()
	clustertest.StartProcesses(t, f.NewJoinedProcess(config.RoleMetadata, "survivor", subnet+".1"))
	f.createObjects()
	f.KillAll()
	f.unmountDisks(stateful...)
	for _, process := range stateful {
		require.NoError(t, os.Rename(copyPaths[process.Name], process.DataDirectory))
		require.NoError(t, process.Start())
	}
	starter := f.NewJoinedProcess(config.RoleMetadata, "starter", subnet+".2")
	require.NoError(t, starter.Start())
	f.WaitForState("the starting server names the survivor", func() (bool, any) {
		log := starter.ReadLogTail(100)
		require.NotContains(t, log, "elected as the controller")
		return strings.Contains(log, "rolled back") && strings.Contains(log, "survivor"), log
	})
}

func TestJoinedGatewayPreventsAnotherCreation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	gateway := f.NewJoinedProcess(config.RoleGateway, "survivor", clustertest.ReserveSubnet(t)+".1")
	clustertest.StartProcesses(t, gateway)
	f.KillAll()
	f.unmountDisks(slices.Concat(f.GetProcesses(config.RoleStorage), f.GetProcesses(config.RoleBackend))...)
	f.startStopped()
	_, err := f.RunCommand("create", "--wait", "20s")
	require.ErrorContains(t, err, "the cluster already exists") // It names the survivor only if every backend server has started.
	f.waitForProblem(admin.KindNodeNotReady, "the cluster already exists on survivor")

	require.NoError(t, gateway.Terminate(clustertest.ReadyTimeout))
	_, err = f.RunCommand("create")
	require.NoError(t, err)
}

func TestJoinedNodeIsRefusedAnotherNodesName(t *testing.T) {
	t.Parallel()
	f, subnet := startFixture(t, localcluster.Options{MetadataServers: 1}), clustertest.ReserveSubnet(t)
	holders := []*localcluster.Process{f.NewJoinedProcess(config.RoleGateway, "a", subnet+".1"), f.NewJoinedProcess(config.RoleMetadata, "b", subnet+".2")}
	clustertest.StartProcesses(t, holders...)
	for _, role := range []config.Role{config.RoleGateway, config.RoleMetadata} {
		for _, holder := range holders {
			second := f.NewJoinedProcess(role, holder.Name, subnet+".3")
			require.NoError(t, second.Start())
			f.waitForExit(second, "belongs to the process that runs at "+holder.Address)
			require.Equal(t, 3, second.GetExitStatus())
		}
		second := f.NewJoinedProcess(role, "storage-1", subnet+".3")
		require.NoError(t, second.Start())
		f.waitForExit(second, `"storage-1" has a [[node]] table`)
	}
	status := f.WaitForHealth()
	for _, holder := range holders {
		require.Equal(t, []string{holder.Address, admin.StateReady}, []string{status.FindNode(holder.Name).Address, status.FindNode(holder.Name).State})
	}
}
