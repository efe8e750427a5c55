package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

func runIdleCluster(t *testing.T, test func(*cluster)) {
	t.Parallel()
	scenario := Scenario{GatewayCount: 2, MetadataCount: 3, StorageCount: 3, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 6
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, newLogger(s, getLogOutput()))
		require.NoError(t, c.waitForFormation())
		test(c)
	}))
}

func TestGatewayThatReachesNoOwnerIsNotReady(t *testing.T) {
	runIdleCluster(t, func(c *cluster) {
		isolated, other := c.listNodes(roleGateway)[0], c.listNodes(roleGateway)[1]
		heal := c.cutLinks([]string{isolated.name}, c.listAddresses(roleMetadata, roleStorage), false)
		require.True(t, c.WaitUntil(outageLimit, func() bool { return isolated.gateway.Reachability.CheckOwners() != nil }))
		require.NoError(t, other.gateway.Reachability.CheckOwners())
		heal()
		require.True(t, c.WaitUntil(outageLimit, func() bool { return isolated.gateway.Reachability.CheckOwners() == nil }))
	})
}

// A load balancer must not remove all gateways at once.
func TestGatewaysStayReadyWhileEveryOwnerFails(t *testing.T) {
	runIdleCluster(t, func(c *cluster) {
		gateway := c.listNodes(roleGateway)[0].gateway
		for _, n := range c.listNodes(roleMetadata) {
			c.cutPower(n)
			require.False(t, c.WaitUntil(20*time.Second, func() bool { return gateway.Reachability.CheckOwners() != nil }), "after the loss of %s", n.name)
		}
	})
}
