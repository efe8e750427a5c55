package backend_test

import (
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func TestBacklogOfReadsIsNotHedged(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		const readCount, latency = 2000, 25 * time.Millisecond
		putKeys(t, c.client, indexPartition, "block")
		c.SetConditions(simulator.Conditions{MinLatency: latency, MaxLatency: latency})
		hedgeCount := c.client.GetStatistics().HedgeCount
		require.NoError(t, sched.RunParallel(c.StartProcess("reader"), readCount, readCount, func(int) error {
			_, _, err := c.client.Get(indexPartition, "block", backend.GetOptions{KnownToExist: true})
			return err
		}))
		require.Less(t, c.client.GetStatistics().HedgeCount-hedgeCount, int64(readCount/10))
	})
}

func TestLongRoundTripLeavesTheHedgeBudgetToStalls(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		const getCount, roundTrip = 500, 6 * time.Millisecond
		c.SetConditions(simulator.Conditions{MinLatency: roundTrip / 2, MaxLatency: roundTrip / 2})
		hedgeCount := c.client.GetStatistics().HedgeCount
		for range getCount {
			requireAbsent(t, c.client, logPartition, "fence")
		}
		require.Less(t, c.client.GetStatistics().HedgeCount-hedgeCount, int64(getCount/50))
		for _, node := range c.servers {
			node.Process.Pause()
			start := c.Now()
			requireAbsent(t, c.client, logPartition, "fence")
			require.Less(t, c.Now()-start, 3*roundTrip)
			node.Process.Resume()
			c.Sleep(2 * time.Second)
		}
	})
}

func TestIndexReadLeavesAStalledReplicaWithinMilliseconds(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, indexPartition, "block")
		for _, node := range c.servers {
			c.Sleep(2 * time.Second)
			node.Process.Pause()
			start := c.Now()
			_, _, err := c.client.Get(indexPartition, "block", backend.GetOptions{KnownToExist: true})
			require.NoError(t, err)
			require.Less(t, c.Now()-start, 12*time.Millisecond)
			node.Process.Resume()
		}
	})
}

// countRequests counts, by destination, the requests of the client other than rpc's probes.
func (c *testCluster) countRequests() map[string]int {
	counts := map[string]int{}
	c.SetRequestObserver(func(message simulator.Message) {
		if message.Source == c.clientProcess && message.Method != rpc.MethodID(crc32.ChecksumIEEE([]byte("rpc.probe"))) {
			counts[message.Destination]++
		}
	})
	return counts
}

func TestSlowPutIsSentOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		for _, node := range c.servers {
			node.disk.SetFaults(localstore.DiskFaults{StallsWrites: true})
			c.Schedule(3*time.Second, func() { node.disk.SetFaults(localstore.DiskFaults{}) })
		}
		counts := c.countRequests()
		require.NoError(t, c.client.Put(logPartition, "batch", make([]byte, 8<<10)))
		require.Equal(t, map[string]int{"backend-00": 1, "backend-01": 1, "backend-02": 1}, counts)
	})
}

// The third replica takes a tenth of the rate of the other two.
func TestQueueOfSlowestReplicaStaysShort(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.DegradeLinks(simulator.Degradation{Source: "client", Destination: "backend-02", MessageCost: 50 * time.Millisecond})
		keys := formatKeys("batch/", 2000)
		for _, key := range keys {
			putKeys(t, c.client, logPartition, key)
			c.Sleep(5 * time.Millisecond)
		}
		c.crashServer(0)
		start := c.Now()
		putKeys(t, c.client, logPartition, "later")
		require.Less(t, c.Now()-start, 2*time.Second)
		require.True(t, c.WaitUntil(2*c.options.AntiEntropyInterval, func() bool { return c.getStatus(2).KeyCount == int64(len(keys)+1) }))
	})
}

func TestDeadServerMakesNoClientCallOtherReplicaSets(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 12, 1, func(c *testCluster) {
		c.crashServer(c.findLogReplicas()[0])
		counts := c.countRequests()
		for _, key := range formatKeys("batch/", 100) {
			putKeys(t, c.client, logPartition, key)
			requireAbsent(t, c.client, logPartition, "fence")
			c.Sleep(100 * time.Millisecond)
		}
		require.Len(t, counts, backendrpc.ReplicaCount)
	})
}
