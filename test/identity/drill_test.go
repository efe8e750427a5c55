package identity

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

// The restored directories hold the addresses at which the original nodes still answer. Snapshots also keep the original's cluster ID.
func TestRestoreAtNewAddressesLeavesTheRunningOriginalAlone(t *testing.T) {
	t.Parallel()
	for name, isDeclared := range map[string]bool{"tenure restore": true, "snapshots": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runDrill(t, isDeclared)
		})
	}
}

func runDrill(t *testing.T, isDeclared bool) {
	original := startFixture(t, localcluster.Options{MetadataServers: 1})
	original.takeMarkedBackup("first")
	restored := createFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) {
		settings.Cluster, settings.S3 = original.Config.Cluster, original.Config.S3
	}})
	for _, process := range append(restored.GetProcesses(config.RoleBackend), restored.GetProcesses(config.RoleStorage)...) {
		require.NoError(t, process.Wipe())
		require.NoError(t, os.Rename(original.copyDirectory(original.FindProcess(process.Name).DataDirectory), process.DataDirectory))
	}
	restored.keys = original.keys
	original.StartAll()
	original.createObjects()

	if isDeclared {
		restored.requireCommand("restore")
		var err error
		restored.Config, err = config.Load(restored.ConfigPath)
		require.NoError(t, err)
	}
	restored.StartAll()
	restored.client = restored.NewClient("bucket")
	restored.createObjects()
	for _, f := range []*fixture{restored, original} {
		subnet := f.Processes[0].Address[:strings.LastIndexByte(f.Processes[0].Address, '.')+1]
		for _, server := range f.WaitForHealth().Nodes {
			if server.Backend != nil {
				for _, listed := range server.Backend.Layout.Servers {
					require.Contains(t, listed.Address, subnet)
				}
			}
		}
		f.requireTwoCopies()
	}
}
