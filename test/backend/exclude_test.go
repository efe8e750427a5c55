package backend

import (
	"errors"
	"fmt"
	"net/http"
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

func TestEachServerOfALostHostCanBeExcludedInTurn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2, BackendServers: 4, Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			if node := &settings.Nodes[index]; node.Name == "backend-4" {
				node.Host = "backend-3"
			}
		}
	}}))
	for _, process := range f.GetProcesses(config.RoleBackend) {
		process.Pause()
	}
	f.KillAll()
	for _, process := range f.Processes {
		if process.Host != "backend-3" {
			require.NoError(t, process.Start())
		}
	}
	f.waitForStatus("both survivors wait for exactly the lost servers", func(status *admin.Status) bool {
		first, second := status.FindNode("backend-1").Backend, status.FindNode("backend-2").Backend
		return first != nil && second != nil && len(first.FailingPeers) == 2 && len(second.FailingPeers) == 2
	})
	var output string
	f.WaitUntil("the first exclusion succeeds", func() bool {
		var err error
		output, err = f.RunCommand("exclude", "backend-3", "--wait", "20s")
		return err == nil
	})
	require.Contains(t, output, "tenure exclude backend-4")
	f.runCommand("exclude", "backend-4")
	f.requireObjects(0)
}

// The other group of three answers, and has nothing to exclude.
func TestExcludeFailsUntilThePeersOfTheServerAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, BackendServers: 6}))
	servers := f.GetProcesses(config.RoleBackend)
	for _, server := range servers[:3] {
		server.Pause()
	}
	for _, server := range servers[:3] {
		server.Kill()
	}
	output, err := f.RunCommand("exclude", "backend-1", "--wait", "0")
	require.Error(t, err, output)
	require.Contains(t, fmt.Sprint(output, err), "backend-1 shares keys with backend-2")
}

// backend-3 still has slots in its own layout, and does not reach backend-1.
func TestDrainedServerWithAStaleLayoutPreventsNoExclusion(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, localcluster.Options{Gateways: 1, MetadataServers: 2, BackendServers: 5})
	allProcesses, firstSettings := cluster.Processes, *cluster.Config
	firstSettings.Nodes, cluster.Processes = firstSettings.Nodes[:len(allProcesses)-2], allProcesses[:len(allProcesses)-2]
	require.NoError(t, firstSettings.Save(cluster.ConfigPath))
	cluster.StartAll()
	f := newFixture(t, cluster)
	f.FindProcess("backend-3").Kill()
	cluster.Processes = allProcesses
	require.NoError(t, cluster.Config.Save(cluster.ConfigPath))
	for _, added := range allProcesses[len(allProcesses)-2:] {
		require.NoError(t, added.Start())
		f.waitForStatus("the added server has joined", func(status *admin.Status) bool { return status.FindNode(added.Name).State == admin.StateReady })
	}
	f.runCommand("drain", "backend-3")
	f.runCommand("drain", "backend-1")
	for _, process := range f.GetProcesses(config.RoleBackend) {
		if process.Name != "backend-3" {
			process.Pause()
		}
	}
	f.KillAll()
	for _, process := range f.Processes {
		if process.Name != "backend-1" && process.Name != "backend-2" {
			require.NoError(t, process.Start())
		}
	}
	f.waitForStatus("the running backend servers wait for exactly the stopped ones", func(status *admin.Status) bool {
		stale, first, second := status.FindNode("backend-3").Backend, status.FindNode("backend-4").Backend, status.FindNode("backend-5").Backend
		return stale != nil && first != nil && second != nil && slices.Contains(stale.FailingPeers, "backend-1") && len(first.FailingPeers) == 1 && len(second.FailingPeers) == 1
	})
	f.WaitUntil("the exclusion succeeds", func() bool {
		_, err := f.RunCommand("exclude", "backend-2", "--wait", "20s")
		return err == nil
	})
	f.WaitUntil("a create succeeds", func() bool { return f.createObject(formatKey(0)) == http.StatusPreconditionFailed })
	f.requireObjects(0)
}

// Only backend-2 refuses, since its disk is older than its last start.
func TestRefusedExclusionAppliesOnNoPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1}))
	first, second := f.FindProcess("backend-1"), f.FindProcess("backend-2")
	f.crashAllAtOnce()
	snapshot := second.DataDirectory + ".snapshot"
	clustertest.SnapshotDirectory(t, second.DataDirectory, snapshot)
	f.StartAll()
	f.crashAllAtOnce()
	require.NoError(t, errors.Join(os.RemoveAll(second.DataDirectory), os.Rename(snapshot, second.DataDirectory), first.Start(), second.Start()))
	f.WaitUntil("backend-2 refuses the exclusion", func() bool {
		output, err := f.RunCommand("exclude", "backend-3", "--wait", "0")
		return strings.Contains(fmt.Sprint(output, err), "the disk of backend-2 is older")
	})
	log, err := os.ReadFile(first.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "an operator has excluded")
}

// crashAllAtOnce leaves the backend servers no time to exclude each other.
func (f *fixture) crashAllAtOnce() {
	for _, process := range f.GetProcesses(config.RoleBackend) {
		process.Pause()
	}
	f.KillAll()
}
