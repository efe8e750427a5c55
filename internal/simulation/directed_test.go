package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

// TestDiskLossDuringPublicationIsRepaired covers a window that random faults
// rarely hit. Processes act on a map whose put has not returned, so a restarted
// storage server can read an older map than its predecessor did. It must still
// catch up the volumes that the newer map allocated (R18).
func TestDiskLossDuringPublicationIsRepaired(t *testing.T) {
	t.Parallel()
	// About one seed in ten reaches the window.
	runCount := uint64(200)
	if testing.Short() {
		runCount = 30
	}
	for seed := range runCount {
		scenario := NewScenario(seed)
		scenario.BackendModel, scenario.BackendCount, scenario.ClientTimeout = "", 0, time.Second
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			c.faultyBackend.SetFaults(backendmodel.Faults{MaxPublicationDelay: 3 * time.Second, FlickerProbability: 0.5})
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
			c.faultyBackend.SetFaults(backendmodel.Faults{})
			require.NoError(t, writer.checkRecovery(), "seed=%d", seed)
		}))
	}
}

// TestDrainedControllerYieldsToAServerThatWasCutOff requires that a drained
// controller stays resigned although its only successor delays its campaigns.
func TestDrainedControllerYieldsToAServerThatWasCutOff(t *testing.T) {
	t.Parallel()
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

// TestGatewayFollowsMapsThroughMetadataServers cuts one gateway from the backend, and later from the metadata and storage servers too.
func TestGatewayFollowsMapsThroughMetadataServers(t *testing.T) {
	t.Parallel()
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
			return gateway.ControllerClient.CreateAccessKey(clustermap.AccessKey{ID: "key", Salt: []byte("salt")})
		})
		require.True(t, hasKey())

		restoreBackend := c.cutLinks([]string{cutOff.name}, c.listAddresses(roleBackend), false)
		requireCall(connected, func(gateway *role.Gateway) error { return gateway.ControllerClient.DeleteAccessKey("key") })
		require.True(t, s.WaitUntil(3*time.Second, func() bool { return !hasKey() }))

		// The paused owner is also a relay. A listing needs every shard, and the new bucket needs a fresh map (R13).
		c.pauseNode(c.listNodes(roleMetadata)[0])
		requireCall(connected, func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, "second") })
		requireCall(cutOff, func(gateway *role.Gateway) error {
			_, err := gateway.Store.ListEntries(&object.ListInput{Bucket: "second", Limit: 1})
			return err
		})
		s.Sleep(2 * scenario.Options.Watcher.MaxStaleness)
		require.NoError(t, watcher.CheckFreshness())

		c.cutLinks([]string{cutOff.name}, c.listAddresses(roleMetadata), false)
		s.Sleep(2 * scenario.Options.Watcher.MaxStaleness)
		require.NoError(t, watcher.CheckFreshness(), "storage servers relay the reads")

		c.cutLinks([]string{cutOff.name}, c.listAddresses(roleStorage), false)
		s.Sleep(scenario.Options.Watcher.MaxStaleness + time.Second)
		require.ErrorContains(t, watcher.CheckFreshness(), "the cluster map has been unreadable")
		restoreBackend()
		require.True(t, s.WaitUntil(4*time.Second, func() bool { return watcher.CheckFreshness() == nil }))
	}))
}

// TestStaleGatewayAcceptsNoDeletedAccessKey deletes a key while one gateway reads no map.
func TestStaleGatewayAcceptsNoDeletedAccessKey(t *testing.T) {
	t.Parallel()
	const faultDuration = 8 * time.Second
	faults := map[string]func(*cluster, *node) func(){
		"pause": (*cluster).pauseNode,
		"cut": func(c *cluster, n *node) func() {
			return c.cutLinks([]string{n.name}, c.listAddresses(roleBackend, roleMetadata), false)
		},
	}
	scenario := Scenario{GatewayCount: 2, MetadataCount: 1, StorageCount: 2, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 1
	for name, inject := range faults {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			stale, connected := c.listNodes(roleGateway)[0], c.listNodes(roleGateway)[1]
			require.NoError(t, c.callGateway(stale, faultDuration, func(gateway *role.Gateway) error {
				return gateway.ControllerClient.CreateAccessKey(clustermap.AccessKey{ID: "key", Salt: []byte("salt")})
			}))
			s.Schedule(faultDuration, inject(c, stale))
			require.NoError(t, c.callGateway(connected, faultDuration, func(gateway *role.Gateway) error { return gateway.ControllerClient.DeleteAccessKey("key") }))
			s.Sleep(2 * scenario.Options.Watcher.PollInterval)
			var key *clustermap.AccessKey
			require.NoError(t, c.callGateway(stale, 2*faultDuration, func(gateway *role.Gateway) (err error) {
				key, _, err = gateway.Store.FindAccessKey([]byte("key"))
				return err
			}), name)
			if key != nil {
				t.Errorf("fault=%s: the gateway accepted the deleted key", name)
			}
		}))
	}
}

