package clustertest

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

// NewJoinedProcess returns a gateway or metadata server at ip that has no configuration file, and joins through every backend server.
// It is not started, and is killed when the test ends. An empty name selects the default.
func (c *Cluster) NewJoinedProcess(role config.Role, name, ip string) *localcluster.Process {
	c.t.Helper()
	directory := c.t.TempDir()
	secretsDirectory := filepath.Join(directory, "secrets")
	_, err := c.Config.WriteSecrets(secretsDirectory)
	require.NoError(c.t, err)
	node := config.Node{Name: name, Role: role, Host: "host-" + ip, Address: config.JoinAddress(ip, basePort+1)}
	command := []string{
		"env", "GOMAXPROCS=3", c.Executable, string(role), "--name=" + name, "--advertise-address", node.Address, "--host", node.Host,
		"--cluster-id", c.Config.Cluster.ID, "--secrets-directory", secretsDirectory,
	}
	if role == config.RoleGateway {
		node.S3Address = config.JoinAddress(ip, basePort)
		command = append(command, "--s3-address", node.S3Address)
	}
	for _, backend := range c.Config.GetNodes(config.RoleBackend) {
		command = append(command, "--join="+backend.Address)
	}
	node, err = config.CompleteJoinedNode(node)
	require.NoError(c.t, err)
	return NewProcess(c.t, node, command)
}

// NewProcess returns a process that is not started, and is killed when the test ends.
func NewProcess(t testing.TB, node config.Node, command []string) *localcluster.Process {
	process := &localcluster.Process{Node: node, Command: slices.Clone(command), LogPath: filepath.Join(t.TempDir(), "log")}
	t.Cleanup(func() {
		process.Kill()
		if checkLoopStalls(t, process); t.Failed() {
			t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail(30))
		}
	})
	return process
}

// StartProcesses starts those of processes that are not running, and waits until all are ready.
func StartProcesses(t testing.TB, processes ...*localcluster.Process) {
	t.Helper()
	for _, process := range processes {
		if !process.IsRunning() {
			require.NoError(t, process.Start())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), ReadyTimeout)
	defer cancel()
	for _, process := range processes {
		require.NoError(t, process.WaitUntilReady(ctx))
	}
}
