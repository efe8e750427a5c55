package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// runBehindEachCut runs test in a cluster of three hosts with two metadata servers, while each link is cut in turn.
func runBehindEachCut(t *testing.T, test func(t *testing.T, w *workload, cutHosts []string)) {
	t.Parallel()
	for index := range 6 {
		source, destination, isOneWay := index%3, (index+1)%3, index >= 3
		t.Run(fmt.Sprintf("from=%d to=%d one_way=%v", source, destination, isOneWay), func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{BackendModel: []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[index%2], Mode: ModeSingle, Options: role.GetDefaultOptions()}
			scenario.setHostCount(3)
			scenario.MetadataCount, scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes = 2, 6, 0
			require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
				w := &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput())), etags: map[string]string{}}
				require.NoError(t, w.waitForFormation())
				w.startAvailabilityProbes()
				cutHosts := []string{fmt.Sprintf("host-%d", source), fmt.Sprintf("host-%d", destination)}
				w.cutHostLink(cutHosts[0], cutHosts[1], isOneWay)
				w.Sleep(outageLimit)
				test(t, w, cutHosts)
			}))
		})
	}
}

// A replica needs both of its peers to catch up (R3), and the nodes at the ends of the link need it for their quorums.
func TestBackendServersRestartBehindEachCut(t *testing.T) {
	runBehindEachCut(t, func(t *testing.T, w *workload, _ []string) {
		for _, n := range w.listNodes(roleBackend) {
			w.crashNode(n)()
			w.Sleep(outageLimit)
			require.True(t, new(n.replica.GetStatus()).IsCaughtUp(), n.name)
		}
	})
}

// The gateway at one end of the link then reaches no quorum, and the only metadata server that does may be at the other end.
func TestGatewaysServeBehindEachCutWhileABackendServerIsDown(t *testing.T) {
	runBehindEachCut(t, func(_ *testing.T, w *workload, cutHosts []string) {
		for _, n := range w.listNodes(roleBackend) {
			if slices.Contains(cutHosts, n.getHost()) {
				restart := w.crashNode(n)
				w.Sleep(2 * outageLimit)
				restart()
				w.Sleep(outageLimit)
			}
		}
	})
}

func TestMetadataServersHandOverBehindEachCut(t *testing.T) {
	runBehindEachCut(t, func(t *testing.T, w *workload, _ []string) {
		for _, isLeading := range []bool{true, false, true} {
			servers := w.listNodes(roleMetadata)
			n := servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() == isLeading })]
			var err error
			stopped := w.NewSignal()
			n.process.Go(func() {
				err = n.metadata.Stop(outageLimit)
				stopped.Notify()
			})
			require.True(t, stopped.Wait(2*outageLimit))
			require.NoError(t, err, n.name)
			w.crashNode(n)()
			w.Sleep(outageLimit)
		}
	})
}

// After a cut heals, the other server reports the controller as unreachable until its own pending probe has timed out.
func TestControllerKeepsItsRoleWhenACutHeals(t *testing.T) {
	t.Parallel()
	scenario := Scenario{GatewayCount: 2, MetadataCount: 2, StorageCount: 3, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 2
	for seed := range uint64(40) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, newLogger(s, getLogOutput()))
			require.NoError(t, c.waitForFormation())
			servers := c.listNodes(roleMetadata)
			if !servers[0].metadata.Controller.IsLeading() {
				slices.Reverse(servers)
			}
			heal := c.cutLinks([]string{servers[0].name}, c.listAddresses(roleGateway, roleMetadata, roleStorage), false)
			require.True(t, s.WaitUntil(outageLimit, servers[1].metadata.Controller.IsLeading))
			s.Sleep(c.DrawSkewedDuration(2 * time.Second))
			heal()
			require.False(t, s.WaitUntil(4*time.Second, func() bool { return !servers[1].metadata.Controller.IsLeading() }), "seed=%d", seed)
		}))
	}
}
