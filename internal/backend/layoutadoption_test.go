package backend_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
)

var adoptionSeedCount = flag.Uint64("adoption-seed-count", 12, "seeds of the tests that start backend servers on disks with different layouts")

// putKeyInManySlots returns the partitions, in each of which it has stored "key".
func (c *testCluster) putKeyInManySlots() (partitions []backend.Partition) {
	for slot := 0; slot < backendrpc.SlotCount; slot += 15 {
		partitions = append(partitions, backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(slot)})
		putKeys(c.t, c.client, partitions[len(partitions)-1], "key")
	}
	c.Sleep(time.Second)
	return partitions
}

func (c *testCluster) requireKeyInSlots(partitions []backend.Partition) {
	reader, _ := c.startClient("slot-reader", client.GetDefaultOptions())
	for _, partition := range partitions {
		requireKeys(c.t, reader, partition, []string{"key"})
	}
}

// requireNoAbsentKey is requireKeyInSlots for a cluster that may refuse requests.
func (c *testCluster) requireNoAbsentKey(partitions []backend.Partition, runningReaders ...*client.Client) {
	newReader, _ := c.startClient("absence-reader", client.GetDefaultOptions())
	for _, reader := range append(runningReaders, newReader) {
		for _, partition := range partitions {
			if keys, err := backend.ListAll(reader, partition, "", ""); err == nil {
				require.Equal(c.t, []string{"key"}, keys, "partition=%s", partition.Name)
			}
		}
	}
}

func (c *testCluster) crashAllServers() {
	for index := range c.servers {
		c.crashServer(index)
	}
}

func (c *testCluster) startAllInRandomOrder() {
	for _, index := range c.GetRandom().Perm(len(c.servers)) {
		c.startServer(index)
		c.Sleep(c.DrawSkewedDuration(3 * time.Second))
	}
}

func runAdoptionSeeds(t *testing.T, test func(t *testing.T, c *testCluster)) {
	for seed := range *adoptionSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, models[seed%2], 3, seed, func(c *testCluster) { test(t, c) })
		})
	}
}

func TestAbandonedServersPassOnNoLayoutDuringAStart(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		restored := c.cloneDisks(0, 1, 2)
		c.addServers(3)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		for index := range 3 {
			c.servers[index].disk = restored[index]
			c.startServer(3 + index)
		}
		c.startServer(0)
		c.Sleep(5 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		reader.GetDirectory().RequestLayout(c.topology.Servers[3].Name)
		c.Sleep(time.Second)
		c.startServer(1)
		c.startServer(2)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		for index := range 3 {
			require.EqualValues(t, 1, c.getStatus(index).LayoutVersion, "server=%d", index)
		}
		layout, _ := reader.GetDirectory().GetPlacement()
		require.EqualValues(t, 1, layout.Version)
	})
}

// The abandoned history has added servers, and may have drained any of the restored ones, of which one may be empty.
func TestRestoredDisksKeepTheirSlotsInAnyOrderOfStarts(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(t *testing.T, c *testCluster) {
		partitions, random := c.putKeyInManySlots(), c.GetRandom()
		restored := c.cloneDisks(0, 1, 2)
		c.restartWithEmptyDisks(nil)
		c.addServers(3 + random.IntN(2))
		c.waitForPlacement(time.Minute)
		for _, index := range random.Perm(3)[:random.IntN(4)] {
			require.NoError(t, c.callDrain(3, index, true))
		}
		c.Sleep(time.Second)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		emptiedIndex := random.IntN(6)
		for index, disk := range restored {
			if c.servers[index].disk = disk; index == emptiedIndex {
				c.servers[index].disk = localstore.NewMemoryDisk()
			}
		}
		c.startAllInRandomOrder()
		c.Sleep(3 * c.options.AntiEntropyInterval)
		c.crashAllServers()
		c.servers, c.topology = c.servers[:3], buildTopology(c.topology.Model, 3)
		c.restartWithEmptyDisks([]int{emptiedIndex % 3})
		c.waitForCatchUp(5 * time.Second)
		c.requireKeyInSlots(partitions)
	})
}

