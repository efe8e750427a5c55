package identity

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

// After the loss of a site, the map lists addresses that neither answer nor refuse a connection.
func TestClusterStartsAtNewAddressesWhileTheOldOnesAreSilent(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{MetadataServers: 3})
	for _, process := range f.Processes {
		process.Kill()
	}
	for _, node := range f.Config.Nodes {
		// The kernel completes the TCP handshake, and nothing reads from the connection.
		listener, err := net.Listen("tcp", node.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
	}
	f.changePorts(f.Processes...)
	f.ResetAdminClient()
	// The metadata servers wait for their witnesses, so the old addresses have failed for several poll timeouts at the first election.
	for _, process := range f.Processes {
		if process.Role != config.RoleStorage {
			require.NoError(t, process.Start())
		}
	}
	f.ObserveProcesses(2*startDelay, f.Processes...)
	f.startStopped()
	for _, process := range f.Processes {
		f.waitUntilReady(process)
	}
	f.createObjects()
	f.requireTwoCopies()
}
