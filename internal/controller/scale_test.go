package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// scaleResult holds virtual times, and rates per virtual second of an idle cluster.
type scaleResult struct {
	formationTime, recoveryTime                      time.Duration
	controllerCallRate, controlReadRate, logListRate float64
	mapBytes, connectionCount                        int
}

// measureScale forms a cluster of processCount processes, lets it idle, and
// then cuts the power of its controller and of a tenth of its metadata servers.
func measureScale(c *cluster, processCount int) (result scaleResult) {
	const idleTime = 4 * time.Second
	size := shape{metadataCount: processCount / 10, gatewayCount: processCount * 15 / 100, storageCount: processCount * 75 / 100}
	c.options.ShardCount = 256
	c.startProcesses(size)
	c.waitUntilBalanced(30*time.Second, size.metadataCount)
	c.waitForMap(30*time.Second, "a storage server has no volume", func(current *clustermap.Map) bool {
		used := map[string]bool{}
		for volume := range current.Volumes.IterateVolumes() {
			used[volume.Replicas[0].Server], used[volume.Replicas[1].Server] = true, true
		}
		return len(used) == size.storageCount
	})
	result.formationTime = c.Now()
	c.Sleep(idleTime)

	controller, connections := c.findMember(true), map[[2]string]bool{}
	c.SetRequestObserver(func(message simulator.Message) {
		connections[[2]string{message.Source.GetName(), message.Destination}] = true
		if message.Source.GetName() == controller || message.Destination == controller {
			result.controllerCallRate += 1 / idleTime.Seconds()
		}
	})
	c.backend.SetCallObserver(func(call backendmodel.Call) {
		if call.Partition.Class == backend.ClassControl {
			result.controlReadRate += 1 / idleTime.Seconds()
		} else if call.Operation == backendmodel.OperationList {
			result.logListRate += 1 / idleTime.Seconds()
		}
	})
	c.Sleep(idleTime)
	c.SetRequestObserver(func(simulator.Message) {})
	c.backend.SetCallObserver(func(backendmodel.Call) {})
	encoded, err := c.getMap().MarshalMsg(nil)
	require.NoError(c.t, err)
	result.mapBytes, result.connectionCount = len(encoded), len(connections)

	start, survivorCount := c.Now(), size.metadataCount-1
	c.metadata[controller].LosePower()
	for index, name := range c.listAddresses("metadata") {
		if index%10 == 9 && name != controller {
			c.metadata[name].LosePower()
			survivorCount--
		}
	}
	c.waitUntilBalanced(partitionLimit, survivorCount)
	result.recoveryTime = c.Now() - start
	return result
}

func TestIdleCostIsLinearInClusterSize(t *testing.T) {
	t.Parallel()
	var small, large scaleResult
	runEmptyCluster(t, 1, func(c *cluster) { small = measureScale(c, 50) })
	runEmptyCluster(t, 1, func(c *cluster) { large = measureScale(c, 200) })
	const limit = 4 * 1.25
	require.Less(t, large.controllerCallRate, limit*small.controllerCallRate)
	require.Less(t, large.controlReadRate, limit*small.controlReadRate)
	require.Less(t, large.logListRate, limit*small.logListRate)
	require.Less(t, float64(large.connectionCount), limit*float64(small.connectionCount))
}

// The first packet between two machines of a large cluster can take seconds. Here the controller
// and both standbys fail, and each other metadata server's links to its peers open over 4 s.
func TestNewControllerKeepsItsRoleAndTheVolumesWhileItsConnectionsOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 12, storageCount: 16, gatewayCount: 1}, func(c *cluster) {
		countElections := func() int {
			return c.sumStatistics(func(statistics controller.Statistics) uint64 { return statistics.ElectionCount })
		}
		before, electionCount, leader := c.getMap(), countElections(), c.findMember(true)
		others := slices.DeleteFunc(c.listAddresses("metadata"), func(name string) bool { return name == leader })
		survivors := others[2:]
		for _, name := range []string{leader, others[0], others[1]} {
			c.metadata[name].Crash()
		}
		for _, source := range survivors {
			for _, destinations := range [][]string{survivors, c.listAddresses("storage")} {
				for index, destination := range destinations {
					c.BlockLink(source, destination)
					c.Schedule(4*time.Second*time.Duration(index+1)/time.Duration(len(destinations)), func() { c.UnblockLink(source, destination) })
				}
			}
		}
		c.waitUntilBalanced(partitionLimit, len(survivors))
		c.Sleep(partitionLimit)
		require.Equal(t, electionCount+1, countElections())
		require.Len(t, c.getMap().Members, len(survivors))
		require.Equal(t, before.Volumes, c.getMap().Volumes)
	})
}

func TestGatewaysThatReachNoOwnerMoveNoShard(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		before := c.getMap()
		var unreachable []clustermap.IncarnationID
		for _, member := range before.Members {
			unreachable = append(unreachable, member.Incarnation)
		}
		for range 20 {
			for _, name := range []string{"first", "second", "third"} {
				heartbeat := &controllerrpc.GatewayHeartbeat{Node: clustermap.Node{Name: name, Address: name, Host: name}, Unreachable: unreachable}
				_, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer(c.findMember(true)), time.Second, &controllerrpc.Request{Gateway: heartbeat})
				require.NoError(t, err)
			}
			c.Sleep(250 * time.Millisecond)
		}
		require.Equal(t, before.Members, c.getMap().Members)
	})
}

// BenchmarkClusterSize reports the controller's load and the map's size in simulated clusters.
func BenchmarkClusterSize(b *testing.B) {
	for _, processCount := range []int{30, 100, 264, 500, 1000} {
		b.Run(fmt.Sprintf("processes=%d", processCount), func(b *testing.B) {
			var result scaleResult
			for b.Loop() {
				runEmptyCluster(b, 1, func(c *cluster) { result = measureScale(c, processCount) })
			}
			b.ReportMetric(result.formationTime.Seconds(), "formation-s")
			b.ReportMetric(result.recoveryTime.Seconds(), "recovery-s")
			b.ReportMetric(result.controllerCallRate, "controller-calls/s")
			b.ReportMetric(result.controlReadRate, "map-calls/s")
			b.ReportMetric(result.logListRate, "lease-lists/s")
			b.ReportMetric(float64(result.connectionCount), "active-pairs")
			b.ReportMetric(float64(result.mapBytes), "map-bytes")
		})
	}
}
