package identity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

func TestCommandsOnStoppedDirectoriesReadTheSecretsDirectory(t *testing.T) {
	t.Parallel()
	f, secretsDirectory := createFixture(t, localcluster.Options{}), t.TempDir()
	f.requireCommand("secrets", "export", secretsDirectory)
	document, err := os.ReadFile(f.ConfigPath)
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, os.WriteFile(configPath, regexp.MustCompile(`(?m)^secret = .*\n`).ReplaceAll(document, nil), 0o600))
	runCommand := func(arguments ...string) error {
		command := exec.CommandContext(t.Context(), f.Executable, arguments...)
		command.Env = append(os.Environ(), "TENURE_CONFIG="+configPath, "TENURE_SECRETS_DIRECTORY="+secretsDirectory)
		output, err := command.CombinedOutput()
		if err == nil {
			return nil
		}
		require.Contains(t, string(output), "cluster.secret: expected")
		return errors.New(string(output))
	}
	require.NoError(t, runCommand("secrets", "export", t.TempDir()))
	require.NoError(t, errors.Join(
		runCommand("backup", "mark", "first"), runCommand("recover", "inspect", t.TempDir()), runCommand("restore", "inspect", t.TempDir()),
	))
}

func TestMarkIsRefusedWhileAJoinedNodeRuns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	joined := f.NewJoinedProcess(config.RoleGateway, "survivor", clustertest.ReserveSubnet(t)+".1")
	clustertest.StartProcesses(t, joined)
	rosterPath := filepath.Join(f.Config.GetNodes(config.RoleBackend)[0].DataDirectory, datadir.JoinedNodesFileName)
	f.WaitForState("a backend server has saved the roster", func() (bool, any) {
		_, err := os.Stat(rosterPath)
		return err == nil, err
	})
	f.KillAll()
	for _, arguments := range [][]string{{"backup", "mark", "first"}, {"recover", "--yes"}, {"recover", "inspect", t.TempDir()}} {
		_, err := f.RunCommand(arguments...)
		require.ErrorContains(t, err, joined.Name)
	}
	joined.Kill()
	f.requireCommand("backup", "mark", "first")
	require.NoFileExists(t, rosterPath)
}
