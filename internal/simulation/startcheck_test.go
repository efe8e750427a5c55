package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// runAfterPowerLoss passes a cluster whose backend servers run on snapshots, and whose other nodes are down.
// The first of its three storage servers was down while a bucket was created after those snapshots.
func runAfterPowerLoss(t *testing.T, run func(c *cluster)) {
	scenario := Scenario{BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 1, MetadataCount: 2, StorageCount: 3}
	scenario.Options = role.GetDefaultOptions()
	scenario.Options.Controller.ShardCount = 2
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		c.listNodes(roleStorage)[0].process.Crash()
		c.Sleep(5 * time.Second)
		snapshot := c.takeBackendSnapshot()
		require.NoError(t, c.callAnyGateway(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, "later") }))
		for _, n := range c.nodes {
			n.process.Crash()
		}
		c.restoreBackendSnapshot(snapshot)
		run(c)
	}))
}

func (c *cluster) startNodesExcept(omitted ...*node) {
	for _, n := range c.nodes {
		if !slices.Contains(omitted, n) {
			c.startNode(n)
		}
	}
	c.Sleep(15 * time.Second)
}

func TestStartCheckRefusesSnapshotsWithAndWithoutTheirWitnesses(t *testing.T) {
	t.Parallel()
	runAfterPowerLoss(t, func(c *cluster) {
		for _, omitted := range [][]*node{c.listNodes(roleStorage)[1:], nil} {
			c.startNodesExcept(omitted...)
			for _, n := range c.listNodes(roleMetadata) {
				require.Nil(t, n.metadata, "%s has passed its start check", n.name)
			}
			require.Nil(t, c.chooseNode(roleGateway).gateway.Watcher.GetMap(), "the gateway has taken a map")
			require.NoError(t, c.checkNoLossIsReported(), "the current disks can still be mounted")
		}
	})
}

func TestWitnessReportsTheWritesThatAWrongWaiverHasLost(t *testing.T) {
	t.Parallel()
	runAfterPowerLoss(t, func(c *cluster) {
		witnesses, operator := c.listNodes(roleStorage)[1:], c.StartProcess("operator").GetEndpoint()
		c.startNodesExcept(witnesses...)
		for _, n := range c.listNodes(roleBackend) {
			_, err := backendrpc.WaiveWitnesses.Call(operator, n.getPeer(), time.Second, &backendrpc.WaiveRequest{Names: []string{witnesses[0].name}})
			require.NoError(t, err)
		}
		c.Sleep(15 * time.Second)
		require.Nil(t, c.chooseNode(roleGateway).gateway.Watcher.GetMap().FindBucketByName("later"))
		require.NoError(t, c.checkNoLossIsReported())
		c.startNodesExcept()
		for _, n := range witnesses {
			require.ErrorContains(t, n.storage.Witness.GetLoss(), "the backend disks were rolled back while it was down")
		}
	})
}