// Server 1 would otherwise catch up from its restored peers under the abandoned layout, and so confirm it.
func TestEmptyDiskTakesNoLayoutThatItsPeersLack(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		restored := c.cloneDisks(0, 2)
		restored[1] = localstore.NewMemoryDisk()
		c.addServers(3)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		for _, index := range []int{3, 4, 5, 1, 0, 2} {
			if index < 3 {
				c.servers[index].disk = restored[index]
			}
			c.startServer(index)
			c.Sleep(time.Second)
		}
		c.Sleep(3 * c.options.AntiEntropyInterval)
		require.EqualValues(t, 1, c.getStatus(1).LayoutVersion)
		c.requireKeyInSlots(partitions)
	})
}

// Only servers 1 and 2 start on snapshots. Server 0 confirms the later layout with the two added servers.
func TestSnapshotsKeepTheirLayoutBesideAnOldestServerThatWasNotReverted(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		restored := c.cloneDisks(1, 2)
		c.restartWithEmptyDisks(nil)
		c.addServers(2)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		c.startServers(time.Second, 0, 3, 4)
		c.Sleep(3 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		reader.GetDirectory().RequestLayout(c.topology.Servers[0].Name)
		c.Sleep(time.Second)
		c.exchangeDisks(restored)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		for index := range restored {
			require.EqualValues(t, 1, c.getStatus(index).LayoutVersion, "server=%d", index)
		}
		c.requireNoAbsentKey(partitions, reader)
	})
}

// The stale layout of server 2 and the present one share no replica set, and the present one needs server 0.
func TestReplacedDiskCatchesUpBesideTheStaleLayoutOfADrainedServer(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(t *testing.T, c *testCluster) {
		partitions := c.putKeyInManySlots()
		disks := []*localstore.MemoryDisk{localstore.NewMemoryDisk(), c.servers[0].disk.Clone()}
		c.restartWithEmptyDisks(nil)
		c.waitForCatchUp(5 * time.Second)
		c.crashServer(2)
		c.addServers(1)
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(0, 2, true))
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.Layout.CountSlots(2) == 0 })
		c.crashAllServers()
		c.servers[0].disk = disks[c.GetRandom().IntN(2)]
		c.startAllInRandomOrder()
		c.waitForPlacement(20 * time.Second)
		c.requireKeyInSlots(partitions)
	})
}

// The servers then have different layouts, and those of the oldest server may be behind or ahead.
func TestLayoutIsConfirmedAfterPowerLossesDuringAMigration(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(t *testing.T, c *testCluster) {
		partitions := c.putKeyInManySlots()
		c.addServers(3)
		c.waitForPlacement(time.Minute)
		for index := range 3 {
			require.NoError(t, c.callDrain(3, index, true))
		}
		for range 6 {
			heal := c.isolateServer(c.GetRandom().IntN(6))
			c.Sleep(c.DrawDuration(0, 3*time.Second))
			c.crashAllServers()
			heal()
			c.startAllInRandomOrder()
			c.waitForCatchUp(10 * time.Second)
		}
		require.Zero(t, c.waitForPlacement(time.Minute).CountSlots(0))
		c.requireKeyInSlots(partitions)
	})
}

// Its disk looks like a restored one whose peers start late.
func TestStaleServerWithoutAnyFormerPeerKeepsItsSlots(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		stale := c.servers[2].disk.Clone()
		c.addServers(2)
		c.waitForPlacement(time.Minute)
		require.NoError(t, c.callDrain(3, 0, true))
		require.NoError(t, c.callDrain(3, 1, true))
		c.Sleep(time.Second)
		c.waitForPlacement(time.Minute)
		c.crashServer(0)
		c.crashServer(1)
		c.restartServer(2, stale)
		c.Sleep(10 * time.Second)
		require.EqualValues(t, 1, c.getStatus(2).LayoutVersion)
		require.Contains(t, c.getStatus(2).DescribeCatchUp(), "start this server on an empty data_dir")
		c.restartServer(2, localstore.NewMemoryDisk())
		c.waitForPlacement(time.Minute)
	})
}

