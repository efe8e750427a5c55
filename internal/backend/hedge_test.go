package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func TestBacklogOfReadsIsNotHedged(t *testing.T) {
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
