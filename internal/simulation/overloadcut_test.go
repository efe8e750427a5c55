package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// TestLightClientsAreServedBehindACutLinkDuringAnOverload floods one role for the whole of a cut that starts at the controller's host.
func TestLightClientsAreServedBehindACutLinkDuringAnOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("the test simulates a long flood")
	}
	t.Parallel()
	for _, bottleneck := range []roleName{roleMetadata, roleBackend, roleStorage} {
		t.Run(string(bottleneck), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(max(*seedCount/200, 1)) {
				operations := runCutDuringOverload(t, *firstSeed+seed, bottleneck)
				limits := history.GetDefaultOptions()
				limits.Minimum = history.Counts{AcknowledgedWrites: 50, Reads: 50}
				// The flood's own requests are refused, and never retried.
				operations = slices.DeleteFunc(operations, func(operation history.Operation) bool { return strings.HasPrefix(operation.Key, floodPrefix) })
				require.NoError(t, history.Check(operations, limits).GetError(), "seed=%d", *firstSeed+seed)
			}
		})
	}
}

func runCutDuringOverload(t *testing.T, seed uint64, bottleneck roleName) []history.Operation {
	scenario := Scenario{BackendModel: backend.ModelOrdered, Mode: ModeSingle, ClientTimeout: 15 * time.Second, Options: role.GetDefaultOptions()}
	scenario.setHostCount(3)
	options := &scenario.Options
	options.SetLeaseDuration(2 * time.Second)
	options.Controller.ShardCount, options.Controller.RepairDelay, options.Controller.VolumeCapacityBytes = 6, 4*time.Second, 4<<20
	options.Storage.ReserveBytes, options.Extent.CacheBytes = 0, 0
	options.Metadata.Index.BlockBytes, options.Metadata.Index.ChunkBytes = 512, 512 // As in runLimitedCluster.
	var w *workload
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, newLogger(s, getLogOutput()))
		require.NoError(t, c.waitForFormation())
		w = &workload{cluster: c, etags: map[string]string{}}
		for id, gateway := range c.listNodes(roleGateway) {
			w.startPinnedClients(id, gateway)
		}
		restore, sent := c.limitCPU(bottleneck), &flood{workload: w, accessKeyID: floodKeyID}
		w.startTask(func() { sent.offerLoad(3*floodRate, func() bool { return w.isStopping }) })
		s.Sleep(8 * time.Second)
		servers := c.listNodes(roleMetadata)
		index := slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() })
		require.GreaterOrEqual(t, index, 0)
		heal := c.cutHostLink(servers[index].getHost(), servers[(index+1)%len(servers)].getHost(), false)
		s.Sleep(16 * time.Second)
		heal()
		s.Sleep(6 * time.Second)
		w.isStopping = true
		restore()
		require.True(t, s.WaitUntil(recoveryTimeout, func() bool { return w.runningCount == 0 }))
	}))
	return w.recorder.GetOperations()
}
