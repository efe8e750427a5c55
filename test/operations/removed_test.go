package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func TestDrainOfADeadMetadataServer(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	dead := cluster.FindProcess("metadata-2")
	dead.Kill()
	cluster.WaitForMap(func(current *clustermap.Map) bool { return current.FindMemberByName(dead.Name) == nil })
	require.Contains(t, runCommand(t, cluster, "drain", dead.Name, "--cancel"), "is back in service")
	require.Contains(t, runCommand(t, cluster, "drain", dead.Name, "--wait", waitTimeout.String()), dead.Name+" is drained")
	waitForHealth(t, cluster)
	requireCommandError(t, cluster, "no metadata or storage server", "drain", "metadata-9", "--cancel")

	cluster.Restart(dead)
	current := cluster.WaitForMap(func(current *clustermap.Map) bool { return current.FindMemberByName(dead.Name) != nil })
	require.False(t, current.FindMemberByName(dead.Name).CanOwnShards())
}

func TestUpAddsServersInServiceUnderRemovedNames(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, config.FileName)
	runTenure := func(arguments ...string) []byte {
		output, err := exec.Command(clustertest.BuildExecutable(t), append(arguments, "--config", path)...).Output()
		require.NoError(t, err, "%v: %s", arguments, output)
		return output
	}
	counts := []string{"--gateways", "1", "--metadata-servers", "3", "--storage-servers", "3", "--backend-servers", "4"}
	up, _ := startUp(t, directory, append(counts, "--base-port", strconv.Itoa(findBasePort(t)))...)
	removedNames := []string{"metadata-3", "storage-3", "backend-4"}
	for _, name := range append(removedNames, "metadata-1") {
		runTenure("drain", name, "--wait", waitTimeout.String())
	}
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())
	settings, err := config.Load(path)
	require.NoError(t, err)
	settings.Nodes = slices.DeleteFunc(settings.Nodes, func(node config.Node) bool { return slices.Contains(removedNames, node.Name) })
	require.NoError(t, settings.Save(path))
	for _, name := range removedNames {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}

	startUp(t, directory, counts...)
	var status admin.Status
	require.NoError(t, json.Unmarshal(runTenure("status", "--json", "--wait", waitTimeout.String()), &status))
	for _, name := range removedNames {
		require.Equal(t, admin.StateReady, status.FindNode(name).State, name)
	}
	require.Equal(t, admin.StateDrained, status.FindNode("metadata-1").State, "its table was never removed")
}
