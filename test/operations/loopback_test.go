package operations

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// Each gateway runs in namespaces of its own, with the line that Debian's installer writes to /etc/hosts.
func TestGatewayRefusesANameThatOnlyItsMachineReaches(t *testing.T) {
	if output, err := exec.Command("unshare", "--mount", "--net", "ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		t.Skipf("cannot create namespaces: %v: %s", err, output)
	}
	for name, testCase := range map[string]struct{ address, listenAddress, s3Address, expected string }{
		"address":        {"node1:7000", "", "127.0.0.1:9000", `address: "node1" is 127.0.1.1`},
		"s3_address":     {"127.0.0.1:7000", "", "node1:9000", `s3_address: "node1" is 127.0.1.1`},
		"listen_address": {"node1:7000", ":7000", "node1:9000", `s3_address: "node1" is 127.0.1.1`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			hostsPath, configPath := filepath.Join(directory, "hosts"), filepath.Join(directory, config.FileName)
			require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.1.1 node1\n192.0.2.2 node2\n192.0.2.3 node3\n"), 0o600))
			executable := clustertest.BuildExecutable(t)
			require.NoError(t, exec.Command(executable, "init", "--config", configPath, "--hosts", "node1,node2,node3", "--data-dir", directory).Run())
			settings, err := config.Load(configPath)
			require.NoError(t, err)
			gateway := &settings.Nodes[0]
			gateway.Address, gateway.ListenAddress, gateway.S3Address = testCase.address, testCase.listenAddress, testCase.s3Address
			require.NoError(t, settings.Save(configPath))

			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			output, err := exec.CommandContext(ctx, "unshare", "--mount", "--net", "sh", "-c", `ip link set lo up && mount --bind "$0" /etc/hosts && exec "$@"`,
				hostsPath, executable, "gateway", "--config", configPath, "--name", gateway.Name).CombinedOutput()
			require.Error(t, err)
			require.NoError(t, ctx.Err(), "the gateway kept running: %s", output)
			require.Regexp(t, `\b`+testCase.expected, strings.ReplaceAll(string(output), `\"`, `"`))
		})
	}
}
