package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// The servers start together on a slow backend, so the first controller is often deposed before it has sealed anything.
func TestRestartOfAllServersIsNoTakeoverWhicheverCandidateWins(t *testing.T) {
	t.Parallel()
	for seed := range limitSeedCount(100) {
		runEmptyCluster(t, seed, func(c *cluster) {
			const metadataCount = 2
			c.startProcesses(shape{metadataCount: metadataCount})
			c.waitUntilBalanced(2*time.Second, metadataCount)
			earlier := c.getMap()
			for _, member := range earlier.Members {
				c.metadata[member.Name].Crash()
			}
			c.backend.SetFaults(backendmodel.Faults{DelayProbability: 1, MaxDelay: 40 * time.Millisecond})
			for index := range metadataCount {
				c.startMetadata(fmt.Sprint("metadata-", index))
			}
			c.waitForMap(time.Minute, "an earlier member remains", func(current *clustermap.Map) bool {
				return current.FindMember(earlier.Members[0].Incarnation) == nil && current.FindMember(earlier.Members[1].Incarnation) == nil
			})
			for _, handoff := range c.getMap().Handoffs {
				require.NotEqual(t, clustermap.HandoffTakeover, handoff.Kind, "seed=%d", seed)
			}
		})
	}
}

func TestColdStartAssignsShardsOnceItsServersHaveJoined(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 0, func(c *cluster) {
		const metadataCount, startInterval = 40, 40 * time.Millisecond
		c.options.ShardCount = 4 * metadataCount
		for index := range metadataCount {
			c.startMetadata(fmt.Sprint("metadata-", index))
			c.Sleep(startInterval)
		}
		c.waitForMap(2*c.options.LeaseDuration, "the assignment", func(current *clustermap.Map) bool { return current.Shards[0].Owner != 0 })
		require.Len(t, c.getMap().CountShards(), metadataCount)
	})
}

// The holder's address reaches the sender itself, whose file now has another spelling of it.
func TestProcessIsNoDuplicateOfItself(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, gatewayCount: 1}, func(c *cluster) {
		sendHeartbeat := func(address string) error {
			heartbeat := &controllerrpc.GatewayHeartbeat{Node: clustermap.Node{Name: "moved", Address: address, Host: "moved"}}
			_, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer("metadata-0"), time.Second, &controllerrpc.Request{Gateway: heartbeat})
			return err
		}
		startGateway := func(address string) *simulator.Process {
			process, node, watcher, logger := c.startProcess("moved")
			node.Address = address
			client.New(process.GetEndpoint(), watcher, client.GetDefaultOptions(), logger).
				StartGatewayRegistration(t.Context(), client.GatewayProcess{
					Node: node, GetUnreachableOwners: func() []clustermap.IncarnationID { return nil }, Exit: c.Fail,
				})
			c.Sleep(time.Second)
			return process
		}
		first := startGateway("moved")
		require.ErrorIs(t, sendHeartbeat("elsewhere"), controllerrpc.ErrRejected)
		first.Crash()
		startGateway("alias")
		require.NoError(t, sendHeartbeat("alias"))
	})
}
