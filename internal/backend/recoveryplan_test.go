package backend_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/recovery"
)

var recoverySeedCount = flag.Uint64("recovery-seed-count", 6, "seeds of the test that recovers from random disks")

// recoveryHistory holds the acknowledged keys, and the disks of each server at random instants.
type recoveryHistory struct {
	locations []client.Location
	// snapshots holds all disks at one instant, and keyCounts the length of locations before it.
	snapshots []map[int]*localstore.MemoryDisk
	keyCounts []int
}

// recordHistoryWithMoves writes while a server joins, and another is drained.
func (c *testCluster) recordHistoryWithMoves() (history recoveryHistory) {
	for step := range 6 {
		switch step {
		case 1:
			c.addServers(1 + c.GetRandom().IntN(3))
		case 3:
			_ = c.callDrain(0, c.GetRandom().IntN(len(c.servers)), true) // The added servers may have yet to join.
		}
		for end := c.Now() + c.DrawDuration(0, 1500*time.Millisecond); c.Now() < end; c.Sleep(5 * time.Millisecond) {
			location := client.Location{Partition: choosePartition(c), Key: fmt.Sprintf("key/%d/%d", step, c.Now())}
			if c.client.Put(location.Partition, location.Key, []byte(location.Key)) == nil {
				history.locations = append(history.locations, location)
			}
		}
		disks := map[int]*localstore.MemoryDisk{}
		for index, node := range c.servers {
			disks[index] = node.disk.Clone()
		}
		history.snapshots, history.keyCounts = append(history.snapshots, disks), append(history.keyCounts, len(history.locations))
	}
	return history
}

// Each disk is current, old or lost. A plan that reports no loss keeps every key, and any plan keeps those that precede all of its disks.
func TestRecoveryFromRandomDisksKeepsWhatItPromises(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, models[seed%2], 3, seed, func(c *testCluster) { checkRandomRecovery(c, int(seed%3)) })
		})
	}
}

// checkRandomRecovery replaces each disk with probability oldShare/3.
func checkRandomRecovery(c *testCluster, oldShare int) {
	history := c.recordHistoryWithMoves()
	c.crashAllServers()
	observations, keptCount := c.client.ListObservations(), len(history.locations)
	for index, node := range c.servers {
		if instant := c.GetRandom().IntN(len(history.snapshots)); c.GetRandom().IntN(3) < oldShare {
			node.disk, keptCount = history.snapshots[instant][index], min(keptCount, history.keyCounts[instant])
			if node.disk == nil {
				node.disk = localstore.NewMemoryDisk()
			}
		}
	}
	plan := c.recoverBackend()
	require.False(c.t, oldShare == 0 && reportsLoss(plan, observations), "current disks lack nothing")
	c.Sleep(c.DrawSkewedDuration(time.Second))
	c.restartAllWithDisks(nil)
	c.client.AdoptObservations(observations)
	c.waitForPlacement(2 * time.Minute)
	for index, location := range history.locations {
		if !reportsLoss(plan, observations) || index < keptCount && !slices.Contains(plan.SlotsWithoutSource, c.locateSlot(location.Partition)) {
			requireValue(c.t, c.client, location.Partition, location.Key, location.Key)
		}
	}
}

func TestRecoveryFromOneOrTwoDisksNeedsNoOtherCommand(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "key")
		c.Sleep(time.Second)
		c.recoverBackend(0, 2)
		c.waitForCatchUp(3 * time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
		c.recoverBackend(1)
		c.crashServer(1)
		c.waitForCatchUp(3 * time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// Only the disk of server 0 has "key", and its mount fails at the first start.
func TestRecoveredServersWaitForEveryDiskOfThePlan(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		snapshots := c.cloneDisks(1, 2)
		c.putWithoutServer(2, "key")
		c.restartAllWithDisks(snapshots)
		c.recoverBackend()
		pending, planned := c.recovery, c.servers[0].disk
		c.crashServer(0)
		c.servers[0].disk = localstore.NewMemoryDisk()
		require.ErrorContains(t, c.tryStartServer(0), "mount the disk that was inspected")
		c.recovery = nil
		c.restartServer(0, localstore.NewMemoryDisk())
		c.mergeDisks()
		c.requireNoQuorum()
		require.Contains(t, c.getStatus(0).DescribeCatchUp(), "the disk that the recovery has named")
		c.crashServer(0)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callExclude(1, 0), "whose disk the recovery has named")
		c.recovery = pending
		c.restartServer(0, planned)
		c.waitForCatchUp(time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

func TestRecoveryRefusesDisksOfTwoHistories(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		snapshots := c.cloneDisks(0, 1, 2)
		writeInNewBoots := func(name string, disks map[int]*localstore.MemoryDisk) (previous map[int]*localstore.MemoryDisk) {
			previous = c.restartAllWithDisks(disks)
			writer, _ := c.startClient(name, client.GetDefaultOptions())
			require.NoError(t, writer.Put(logPartition, "key", []byte(name)))
			c.Sleep(time.Second)
			return previous
		}
		writeInNewBoots("abandoned", nil)
		c.restartAllWithDisks(map[int]*localstore.MemoryDisk{2: writeInNewBoots("continued", snapshots)[2]})
		_, err := c.planRecovery()
		require.ErrorIs(t, err, recovery.ErrDiverged)
		c.recoverBackend(2)
		requireValue(t, c.client, logPartition, "key", "continued")
	})
}

func TestMergeIsApprovedForOneCatchUp(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		c.mergeDisks()
		c.putWithoutServer(2, "key")
		for range 2 {
			c.exchangeDisks(map[int]*localstore.MemoryDisk{0: localstore.NewMemoryDisk(), 1: localstore.NewMemoryDisk()})
			c.Sleep(3 * time.Second)
			c.requireNoCaughtUpGroups(0, 1)
			c.mergeDisks()
			c.waitForCatchUp(time.Second)
		}
	})
}
