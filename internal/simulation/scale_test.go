package simulation

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// TestLargeClusterFormsAndSurvivesLosses runs every role with its production
// options, and cuts the power of the controller and of a tenth of the metadata servers at once.
func TestLargeClusterFormsAndSurvivesLosses(t *testing.T) {
	t.Parallel()
	if !testing.Short() {
		// With this cluster, the heap reaches the memory limit of TestMain, at which the garbage collector runs continuously.
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(16 << 30))
	}
	scenario := Scenario{
		BackendModel: backend.ModelWideColumn, Mode: ModeSingle, Options: role.GetDefaultOptions(),
		BackendCount: *processCount * 3 / 100, MetadataCount: *processCount / 10, GatewayCount: *processCount * 15 / 100,
		ClientCount: 8, HotKeyCount: 64, MaxThinkTime: time.Second, ClientTimeout: 3 * time.Second,
	}
	scenario.StorageCount = *processCount - scenario.BackendCount - scenario.MetadataCount - scenario.GatewayCount
	var clients *workload
	require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		require.Less(t, s.Now(), 30*time.Second)
		t.Logf("%d processes formed in %v", len(c.nodes), s.Now())
		require.NoError(t, c.waitForSuccess("the allocation of volumes", c.checkServersHaveVolumes))
		s.Sleep(2 * time.Second)
		t.Log(measureIdleCost(c))

		clients = startWorkload(c)
		s.Sleep(time.Second)
		servers, current := c.listNodes(roleMetadata), c.maps.latest
		controllerIndex := slices.IndexFunc(servers, func(n *node) bool { return n.name == current.FindMember(current.Controller).Name })
		// The servers that sort first include the controller's standbys.
		lost := append([]*node{servers[controllerIndex]}, slices.Delete(servers, controllerIndex, controllerIndex+1)[:scenario.MetadataCount/10]...)
		for _, n := range lost {
			c.cutPower(n)
		}
		c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return slices.Contains(lost, n) })
		lostAt := s.Now()
		require.NoError(t, c.waitForSuccess("the takeover", c.checkShardsOpened))
		t.Logf("every shard was open again %v after the loss of %d metadata servers", s.Now()-lostAt, len(lost))
		require.Less(t, s.Now()-lostAt, 10*time.Second)
		require.NoError(t, clients.checkRecovery())
	}))
	options := history.GetDefaultOptions()
	options.Minimum = history.Counts{AcknowledgedWrites: 20, Reads: 20}
	require.NoError(t, history.Check(clients.recorder.GetOperations(), options).GetError())
}

func (c *cluster) checkShardsOpened() error {
	openedCount := 0
	for _, n := range c.listNodes(roleMetadata) {
		openedCount += len(n.metadata.Server.GetReport().Opened)
	}
	if shardCount := len(c.maps.latest.Shards); openedCount != shardCount {
		return fmt.Errorf("%d of %d shards are open", openedCount, shardCount)
	}
	return nil
}

func (c *cluster) checkServersHaveVolumes() error {
	hasVolume := map[string]bool{}
	for volume := range c.maps.latest.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		hasVolume[volume.Replicas[0].Server], hasVolume[volume.Replicas[1].Server] = true, true
	}
	if serverCount := len(c.listNodes(roleStorage)); len(hasVolume) != serverCount {
		return fmt.Errorf("%d of %d storage servers have a volume", len(hasVolume), serverCount)
	}
	return nil
}

func measureIdleCost(c *cluster) string {
	const duration = 4 * time.Second
	current := c.maps.latest
	controller := current.FindMember(current.Controller).Name
	callCount, controllerCallCount, peers := 0, 0, map[[2]string]bool{}
	c.SetRequestObserver(func(message simulator.Message) {
		callCount++
		peers[[2]string{message.Source.GetName(), message.Destination}] = true
		if message.Source.GetName() == controller || message.Destination == controller {
			controllerCallCount++
		}
	})
	c.Sleep(duration)
	c.SetRequestObserver(nil)
	encoded, _ := current.MarshalMsg(nil)
	return fmt.Sprintf("idle: %.0f calls/s, %.0f of them to or from the controller, between %d pairs of processes; the map has %d bytes",
		float64(callCount)/duration.Seconds(), float64(controllerCallCount)/duration.Seconds(), len(peers), len(encoded))
}