// TestOwnerWithoutSomePartitionsLosesItsShards moves shards to a server that is cut off from
// two of six backend servers. If its log is on the others, it could renew its lease and never open them.
func TestOwnerWithoutSomePartitionsLosesItsShards(t *testing.T) {
	t.Parallel()
	scenario := Scenario{BackendModel: backend.ModelWideColumn, BackendCount: 6, GatewayCount: 1, MetadataCount: 3, StorageCount: 2, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 12
	for seed := range uint64(*seedCount / 10) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			servers := c.listNodes(roleMetadata)
			heal := c.cutFromTwoBackendServers(servers[seed%3])
			cancelDrain := c.drainNode(servers[(seed+1)%3])
			// A listing needs every shard.
			for end := s.Now() + 2*singleFaultDuration; s.Now() < end; s.Sleep(pollInterval) {
				require.NoError(t, c.callGateway(c.chooseNode(roleGateway), 10*time.Second, func(gateway *role.Gateway) error {
					_, err := gateway.Store.ListEntries(&object.ListInput{Bucket: mainBucket, Limit: 1})
					return err
				}), "seed=%d", seed)
			}
			heal()
			cancelDrain()
			require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence), "seed=%d", seed)
		}))
	}
}

// TestCorruptRecordDoesNotBlockRepair loses one server of a volume whose other replica has a corrupt record.
func TestCorruptRecordDoesNotBlockRepair(t *testing.T) {
	t.Parallel()
	for _, isLive := range []bool{false, true} {
		scenario := Scenario{GatewayCount: 1, MetadataCount: 1, StorageCount: 2, ClientTimeout: time.Minute, Options: role.GetDefaultOptions()}
		options := &scenario.Options
		options.Controller.ShardCount, options.Controller.RepairDelay, options.Extent.CacheBytes = 1, time.Second, 0
		options.Storage.ReserveBytes, options.Storage.PrewriteBytes, options.Collector.MaxLivePercent = 0, 0, 0
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			writer, servers := &client{workload: &workload{cluster: c, etags: map[string]string{}}}, c.listNodes(roleStorage)
			putObject := func(key string) {
				require.NoError(t, c.callAnyGateway(func(gateway *role.Gateway) error {
					_, err := gateway.Store.PutObject(writer.newPayload().newInput(object.Write{Name: getName(key)}))
					return err
				}))
			}
			putObject("corrupt")
			require.True(t, servers[0].device.CorruptRecord(func() uint64 { return 0 }))
			if !isLive {
				putObject("corrupt")
			}
			keys := []string{"corrupt"}
			for range 16 {
				keys = append(keys, writer.generateName("intact-"))
				putObject(keys[len(keys)-1])
			}
			restart := c.cutPower(servers[1])
			spare := &node{name: "storage-2", role: roleStorage, device: storagetest.NewDevice(deviceCapacityBytes)}
			c.nodes = append(c.nodes, spare)
			c.startNode(spare)
			for _, key := range keys[1:] {
				require.NoError(t, c.waitForSuccess("the repair of "+key, func() error { return writer.checkKey(key) }), "is_live=%v", isLive)
			}
			if isLive {
				restart() // Its replica, the only valid one, must not have been dropped.
			}
			c.lossyStorageNode = servers[0] // A read may precede the repair of its record, which checkKey requires.
			require.NoError(t, c.waitForSuccess("the repair of the corrupt object", func() error { return writer.checkKey(keys[0]) }))
			require.NoError(t, c.waitForCollection())
		}))
	}
}
