package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// TestControllerWithASlowNetworkKeepsItsRole lets each metadata server receive 1,400 messages/s, in order of
// arrival. The controller of 300 processes must stay, and so must the one that replaces it.
func TestControllerWithASlowNetworkKeepsItsRole(t *testing.T) {
	t.Parallel()
	scenario := Scenario{Mode: ModeSingle, Options: role.GetDefaultOptions(), MetadataCount: 60, GatewayCount: 120, StorageCount: 120}
	require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, newLogger(s, getLogOutput()))
		require.NoError(t, c.waitForFormation())
		servers := c.listNodes(roleMetadata)
		for _, n := range servers {
			s.DegradeLinks(simulator.Degradation{Destination: n.getPeer().Address, MessageCost: time.Second / 1400, BusyTime: &n.busyTime})
		}
		requireStability := func() {
			before := c.maps.latest
			s.Sleep(6 * time.Second)
			t.Log(measureIdleCost(c))
			require.Equal(t, before.Controller, c.maps.latest.Controller)
			require.Equal(t, before.Members, c.maps.latest.Members)
			require.False(t, c.maps.latest.Volumes.HasVolume(func(volume clustermap.Volume) bool { return volume.State != clustermap.VolumeOpen }))
		}
		requireStability()
		controller := servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() })]
		c.cutPower(controller)
		c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return n == controller })
		lostAt := s.Now()
		// The controller is dedicated, so only its seal shows that a successor works.
		require.True(t, s.WaitUntil(time.Minute, func() bool { return c.maps.latest.FindMemberByName(controller.name) == nil }))
		require.NoError(t, c.waitForSuccess("the takeover", c.checkShardsOpened))
		require.Less(t, s.Now()-lostAt, 4*time.Second)
		requireStability()
	}))
}
