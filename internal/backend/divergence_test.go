package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
)

// The abandoned history has deleted "old", and has another value of "key" (R32).
func TestDiskOfAnAbandonedHistoryIsNeverMerged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		restartCount             int
		hasLossCount, isExcluded bool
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
				abandonedDisk := c.servers[2].disk
				if test.isExcluded {
					c.crashServer(2)
					delete(backup, 2)
				}
				c.exchangeDisks(backup)
				if c.Sleep(time.Second); test.isExcluded {
					require.NoError(t, c.callExclude(0, 2))
					require.NoError(t, c.callExclude(1, 2))
					c.waitForExclusion(2)
				}
				c.waitForCatchUp(time.Second)
				for index := 0; index < len(backup) && test.hasLossCount; index++ {
					c.storeLossCount(index, backendrpc.ReplicaSet{0, 1, 2}, 1)
					c.waitForCatchUp(time.Second)
				}
				c.client, _ = c.startClient("successor", client.GetDefaultOptions())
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

// removeLineage makes the stopped disk one that only format 3 has written.
func (c *testCluster) removeLineage(disk *localstore.MemoryDisk) {
	disk.Crash()
	require.NoError(c.t, disk.Open(c.clientProcess, 0).Commit(backend.ClassControl, []localstore.Mutation{{Key: []byte("\xffset/0/1/2/lineage"), Remove: true}}))
}

func TestDiskWithoutLineageIsRefusedOnlyIfItIsAbandoned(t *testing.T) {
	t.Parallel()
	for _, isAbandoned := range []bool{false, true} {
		runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
			putKeys(t, c.client, logPartition, "old")
			c.Sleep(time.Second)
			restored := c.cloneDisks(0, 1, 2)
			for range 2 {
				c.restartWithEmptyDisks(nil)
				c.waitForCatchUp(time.Second)
			}
			returning := restored[2]
			if isAbandoned {
				putKeys(t, c.client, logPartition, "abandoned")
				c.Sleep(time.Second)
				returning = c.servers[2].disk.Clone()
			} else {
				restored = c.cloneDisks(0, 1)
			}
			c.crashServer(2)
			delete(restored, 2)
			for _, disk := range []*localstore.MemoryDisk{restored[0], restored[1], returning} {
				c.removeLineage(disk)
			}
			c.exchangeDisks(restored)
			c.Sleep(time.Second)
			require.NoError(t, c.callExclude(0, 2))
			require.NoError(t, c.callExclude(1, 2))
			c.client, _ = c.startClient("successor", client.GetDefaultOptions())
			putKeys(t, c.client, logPartition, "key")
			if c.Sleep(time.Second); isAbandoned {
				checkAbandonedDiskWaits(c, returning)
			} else {
				c.restartServer(2, returning)
				c.waitForCatchUp(time.Second)
			}
		})
	}
}

// One server at a time is down, or refills, while format 6 accepts a loss. It has no write that its peers lack.
func TestAcceptedLossRefusesNoDiskOfTheSameHistory(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 4, func(t *testing.T, c *testCluster) {
		c.options.FetchBytesPerSecond = 1 << 10
		putKeys(t, c.client, indexPartition, formatKeys("block/", 100)...)
		for lossCount := range uint64(12) {
			index := c.GetRandom().IntN(3)
			peerIndex := (index + 1 + c.GetRandom().IntN(2)) % 3
			putKeys(t, c.client, logPartition, fmt.Sprint("before/", lossCount))
			c.Sleep(c.DrawSkewedDuration(time.Second))
			if c.GetRandom().IntN(2) == 0 {
				c.restartServer(index, localstore.NewMemoryDisk())
				c.Sleep(c.DrawSkewedDuration(time.Second))
			} else {
				c.crashServer(index)
			}
			isExcluded := c.servers[index].IsCrashed() && c.GetRandom().IntN(2) == 0
			if isExcluded {
				c.waitForExclusion(index)
			}
			if c.storeLossCount(peerIndex, backendrpc.ReplicaSet{0, 1, 2}, lossCount+1); c.servers[index].IsCrashed() && !isExcluded {
				c.startServer(index) // The restart of its peer needs it.
			}
			c.Sleep(time.Second)
			putKeys(t, c.client, logPartition, fmt.Sprint("after/", lossCount))
			if c.servers[index].IsCrashed() && c.GetRandom().IntN(2) == 0 {
				c.waitForExclusion(index)
				c.startServerAgain(peerIndex)
				putKeys(t, c.client, logPartition, fmt.Sprint("restarted/", lossCount))
			}
			c.Sleep(c.DrawSkewedDuration(time.Second))
			c.restartServer(index, c.servers[index].disk)
			c.waitForCatchUp(30 * time.Second)
		}
	})
}

// The emptied server is stopped, or waits for its admission. The command cannot reach it, so the exclusion would not let it catch up.
func TestOperatorCannotExcludeWhileTheSecondSurvivorIsMissing(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.crashServer(2)
		c.waitForExclusion(2)
		require.NoError(t, c.callExclude(0, 2))
		c.crashServer(1)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callExclude(0, 2), "two of the three must run")
	})
}

