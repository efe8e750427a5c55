package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/role"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// TestDiskLossDuringPublicationIsRepaired covers a window that random faults
// rarely hit. Processes act on a map whose put has not returned, so a restarted
// storage server can read an older map than its predecessor did. It must still
// catch up the volumes that the newer map allocated (R18).
func TestDiskLossDuringPublicationIsRepaired(t *testing.T) {
	for seed := range uint64(40) {
		scenario := NewScenario(seed)
		scenario.BackendModel, scenario.BackendCount, scenario.ClientTimeout = "", 0, time.Second
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			c.hostile.SetFaults(backendmodel.Faults{MaxPublicationDelay: 3 * time.Second, FlickerProbability: 0.5})
			nextVolumeID, servers := c.maps.latest.NextVolumeID, c.listNodes(roleStorage)
			for _, n := range servers {
				c.crashNode(n)() // A restart seals every volume, so the next map allocates new ones.
			}
			require.True(t, s.WaitUntil(recoveryTimeout, func() bool { return c.maps.latest.NextVolumeID > nextVolumeID }))
			writer := &client{workload: &workload{cluster: c, etags: map[string]string{}}}
			for range 8 {
				writer.sendPut(writer.addKey())
			}
			c.wipeDisk(servers[0])()
			s.Sleep(time.Second)
			c.hostile.SetFaults(backendmodel.Faults{})
			require.NoError(t, writer.checkRecovery(), "seed=%d", seed)
		}))
	}
}

// TestDrainedControllerYieldsToAServerThatWasCutOff requires that a drained
// controller stays resigned although its only successor delays its campaigns.
func TestDrainedControllerYieldsToAServerThatWasCutOff(t *testing.T) {
	scenario := Scenario{GatewayCount: 2, MetadataCount: 2, StorageCount: 3, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 2
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		servers := c.listNodes(roleMetadata)
		if !servers[0].metadata.Controller.IsLeading() {
			slices.Reverse(servers)
		}
		heal := c.cutLinks([]string{servers[0].name}, c.listAddresses(roleGateway, roleMetadata, roleStorage), false)
		require.True(t, s.WaitUntil(10*time.Second, servers[1].metadata.Controller.IsLeading))
		heal()
		s.Sleep(3 * time.Second)
		require.NoError(t, c.waitForSuccess("convergence", c.checkOwnership))
		require.True(t, servers[1].metadata.Controller.IsLeading())

		c.drainNode(servers[1])
		require.True(t, s.WaitUntil(5*time.Second, func() bool { return len(servers[0].metadata.Server.GetReport().Opened) == 2 }))
	}))
}
