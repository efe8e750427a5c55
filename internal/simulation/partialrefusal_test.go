package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// The snapshots lack one renewal of a lease. A controller whose log is elsewhere may have seen no lost write in the replica set of the map.
func TestControllerThatRefusesOneReplicaSetCommitsNoMapOnTheSnapshotsOfAnother(t *testing.T) {
	t.Parallel()
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, BackendCount: 6, GatewayCount: 1, MetadataCount: 3, StorageCount: 3, Options: role.GetDefaultOptions(),
	}
	scenario.Options.Controller.ShardCount = 3
	var violation error
	refusedCount := 0
	for seed := uint64(0); seed < 20 && violation == nil; seed++ {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			s.Sleep(3*time.Second + s.DrawDuration(0, time.Second))
			snapshot := c.takeBackendSnapshot()
			if s.Sleep(100 * time.Millisecond); c.maps.latest != snapshot.latestMap {
				return
			}
			for _, n := range c.listNodes(roleMetadata) {
				if n.mayExit = true; !n.metadata.Controller.IsLeading() {
					n.process.Crash()
				}
			}
			c.restoreBackendSnapshot(snapshot)
			s.Sleep(5 * time.Second)
			for _, n := range c.listNodes(roleMetadata) {
				if !n.isRunning() || n.backendClient.GetRefusal() == nil {
					continue
				}
				if refusedCount++; c.maps.latest != snapshot.latestMap {
					violation = fmt.Errorf("seed=%d: %s refuses a replica set, and map %d follows that of the snapshots", seed, n.name, c.maps.latest.Version)
				}
			}
		}), "seed=%d", seed)
	}
	require.NoError(t, violation)
	require.Positive(t, refusedCount)
}