// The restore has missed server 0, which confirms the abandoned layout with the two added servers before server 2 starts.
func TestRestoredDiskAwaitsItsLatePeerBesideOneThatTheRestoreMissed(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		restored := c.cloneDisks(0, 1, 2)
		c.restartWithEmptyDisks(nil)
		c.addServers(2)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		c.servers[1].disk, c.servers[2].disk = restored[1], restored[2]
		for index := range c.servers {
			if index != 2 {
				c.startServer(index)
			}
		}
		c.Sleep(5 * time.Second)
		c.startServer(2)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		c.crashAllServers()
		c.servers, c.topology = c.servers[:3], buildTopology(c.topology.Model, 3)
		c.servers[0].disk = restored[0]
		c.restartWithEmptyDisks(nil)
		c.waitForCatchUp(5 * time.Second)
		require.EqualValues(t, 1, c.getStatus(1).LayoutVersion)
		c.requireKeyInSlots(partitions)
	})
}

// In the stale layout of server 2, no peer can lead the empty disk on, since server 0 is gone.
func TestEmptyDiskLeavesAStaleLayoutWhosePeerIsGone(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(t *testing.T, c *testCluster) {
		partitions := c.putKeyInManySlots()
		c.crashServer(2)
		c.addServers(2)
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(1, 2, true))
		require.NoError(t, c.callDrain(1, 0, true))
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool {
			return status.Layout.CountSlots(0)+status.Layout.CountSlots(2) == 0
		})
		c.crashAllServers()
		c.servers[1].disk = localstore.NewMemoryDisk()
		c.startServers(3*time.Second, 1, 2, 3, 4)
		c.Sleep(5 * time.Second)
		c.crashServer(2)
		c.waitForCatchUp(time.Second)
		c.requireKeyInSlots(partitions)
	})
}

// Whichever server joins first gets the index that a waiting one has in the abandoned layout.
func TestAbandonedServersAreEmptiedAndAddedAgainInTurn(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{3, 4}, {4, 3}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
				partitions := c.putKeyInManySlots()
				restored := c.cloneDisks(0, 1, 2)
				for range 2 {
					c.addServers(1)
					c.waitForPlacement(time.Minute)
				}
				c.startServerAgain(3) // Its boots then exceed those of a new server.
				c.startServerAgain(4)
				c.crashAllServers()
				c.exchangeDisks(restored)
				c.waitForCatchUp(5 * time.Second)
				c.startServers(time.Second, 3, 4)
				for _, index := range order {
					c.Sleep(3 * time.Second)
					c.restartServer(index, localstore.NewMemoryDisk())
					c.Sleep(20 * time.Second)
					require.NoError(t, c.servers[index].exitErr)
					require.True(t, c.getStatus(index).IsCaughtUp())
				}
				c.waitForPlacement(time.Minute)
				c.requireKeyInSlots(partitions)
			})
		})
	}
}

// emptyWaitingServers restarts each server of indexes that has not caught up on an empty disk, as its status advises.
func (c *testCluster) emptyWaitingServers(indexes ...int) {
	for _, index := range indexes {
		if !c.getStatus(index).IsCaughtUp() {
			c.restartServer(index, localstore.NewMemoryDisk())
		}
	}
}

// startAddedServersFirst adds servers 3 to 5, reverts the others to snapshots, and starts those three first. Only abandonedIndexes keep their disks at first.
func (c *testCluster) startAddedServersFirst(abandonedIndexes ...int) {
	restored := c.cloneDisks(0, 1, 2)
	c.addServers(3)
	c.waitForPlacement(time.Minute)
	c.crashAllServers()
	for index := 3; index < 6; index++ {
		if !slices.Contains(abandonedIndexes, index) {
			c.servers[index].disk = localstore.NewMemoryDisk()
		}
	}
	c.startServers(time.Second, 4, 3, 5)
	c.Sleep(2 * time.Second)
	c.exchangeDisks(restored)
	c.Sleep(c.DrawDuration(2*time.Second, 8*time.Second))
	for _, index := range abandonedIndexes {
		c.restartServer(index, localstore.NewMemoryDisk())
	}
	c.Sleep(15 * time.Second)
}

