package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/recovery"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// runRecoverCommand stops every node, plans as 'tenure recover' does, and starts them. It returns the losses that the command prints.
// The storage servers in unconfigured stay stopped, and the plan lacks them.
func (c *cluster) runRecoverCommand(t *testing.T, unconfigured ...*node) []string {
	for _, n := range c.nodes {
		n.process.Crash()
	}
	c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return slices.Contains(unconfigured, n) })
	c.Sleep(time.Second) // The simulated network has no cluster ID, so earlier messages must have been dropped.
	operator := c.StartProcess(fmt.Sprint("operator-", c.Now()))
	var backendDisks []*recovery.BackendDisk
	var storageDisks []*recovery.StorageDisk
	var servers []clustermap.StorageServer
	for _, n := range c.listNodes(roleBackend) {
		disk, err := recovery.ReadBackendDisk(n.replicaDisk.Open(operator, 0), n.name)
		require.NoError(t, err)
		backendDisks = append(backendDisks, disk)
	}
	for _, n := range c.listNodes(roleStorage) {
		observations, err := witness.LoadObservations(&n.witnessStore)
		require.NoError(t, err)
		storageDisks = append(storageDisks, &recovery.StorageDisk{Name: n.name, Position: new(n.device.GetDisk()).GetPosition(), Observations: observations})
		if len(unconfigured) > 0 { // Only a plan that lists its servers can lack one.
			servers = append(servers, *c.maps.latest.FindStorageServer(n.name))
		}
	}
	plan, losses, err := recovery.PlanDisks(backendDisks, storageDisks, &mapstore.Recovery{StorageServers: servers}, nil)
	require.NoError(t, err)
	for _, value := range plan.Values { // The ledger must know each value that a get may return.
		require.NoError(t, c.monitor.Wrap(operator, backendtest.NewMemory()).Put(mapstore.GetPartition(), value.Key, value.Value))
	}
	for _, n := range c.nodes {
		if n.role == roleBackend {
			n.pendingRecovery = plan
		}
		c.startNode(n)
	}
	return losses
}

func runRecoverySeeds(t *testing.T, configure func(*Scenario), test func(t *testing.T, c *cluster)) {
	seedCount := uint64(8)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			scenario := NewScenario(seed)
			scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[seed%2]
			configure(&scenario)
			require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
				c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
				require.NoError(t, c.waitForFormation())
				test(t, c)
			}))
		})
	}
}

// The disks are current, and slots are moving. So the recovery must keep every promise.
func TestNeedlessRecoveryUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	runRecoverySeeds(t, func(scenario *Scenario) { scenario.BackendCount = 3 }, func(t *testing.T, c *cluster) {
		clients := startWorkload(c)
		c.addBackendServer(nil)
		c.Sleep(c.DrawDuration(time.Second, 3*time.Second))
		require.Empty(t, c.runRecoverCommand(t))
		c.Sleep(3 * time.Second)
		require.NoError(t, clients.checkRecovery())
		require.NotZero(t, c.maps.latest.LossAcceptedAt)
		options := history.GetDefaultOptions()
		options.Concurrency, options.Minimum, options.MaxOutage = 1, history.Counts{}, 0
		report := history.Check(clients.recorder.GetOperations(), options)
		require.NoError(t, report.GetError())
	})
}

func TestRecoveryFromSnapshotsKeepsTheEarlierObjects(t *testing.T) {
	t.Parallel()
	// A recovery also loses the objects whose volumes were collected after the snapshots.
	configure := func(scenario *Scenario) {
		scenario.BackendCount, scenario.Options.Collector = 4, role.GetDefaultOptions().Collector
	}
	runRecoverySeeds(t, configure, func(t *testing.T, c *cluster) {
		writer := &client{workload: &workload{cluster: c, etags: map[string]string{}}}
		createObjects := func() (keys []string) {
			for range 10 {
				key := writer.addKey()
				require.NoError(t, c.callAnyGateway(func(gateway *role.Gateway) error {
					_, err := gateway.Store.PutObject(writer.newPayload().newInput(object.Write{Name: getName(key)}))
					return err
				}))
				keys = append(keys, key)
			}
			return keys
		}
		earlierKeys := createObjects()
		snapshot := c.takeBackendSnapshot()
		c.crashNode(c.chooseNode(roleMetadata))()
		createObjects()
		c.Sleep(3 * time.Second)
		abandoned := c.maps.latest
		c.restoreBackendSnapshot(snapshot)
		if c.DrawChance(0.5) {
			c.chooseNode(roleBackend).replicaDisk = localstore.NewMemoryDisk()
		}
		require.NotEmpty(t, c.runRecoverCommand(t))
		require.NoError(t, writer.checkRecovery())
		require.Greater(t, c.maps.latest.LossAcceptedAt, abandoned.Version)
		for _, key := range earlierKeys {
			require.NoError(t, writer.sendAttempt(writer.newGet(key)))
		}
	})
}

// No operator has drained that server, and its disk may return.
func TestRecoveryWithAnUnconfiguredServerEvictsNothing(t *testing.T) {
	scenario := newPlacementScenario(3, 1, 6)
	scenario.BackendCount, scenario.BackendModel = 3, backend.ModelOrdered
	runDiskLimitScenario(t, scenario, 3, 1, func(f *diskLimitFixture) {
		f.makeUnlimitedCache()
		f.fillDisks(0.7, 1)
		f.runRecoverCommand(f.t, f.listNodes(roleStorage)[0])
		f.Sleep(20 * time.Second)
		require.NotZero(f.t, f.maps.latest.LossAcceptedAt)
		require.Zero(f.t, f.getEvictedBytes())
	})
}
