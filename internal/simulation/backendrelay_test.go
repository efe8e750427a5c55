package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/knownissue"
)

// Each metadata server then reaches one backend server directly, and the other only through the third host's storage server.
func TestGatewaysServeBehindACutWhileTheThirdHostsBackendServerIsDown(t *testing.T) {
	scenario := newPlacementScenario(2, 2, 2)
	scenario.BackendModel = backend.ModelOrdered
	scenario.setHostCount(3)
	scenario.MetadataCount = 2
	var violation error
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		sender, key := &client{workload: f.workload}, f.generateName(coldPrefix)
		f.createObject(sender, key)
		metadataServers, backendServer := f.listNodes(roleMetadata), f.listNodes(roleBackend)[2]
		require.NotContains(t, []string{metadataServers[0].getHost(), metadataServers[1].getHost()}, backendServer.getHost())
		heal := f.cutHostLink(metadataServers[0].getHost(), metadataServers[1].getHost(), false)
		f.Sleep(outageLimit)
		f.sendTimed(sender, sender.newHead(key))

		restart := f.crashNode(backendServer)
		if err := sender.sendAttempt(sender.newHead(key)); err != nil {
			violation = fmt.Errorf("a read got no answer within %s: %w", scenario.ClientTimeout, err)
		}
		heal()
		restart()
		f.Sleep(outageLimit)
		f.sendTimed(sender, sender.newHead(key))
	})
	knownissue.Check(t, 1403, violation)
}