// Whether an empty disk takes the abandoned layout of server 4 depends on the seed.
func TestEmptiedServersJoinAfterAStartBesideAnAbandonedOne(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(_ *testing.T, c *testCluster) {
		partitions := c.putKeyInManySlots()
		c.startAddedServersFirst(4)
		c.requireNoAbsentKey(partitions)
		c.emptyWaitingServers(3, 4, 5)
		c.waitForCatchUp(time.Minute)
		c.waitForPlacement(time.Minute)
		c.requireKeyInSlots(partitions)
	})
}

// Server 3 catches up from its two abandoned peers, so its disk must be emptied again.
func TestEmptiedServerJoinsAfterAStartBesideTwoAbandonedOnes(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		c.startAddedServersFirst(4, 5)
		c.requireNoAbsentKey(partitions)
		c.emptyWaitingServers(3)
		c.waitForPlacement(time.Minute)
		c.requireKeyInSlots(partitions)
	})
}

// Servers 1 and 2 cannot catch up without server 0, which has no replica set with both of them in the abandoned layout.
func TestEmptiedServerBesideSnapshotsAndALaterLayoutJoinsOnceEmptiedAgain(t *testing.T) {
	t.Parallel()
	runAdoptionSeeds(t, func(t *testing.T, c *testCluster) {
		partitions := c.putKeyInManySlots()
		restored := c.cloneDisks(1, 2)
		c.addServers(1 + c.GetRandom().IntN(3))
		c.waitForPlacement(time.Minute)
		require.NoError(t, c.callDrain(3, 1, true))
		c.Sleep(time.Second)
		c.waitForPlacement(time.Minute)
		c.crashAllServers()
		c.servers[0].disk = localstore.NewMemoryDisk()
		for _, node := range c.servers[4:] {
			node.disk = localstore.NewMemoryDisk()
		}
		c.startServers(time.Second, []int{0, 3, 4, 5}[:len(c.servers)-2]...)
		c.Sleep(3 * time.Second)
		c.exchangeDisks(restored)
		c.Sleep(15 * time.Second)
		c.requireNoAbsentKey(partitions)
		c.crashServers([]int{3, 4, 5}[:len(c.servers)-3]...)
		c.emptyWaitingServers(0)
		c.Sleep(15 * time.Second)
		c.requireKeyInSlots(partitions)
		for index := 3; index < len(c.servers); index++ {
			c.restartServer(index, localstore.NewMemoryDisk())
		}
		c.Sleep(10 * time.Second)
		c.waitForPlacement(time.Minute)
		c.waitForCatchUp(time.Second)
	})
}

// Servers 0 to 2 confirm an older layout on their snapshots. The disks of the others hold the only copies of "later".
// Every disk is as in bug 214, so a remedy for that must neither replace their layout nor lead the client to the snapshots.
func TestSnapshotsOfDrainedServersDisplaceNoLayout(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		snapshots := c.cloneDisks(0, 1, 2)
		expected := c.migrateToNewServers()
		putKeys(t, c.client, logPartition, "later")
		c.crashAllServers()
		c.startServers(time.Millisecond, 3, 4)
		c.exchangeDisks(snapshots)
		c.Sleep(3 * c.options.ExclusionDelay)
		c.requireNoQuorum()
		c.startServer(5)
		c.Sleep(3 * time.Second)
		require.Equal(t, expected, c.getStatus(3).LayoutVersion)
		requireKeys(t, c.client, logPartition, []string{"later"})
	})
}

// The reader has no observations, like a metadata server whose witnesses were all rolled back.
func TestNewClientIgnoresTheLayoutOnSnapshotsOfDrainedServers(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		snapshots := c.cloneDisks(3, 4, 5)
		for index := 3; index < 6; index++ {
			require.NoError(t, c.callDrain(0, index, true))
		}
		c.Sleep(time.Second)
		c.waitForPlacement(time.Minute)
		partitions := c.putKeyInManySlots()
		c.exchangeDisks(snapshots)
		c.Sleep(10 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		for _, partition := range partitions {
			if _, isFound, err := reader.Get(partition, "key", backend.GetOptions{}); err == nil && !isFound {
				violation = fmt.Errorf("the acknowledged key of partition %s is absent", partition.Name)
			}
		}
	})
	require.NoError(t, violation)
}
