package identity

import (
	"net"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

// changePorts gives processes new values of address in the configuration file. Their other addresses stay.
func (f *fixture) changePorts(processes ...*localcluster.Process) {
	f.t.Helper()
	const portOffset = 500
	for index, node := range f.Config.Nodes {
		if slices.Contains(processes, f.FindProcess(node.Name)) {
			host, port, err := net.SplitHostPort(node.Address)
			require.NoError(f.t, err)
			number, err := strconv.Atoi(port)
			require.NoError(f.t, err)
			f.Config.Nodes[index].Address = net.JoinHostPort(host, strconv.Itoa(number+portOffset))
		}
	}
	require.NoError(f.t, f.Config.Save(f.ConfigPath))
}

// This is the procedure of docs/identity.md.
func TestEveryAddressChangesInARollingRestart(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	ordered := slices.Concat(f.GetProcesses(config.RoleBackend), f.GetProcesses(config.RoleStorage), f.GetProcesses(config.RoleMetadata), f.GetProcesses(config.RoleGateway))
	for _, processes := range [][]*localcluster.Process{ordered[1:], ordered[:1]} {
		f.changePorts(processes...)
		for _, process := range processes {
			f.Restart(process)
			f.createObjects()
		}
	}
	f.ResetAdminClient()
	f.requireTwoCopies()
}

func TestGatewayStartsBeforeTheMetadataServersMoveToTheirNewAddresses(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	f.changePorts(f.GetProcesses(config.RoleMetadata)...)
	f.Restart(f.GetProcesses(config.RoleGateway)[0])
	f.requireObjects()
}

// Its file predates the moves of two of the three witnesses.
func TestMetadataServerFindsTheWitnessesAtTheAddressesInTheMap(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{MetadataServers: 1})
	for _, process := range f.GetProcesses(config.RoleStorage)[1:] {
		process.Kill()
		f.waitForStorageAddress(f.startVariant(process.Name, moveNode(t, process.DataDirectory)))
	}
	f.Restart(f.FindProcess("metadata-1"))
	f.requireObjects()
}
