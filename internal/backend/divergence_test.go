package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
)

// The abandoned history has deleted "old", and has another value of "key" (R32).
func TestDiskOfAnAbandonedHistoryIsNeverMerged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		restartCount            int
		acceptsLoss, isExcluded bool
	}{{1, false, false}, {1, false, true}, {3, false, false}, {0, true, false}, {0, true, true}, {3, true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
				putKeys(t, c.client, logPartition, "old")
				c.Sleep(time.Second)
				backup := c.cloneDisks(0, 1, 2)
				for range test.restartCount {
					c.restartWithEmptyDisks(nil)
					c.waitForCatchUp(time.Second)
				}
				putKeys(t, c.client, logPartition, "abandoned")
				require.NoError(t, c.client.Put(logPartition, "key", []byte("other value")))
				require.NoError(t, c.client.Delete(logPartition, "old"))
				c.Sleep(time.Second)
				observations, abandonedDisk := c.client.ListObservations(), c.servers[2].disk
				if test.isExcluded {
					c.crashServer(2)
					delete(backup, 2)
				}
				c.exchangeDisks(backup)
				if c.Sleep(time.Second); test.isExcluded {
					require.NoError(t, c.callExclude(0, 2))
					require.NoError(t, c.callExclude(1, 2))
				}
				c.waitForCatchUp(time.Second)
				if c.client, _ = c.startClient("successor", client.GetDefaultOptions()); test.acceptsLoss {
					c.client.AdoptObservations(observations)
					_, err := c.client.AcceptLoss()
					require.NoError(t, err)
				}
				putKeys(t, c.client, logPartition, "key")
				c.Sleep(time.Second)
				checkAbandonedDiskWaits(c, abandonedDisk)
			})
		})
	}
}

func checkAbandonedDiskWaits(c *testCluster, abandonedDisk *localstore.MemoryDisk) {
	expected := []string{"key", "old"}
	for _, disks := range []map[int]*localstore.MemoryDisk{{2: abandonedDisk}, {0: c.servers[0].disk, 1: c.servers[1].disk, 2: abandonedDisk}} {
		c.exchangeDisks(disks)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		require.Contains(c.t, c.getStatus(2).DescribeCatchUp(), "have continued in different histories")
		requireKeys(c.t, c.client, logPartition, expected)
	}
	c.restartServer(2, localstore.NewMemoryDisk())
	c.waitForCatchUp(3 * time.Second)
	c.crashServer(0)
	requireKeys(c.t, c.client, logPartition, expected)
}

// The test reads the replica before any anti-entropy. If its peers lose their disks then, a gap would make a log unreadable.
func TestRestartedReplicaMissesNoWrite(t *testing.T) {
	t.Parallel()
	for _, writeInterval := range []time.Duration{0, 300 * time.Millisecond} {
		runOnBothModels(t, 8, func(t *testing.T, c *testCluster) {
			var keys []string
			for restart := range 3 {
				c.restartServer(restart, c.servers[restart].disk)
				for end := c.Now() + time.Second/2; c.Now() < end; c.Sleep(writeInterval) {
					keys = append(keys, fmt.Sprint("key/", len(keys)))
					putKeys(t, c.client, logPartition, keys[len(keys)-1])
				}
				c.Sleep(10 * time.Millisecond)
				require.EqualValues(t, len(keys), c.getStatus(restart).KeyCount)
			}
		})
	}
}
