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
	"tenure/internal/platform/knownissue"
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
	f.KillAll()
	_, err := f.RunCommand("backup", "mark", "first")
	require.True(t, joined.IsRunning())
	var violation error
	if err == nil {
		violation = errors.New("'tenure backup mark' succeeded while a joined gateway was running")
	} else {
		require.ErrorContains(t, err, joined.Name)
	}
	knownissue.Check(t, 1434, violation)
}
