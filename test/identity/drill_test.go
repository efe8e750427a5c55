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

// The map has only the former addresses of the witnesses, and their new ones cannot be committed without the restarted backend servers.
func TestRestoreAtNewAddressesSurvivesBackendRestartsBeforeTheWitnessesRegister(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	f.takeMarkedBackup("first")
	keys := f.keys
	f = createFixture(t, localcluster.Options{Directory: f.Directory})
	f.requireCommand("restore")
	f.startProcesses(f.GetProcesses(config.RoleBackend)...)
	for _, process := range f.GetProcesses(config.RoleBackend) {
		f.waitUntilReady(process)
	}
	// These storage servers answer as witnesses, and cannot read the map, so they do not register.
	var isolated []*localcluster.Process
	for _, process := range f.GetProcesses(config.RoleStorage) {
		isolated = append(isolated, f.startVariant(process.Name, func(settings *config.Config, _ *config.Node) {
			restored, err := config.Load(f.ConfigPath)
			require.NoError(t, err)
			settings.Cluster = restored.Cluster
			for index := range settings.Nodes {
				if node := &settings.Nodes[index]; node.Role == config.RoleBackend {
					moveNode(t, node.DataDirectory)(settings, node)
				}
			}
		}))
	}
	f.startProcesses(f.FindProcess("metadata-1"))
	f.waitUntilReady(f.FindProcess("metadata-1"))
	for _, process := range append(isolated, f.findProcesses("backend-1", "backend-2")...) {
		process.Kill()
	}
	f.StartAll()
	f.client, f.keys = f.NewClient("bucket"), keys
	f.requireTwoCopies()
}
