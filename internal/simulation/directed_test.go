package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/clustermap"
	"tenure/internal/object"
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

// TestGatewayFollowsMapsThroughMetadataServers cuts one gateway from the backend, and later from the metadata servers too.
func TestGatewayFollowsMapsThroughMetadataServers(t *testing.T) {
	scenario := Scenario{GatewayCount: 2, MetadataCount: 3, StorageCount: 3, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 3
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		cutOff, connected := c.listNodes(roleGateway)[0], c.listNodes(roleGateway)[1]
		requireCall := func(n *node, call func(*role.Gateway) error) {
			require.NoError(t, c.callGateway(n, 5*time.Second, call))
		}
		watcher := cutOff.gateway.Watcher
		hasKey := func() bool { return watcher.GetMap().FindAccessKey("key") != nil }
		requireCall(cutOff, func(gateway *role.Gateway) error {
			return gateway.ControllerClient.PutAccessKey(clustermap.AccessKey{ID: "key", Salt: []byte("salt")})
		})
		require.True(t, hasKey())

		restoreBackend := c.cutLinks([]string{cutOff.name}, c.listAddresses(roleBackend), false)
		requireCall(connected, func(gateway *role.Gateway) error { return gateway.ControllerClient.DeleteAccessKey("key") })
		require.True(t, s.WaitUntil(3*time.Second, func() bool { return !hasKey() }))

		// The paused owner is also a relay. A listing needs every shard, and the new bucket needs a fresh map (R13).
		c.pauseNode(c.listNodes(roleMetadata)[0])
		requireCall(connected, func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, "second") })
		requireCall(cutOff, func(gateway *role.Gateway) error {
			_, _, err := gateway.Store.ListEntries(&object.ListInput{Bucket: "second", Limit: 1})
			return err
		})
		s.Sleep(2 * scenario.Options.Watcher.MaxStaleness)
		require.NoError(t, watcher.CheckFreshness())

		c.cutLinks([]string{cutOff.name}, c.listAddresses(roleMetadata), false)
		s.Sleep(scenario.Options.Watcher.MaxStaleness + time.Second)
		require.ErrorContains(t, watcher.CheckFreshness(), "the cluster map has been unreadable")
		restoreBackend()
		require.True(t, s.WaitUntil(4*time.Second, func() bool { return watcher.CheckFreshness() == nil }))
	}))
}