// The abandoned history has moved slots to added servers, so its layout would make the restored servers delete those slots.
func TestLayoutOfAnAbandonedHistoryIsNeverAdopted(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDrained, emptiesPeer bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
				var partitions []backend.Partition
				for slot := 0; slot < backendrpc.SlotCount; slot += 15 {
					partitions = append(partitions, backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(slot)})
					putKeys(t, c.client, partitions[len(partitions)-1], "old")
				}
				c.Sleep(time.Second)
				restored, topology := c.cloneDisks(0, 1), c.topology
				c.restartWithEmptyDisks(nil)
				c.addServers(1)
				c.waitForPlacement(time.Minute)
				require.NoError(t, c.callDrain(0, 2, test.isDrained))
				c.waitForPlacement(time.Minute)
				c.crashServer(2)
				c.crashServer(3)
				c.servers, c.topology = c.servers[:3], topology
				c.exchangeDisks(restored)
				c.Sleep(time.Second)
				require.NoError(t, c.callExclude(0, 2))
				require.NoError(t, c.callExclude(1, 2))
				c.client, _ = c.startClient("successor", client.GetDefaultOptions())
				putKeys(t, c.client, logPartition, "key")
				c.startServer(2)
				if c.Sleep(3 * time.Second); test.emptiesPeer {
					c.restartWithEmptyDisks([]int{0})
				}
				c.Sleep(3 * c.options.AntiEntropyInterval)
				require.Contains(t, c.getStatus(2).DescribeCatchUp(), "on an empty data_dir")
				reader, _ := c.startClient("reader", client.GetDefaultOptions())
				reader.GetDirectory().RequestLayout(c.topology.Servers[2].Name)
				c.Sleep(time.Second)
				c.crashServer(2)
				c.Sleep(time.Second)
				require.NoError(t, c.callExclude(0, 2))
				require.NoError(t, c.callExclude(1, 2))
				for _, partition := range partitions {
					requireKeys(t, reader, partition, []string{"old"})
				}
				require.EqualValues(t, 1, c.getStatus(1).LayoutVersion)
			})
		})
	}
}

// The added servers form replica sets of their own, so their disks pass every comparison with a peer.
func TestServersThatJoinedInAnAbandonedHistoryPassOnNoLayout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		runCluster(t, backend.ModelOrdered, 3, seed, func(c *testCluster) {
			restored := c.cloneDisks(0, 1, 2)
			c.addServers(3)
			c.waitForPlacement(time.Minute)
			for index := range c.servers {
				c.crashServer(index)
			}
			if c.exchangeDisks(restored); seed%2 == 0 {
				c.waitForCatchUp(time.Second)
			}
			for index := range 3 {
				c.startServer(3 + index)
			}
			c.Sleep(3 * c.options.AntiEntropyInterval)
			reader, _ := c.startClient("reader", client.GetDefaultOptions())
			for index := range c.servers {
				reader.GetDirectory().RequestLayout(c.topology.Servers[index].Name)
			}
			c.Sleep(time.Second)
			layout, _ := reader.GetDirectory().GetPlacement()
			require.EqualValues(t, 1, layout.Version)
			for index := range 3 {
				require.EqualValues(t, 1, c.getStatus(index).LayoutVersion)
				require.Contains(t, c.getStatus(3+index).DescribeCatchUp(), "on an empty data_dir")
				c.restartServer(3+index, localstore.NewMemoryDisk())
			}
			require.Len(t, c.waitForPlacement(time.Minute).Servers, 6)
		})
	}
}

// The restore has missed server 2, so its peers look like two old disks. Once it is restored too, nothing remains of the later history.
func TestTwoOldDisksStayUnchangedBesideANewerOne(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		var partitions []backend.Partition
		for slot := 0; slot < backendrpc.SlotCount; slot += 15 {
			partitions = append(partitions, backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(slot)})
			putKeys(t, c.client, partitions[len(partitions)-1], "old")
		}
		c.Sleep(time.Second)
		restored, topology := c.cloneDisks(0, 1, 2), c.topology
		c.restartWithEmptyDisks(nil)
		c.addServers(3)
		c.waitForPlacement(time.Minute)
		for index := range c.servers {
			c.crashServer(index)
		}
		c.servers, c.topology = c.servers[:3], topology
		c.servers[0].disk, c.servers[1].disk = restored[0], restored[1]
		for _, index := range c.GetRandom().Perm(3) {
			c.startServer(index)
			c.Sleep(c.DrawSkewedDuration(3 * time.Second))
		}
		c.Sleep(3 * c.options.AntiEntropyInterval)
		for index := range c.servers {
			require.Contains(t, c.getStatus(index).DescribeCatchUp(), "backend-00 and backend-01 share keys")
		}
		c.crashServer(2)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callExclude(0, 2), "older than its last start")
		c.restartServer(2, restored[2])
		c.waitForCatchUp(3 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		for _, partition := range partitions {
			requireKeys(t, reader, partition, []string{"old"})
		}
	})
}
