package operations

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
)

func TestCommandFailsIfItCannotWriteItsOutput(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fullDevice.Close()
	for _, arguments := range []string{"key create --id runner --write bucket", "key rotate runner", "key list", "status"} {
		var stderr strings.Builder
		command := exec.CommandContext(t.Context(), cluster.Executable, append(strings.Fields(arguments), "--config", cluster.ConfigPath)...)
		command.Stdout, command.Stderr = fullDevice, &stderr
		require.Error(t, command.Run(), arguments)
		require.Contains(t, stderr.String(), "no space left on device", arguments)
	}
	require.Contains(t, runCommand(t, cluster, "key", "rotate", "runner"), "AWS_SECRET_ACCESS_KEY=", "the failed rotation must start no overlap")
	output, err := cluster.RunCommand("key", "rotate", "runner")
	require.Error(t, err)
	require.NotContains(t, output, "AWS_SECRET_ACCESS_KEY=")
}
