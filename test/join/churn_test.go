// Package join tests the nodes without a [[node]] table, the secrets in files, and the read-only status, on real processes.
package join

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/roster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

var roundCount = flag.Int("rounds", 3, "the number of times that a gateway and a metadata server are replaced")

// createStatefulCluster returns a stopped cluster with TLS, whose file lists only storage and backend servers.
func createStatefulCluster(t *testing.T) *clustertest.Cluster {
	return clustertest.Create(t, localcluster.Options{HasTLS: new(true), Configure: func(settings *config.Config) {
		settings.Nodes = slices.DeleteFunc(settings.Nodes, func(node config.Node) bool { return !node.Role.IsStateful() })
	}})
}

// startVerification runs `tenure verify` against gateways. finish ends it, and requires that every promise was kept.
func startVerification(t *testing.T, cluster *clustertest.Cluster, gateways ...*localcluster.Process) (finish func()) {
	var endpoints []string
	for _, gateway := range gateways {
		endpoints = append(endpoints, gateway.S3Address)
	}
	process := clustertest.NewProcess(t, config.Node{Name: "verify"}, []string{
		cluster.Executable, "verify", "--config", cluster.ConfigPath, "--endpoints", strings.Join(endpoints, ","), "--duration", "1h", "--html=",
	})
	require.NoError(t, process.Start())
	cluster.WaitUntil("the load has begun", func() bool { return len(cluster.GetAdminClient().ReadProgress().Traffic) > 1 })
	return func() {
		require.NoError(t, process.Terminate(5*clustertest.ReadyTimeout))
		t.Log(process.ReadLogTail(20))
	}
}

func listStatelessNames(status *admin.Status) (names []string) {
	for _, node := range status.Nodes {
		if !node.Role.IsStateful() {
			names = append(names, node.Name)
		}
	}
	return names
}

func waitForShards(cluster *clustertest.Cluster, server *localcluster.Process) {
	cluster.WaitUntil(server.Name+" has shards", func() bool {
		node := cluster.GetAdminClient().ReadProgress().FindNode(server.Name)
		return node != nil && node.Metadata != nil && node.Metadata.ShardCount > node.Metadata.MovingShardCount
	})
}

func TestNodesComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, subnet := createStatefulCluster(t), clustertest.ReserveSubnet(t)
	newProcess := func(role config.Role, name string, index int) *localcluster.Process {
		return cluster.NewJoinedProcess(role, name, fmt.Sprintf("%s.%d", subnet, index))
	}
	steadyGateway, steadyServer := newProcess(config.RoleGateway, "", 1), newProcess(config.RoleMetadata, "", 2)
	gateway, server := newProcess(config.RoleGateway, "gateway-0", 3), newProcess(config.RoleMetadata, "metadata-0", 4)
	// These start before any node at their --join addresses.
	clustertest.StartProcesses(t, append([]*localcluster.Process{steadyGateway, steadyServer, gateway, server}, cluster.Processes...)...)
	finish := startVerification(t, cluster, steadyGateway, gateway)

	hasAnnouncedExit := false
	for round := 1; round <= *roundCount; round++ {
		waitForShards(cluster, server)
		require.NoError(t, gateway.Terminate(clustertest.ReadyTimeout))
		require.NoError(t, server.Terminate(clustertest.ReadyTimeout))
		require.NotContains(t, server.ReadLogTail(100), "the handover is incomplete")
		cluster.WaitUntil("the stopped nodes are not listed", func() bool {
			entries, status := cluster.GetAdminClient().Roster.ReadList().Entries, cluster.GetAdminClient().ReadProgress()
			hasAnnouncedExit = hasAnnouncedExit || slices.ContainsFunc(entries, func(entry roster.Entry) bool { return entry.HasLeft })
			return status.FindNode(gateway.Name) == nil && status.FindNode(server.Name) == nil
		})
		// The gateway reuses an address under a new name, and the server has a new address too.
		gateway = newProcess(config.RoleGateway, fmt.Sprint("gateway-", round), 3)
		server = newProcess(config.RoleMetadata, fmt.Sprint("metadata-", round), 5+round%200)
		clustertest.StartProcesses(t, gateway, server)
		if round%10 == 0 {
			current, err := cluster.GetAdminClient().ReadMap()
			require.NoError(t, err)
			encoded, _ := current.MarshalMsg(nil)
			t.Logf("round %d: the map has %d bytes, %d members and %d sealed logs", round, len(encoded), len(current.Members), len(current.SealedLogs))
		}
	}

	require.True(t, hasAnnouncedExit, "the nodes must leave before their entries expire")

	// One node of each role crashes, with one of the --join addresses. The server's name returns at another address.
	waitForShards(cluster, server)
	backend := cluster.GetProcesses(config.RoleBackend)[0]
	for _, process := range []*localcluster.Process{gateway, server, backend} {
		process.Kill()
	}
	server = newProcess(config.RoleMetadata, server.Name, 250)
	clustertest.StartProcesses(t, server)
	waitForShards(cluster, server)
	cluster.Restart(backend)
	require.ElementsMatch(t, []string{steadyGateway.Name, steadyServer.Name, server.Name}, listStatelessNames(cluster.WaitForHealth()))
	finish()

	for _, arguments := range [][]string{{"drain", server.Name}, {"status", "--safe-to-stop", server.Host, "--wait", "1m"}, {"drain", server.Name, "--cancel"}} {
		_, err := cluster.RunCommand(arguments...)
		require.NoError(t, err)
	}
}

func TestJoinToAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster, ip := createStatefulCluster(t), clustertest.ReserveSubnet(t)+".1"
	backend := cluster.GetProcesses(config.RoleBackend)[0]
	require.NoError(t, backend.Start())
	for expected, edit := range map[string]func(*config.Config){
		`expected "restored"`:               func(settings *config.Config) { settings.Cluster.ID = "restored" },
		"a different cluster.secret":        func(settings *config.Config) { settings.Cluster.Secret += "X" },
		"same TLS settings and certificate": func(settings *config.Config) { require.NoError(t, settings.EnableTLS()) },
	} {
		settings, directory := *cluster.Config, t.TempDir()
		edit(&settings)
		_, err := settings.WriteSecrets(directory)
		require.NoError(t, err)
		process := clustertest.NewProcess(t, config.Node{Name: expected}, []string{
			"env", "TENURE_JOIN=" + backend.Address, "TENURE_ADVERTISE_ADDRESS=" + ip, "TENURE_CLUSTER_ID=" + settings.Cluster.ID,
			"TENURE_SECRETS_DIRECTORY=" + directory, cluster.Executable, "gateway",
		})
		require.NoError(t, process.Start())
		cluster.WaitUntil("the gateway exits", func() bool { return !process.IsRunning() })
		require.Equal(t, 1, process.GetExitStatus())
		require.Contains(t, process.ReadLogTail(1), expected)
	}
}
