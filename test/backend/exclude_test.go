package backend

import (
	"fmt"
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
	f.waitUntil("the first exclusion succeeds", func() bool {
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
