package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

// A group has half a million keys at 30 billion objects, and a restart or a slot's move leaves a few of them missing.
func TestCatchUpDoesNotListTheEqualPagesOfAGroup(t *testing.T) {
	const pageCount = 32
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		keys := formatKeys("run/", pageCount*backendrpc.MaxPageEntries)
		putKey := func(index int) error { return c.client.Put(indexPartition, keys[index], []byte("value")) }
		require.NoError(t, sched.RunParallel(c.clientProcess, len(keys), 256, putKey))
		c.Sleep(2 * c.options.AntiEntropyInterval)
		c.crashServer(0)
		missedKeys := []string{keys[len(keys)/2] + "/missed", "run/last"}
		putKeys(t, c.client, indexPartition, missedKeys...)

		diffCount := 0
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Source == c.servers[0].Process && message.Method == backendrpc.Diff.GetID() {
				diffCount++
			}
		})
		c.startServer(0)
		c.waitForCatchUp(5 * time.Second)
		require.Less(t, diffCount, pageCount/2)
		for _, key := range missedKeys {
			reply, err := c.getFromReplica(0, indexPartition, key)
			require.NoError(t, err)
			require.Equal(t, key, string(reply.Data.GetBytes()))
		}
	})
}
