package backend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/knownissue"
)

// The tests of this file concern a client that keeps running while backend disks are exchanged (R32).

func (c *testCluster) cloneDisks(indexes ...int) map[int]*localstore.MemoryDisk {
	clones := map[int]*localstore.MemoryDisk{}
	for _, index := range indexes {
		clones[index] = c.servers[index].disk.Clone()
	}
	return clones
}

// exchangeDisks restarts the servers that disks has, all at once, and returns their previous disks.
func (c *testCluster) exchangeDisks(disks map[int]*localstore.MemoryDisk) map[int]*localstore.MemoryDisk {
	previous := map[int]*localstore.MemoryDisk{}
	for index, node := range c.servers {
		if disks[index] != nil {
			c.crashServer(index)
			previous[index], node.disk = node.disk, disks[index]
		}
	}
	for index := range c.servers {
		if disks[index] != nil {
			c.startServer(index)
		}
	}
	return previous
}

// requireRefusal checks that every kind of call fails with expected. The key "old" is on every disk.
func requireRefusal(t testing.TB, store backend.Backend, partition backend.Partition, expected error) {
	t.Helper()
	require.ErrorIs(t, store.Put(partition, "refused", nil), expected)
	require.ErrorIs(t, store.Delete(partition, "old"), expected)
	_, err := store.List(partition, "", "", 1)
	require.ErrorIs(t, err, expected)
	for _, options := range []backend.GetOptions{{}, {KnownToExist: true}} {
		_, _, err = store.Get(partition, "old", options)
		require.ErrorIs(t, err, expected)
	}
}

// The snapshots lack a single write. With six servers, the replica set of the map keeps its disks.
func TestClientRefusesRolledBackDisksUntilTheCurrentOnesReturn(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{3, 6} {
		for _, partition := range allPartitions {
			for _, isReader := range []bool{false, true} {
				t.Run(fmt.Sprintf("servers=%d/class=%d/reader=%t", serverCount, partition.Class, isReader), func(t *testing.T) {
					t.Parallel()
					runCluster(t, models[serverCount%2], serverCount, 1, func(c *testCluster) { checkRollbackAndReturn(c, partition, isReader) })
				})
			}
		}
	}
}

func checkRollbackAndReturn(c *testCluster, partition backend.Partition, isReader bool) {
	t, writer := c.t, c.client
	if isReader {
		writer, _ = c.startClient("writer", client.GetDefaultOptions())
	}
	putKeys(t, writer, partition, "old")
	c.Sleep(10 * time.Millisecond)
	layout, _ := writer.GetDirectory().GetPlacement()
	replicas := layout.GetReplicas(layout.LocateGroup(encodeKey(t, partition, "key")))
	snapshots := c.cloneDisks(replicas[:]...)
	if putKeys(t, writer, partition, "key"); isReader {
		requireValue(t, c.client, partition, "key", "key")
	}
	current := c.exchangeDisks(snapshots)
	for range 3 {
		c.waitForCatchUp(time.Second)
		requireRefusal(t, c.client, partition, client.ErrRolledBack)
		require.ErrorIs(t, c.client.GetRefusal().Err, client.ErrRolledBack)
		// Neither further commits nor further boots make the old disks look current.
		c.Sleep(10 * c.options.DiskProbeInterval)
		c.exchangeDisks(snapshots)
	}
	// The refused writes have not changed the old disks, which may be all that is left.
	inspector, _ := c.startClient("inspector", client.GetDefaultOptions())
	requireKeys(t, inspector, partition, []string{"old"})
	c.exchangeDisks(current)
	c.waitForCatchUp(time.Second)
	putKeys(t, c.client, partition, "later")
	requireKeys(t, c.client, partition, []string{"key", "later", "old"})
	require.Nil(t, c.client.GetRefusal())
}

// The third server keeps running, so the two snapshots take no boot ID that would make the current disks look old.
func TestRunningPeerExposesTwoSnapshotsOfTheCurrentBoots(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 4, func(t *testing.T, c *testCluster) {
		snapshots := c.cloneDisks(0, 1)
		c.putWithoutServer(2, "key")
		c.Sleep(time.Second / 2)
		current := c.exchangeDisks(snapshots)
		c.requireNoQuorum()
		require.Contains(t, c.getStatus(0).DescribeCatchUp(), "backend-00 and backend-01 share keys")
		c.exchangeDisks(current)
		c.waitForCatchUp(time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

func TestMergedDisksThatLackAWriteAreRefusedUntilARecovery(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 4, func(t *testing.T, c *testCluster) {
		owner := c.client
		putKeys(t, owner, logPartition, "old")
		c.Sleep(10 * time.Millisecond)
		c.crashServer(2)
		putKeys(t, owner, logPartition, "key")
		observations := owner.ListObservations()
		c.restartWithEmptyDisks([]int{0, 1})
		c.mergeDisks()
		c.waitForCatchUp(time.Second)
		requireRefusal(t, owner, logPartition, client.ErrRolledBack)
		c.client, _ = c.startClient("successor", client.GetDefaultOptions())
		c.client.AdoptObservations(observations)
		requireRefusal(t, c.client, logPartition, client.ErrRolledBack)

		// A new process disregards witnesses of the lost writes, and survives restarts that still have the plan.
		c.recoverBackend()
		c.client.AdoptObservations(observations)
		requireKeys(t, c.client, logPartition, []string{"old"})
		snapshots := c.cloneDisks(0, 1, 2)
		putKeys(t, c.client, logPartition, "later")
		c.restartWithEmptyDisks(nil)
		c.waitForCatchUp(3 * time.Second)
		c.recovery = nil
		c.restartWithEmptyDisks([]int{0})
		c.waitForCatchUp(3 * time.Second)
		requireValue(t, c.client, logPartition, "later", "later")
		c.exchangeDisks(snapshots)
		c.waitForCatchUp(3 * time.Second)
		requireRefusal(t, c.client, logPartition, client.ErrRolledBack)
	})
}

func TestRecoveryReportsALossOnlyAfterARollback(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		snapshots := c.cloneDisks(0, 1, 2)
		putKeys(t, c.client, logPartition, "key")
		observations := c.client.ListObservations()
		plan, err := c.planRecovery()
		require.NoError(t, err)
		require.False(t, reportsLoss(plan, observations))
		c.exchangeDisks(snapshots)
		require.True(t, reportsLoss(c.recoverBackend(), observations))
		c.waitForCatchUp(time.Second)
		c.client.AdoptObservations(observations)
		c.crashServer(0)
		requireKeys(t, c.client, logPartition, []string{"old"})
	})
}

// The idle client makes no call during the faults, and the adopter has only its first observations.
func TestIdleClientAcceptsAnySequenceOfSingleDiskLosses(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 6, func(t *testing.T, c *testCluster) {
		var idleClients []*client.Client
		snapshots := []*localstore.MemoryDisk{localstore.NewMemoryDisk(), localstore.NewMemoryDisk(), localstore.NewMemoryDisk()}
		keys := formatKeys("key/", 20)
		for _, key := range keys {
			c.waitForCatchUp(time.Minute)
			idle, _ := c.startClient(key, client.GetDefaultOptions())
			putKeys(t, idle, logPartition, key)
			idleClients = append(idleClients, idle)
			injectRandomFault(c, snapshots)
		}
		c.waitForCatchUp(time.Minute)
		for index, idle := range idleClients {
			c.client.AdoptObservations(idle.ListObservations())
			for _, store := range []*client.Client{idle, c.client} {
				requireValue(t, store, logPartition, keys[index], keys[index])
			}
		}
	})
}

func TestIdleClientAcceptsMoreBootsThanALineageHolds(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, logPartition, "key")
		for range backendrpc.MaxLineageBoots + 2 {
			c.restartWithEmptyDisks(nil)
			c.waitForCatchUp(time.Second)
		}
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// All disks of a replica set are emptied while it has no slots, which loses nothing.
func TestIdleClientAcceptsReplicaSetThatFormsAgain(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		replicas := c.findLogReplicas()
		putKeys(t, c.client, logPartition, "key")
		for _, isDrained := range []bool{true, false} {
			for _, index := range replicas {
				request := &backendrpc.DrainRequest{Name: c.topology.Servers[index].Name, IsDrained: isDrained}
				_, err := backendrpc.Drain.Call(c.clientProcess.GetEndpoint(), c.topology.Servers[index].GetPeer(), time.Minute, request)
				require.NoError(t, err)
			}
			c.waitForPlacement(10 * time.Minute)
			if isDrained {
				c.restartWithEmptyDisks(replicas[:])
				c.waitForCatchUp(time.Minute)
			}
		}
		layout := c.getStatus(0).Layout
		require.True(t, slices.ContainsFunc(layout.Slots[:], func(slot backendrpc.Slot) bool { return slot.Replicas == replicas }))
		for slot := range backendrpc.SlotCount {
			requireAbsent(t, c.client, backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(slot)}, "key")
		}
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// Each current disk learns of the snapshots' boots before it has caught up, so all three look old.
func TestOperatorMergesCurrentDisksThatReturnOneAtATime(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		snapshots := c.cloneDisks(0, 1, 2)
		putKeys(t, c.client, logPartition, "key")
		c.Sleep(10 * time.Millisecond)
		current := c.exchangeDisks(snapshots)
		c.waitForCatchUp(time.Second)
		c.exchangeDisks(map[int]*localstore.MemoryDisk{0: current[0], 1: current[1]})
		c.Sleep(time.Second)
		c.exchangeDisks(map[int]*localstore.MemoryDisk{2: current[2]})
		c.requireNoQuorum()
		require.Len(t, c.getStatus(2).BlockingServers, 3)
		c.mergeDisks()
		c.waitForCatchUp(time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// Server 1 returns on a snapshot that agrees with server 2 that server 0 is excluded. Only server 0 still has the key.
func TestClientRefusesTwoServersUntilTheyHaveMergedTheThird(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		c.crashServer(0)
		c.waitForExclusion(0)
		snapshot := c.cloneDisks(1)
		c.crashServer(2)
		c.startServer(0)
		c.Sleep(time.Second)
		require.NoError(t, c.callExclude(0, 2))
		require.NoError(t, c.callExclude(1, 2))
		var published []backendrpc.Observation
		c.client.SetPublisher(func() bool {
			published = c.client.ListObservations()
			return true
		})
		putKeys(t, c.client, logPartition, "key")
		c.crashServer(0)
		c.exchangeDisks(snapshot)
		c.startServer(2)
		c.waitForCatchUp(time.Second)
		successor, _ := c.startClient("successor", client.GetDefaultOptions())
		successor.AdoptObservations(published)
		requireRefusal(t, successor, logPartition, client.ErrRolledBack)
		c.startServer(0)
		c.Sleep(2 * c.options.AntiEntropyInterval)
		c.crashServer(0)
		requireValue(t, successor, logPartition, "key", "key")
	})
}

// Servers 1 and 2 learn of server 0's last boot from its restarted process, and exclude that boot as silent. They do not hold its writes.
func TestExclusionOfAnUnknownBootClaimsNoneOfItsWrites(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 4, func(t *testing.T, c *testCluster) {
		c.crashServer(0)
		c.waitForExclusion(0)
		snapshot := c.cloneDisks(1)
		c.crashServer(2)
		c.startServer(0)
		c.excludeServer(2)
		putKeys(t, c.client, logPartition, "old")
		c.crashServer(0)
		c.exchangeDisks(snapshot)
		c.startServer(2)
		c.waitForCatchUp(time.Second)
		c.Sleep(2 * c.options.ExclusionDelay)
		// Server 0 can send its record, but cannot store a new boot.
		c.startServer(0)
		c.servers[0].disk.SetFaults(localstore.DiskFaults{StallsWrites: true})
		c.Sleep(3 * c.options.ExclusionDelay)
		requireRefusal(t, c.client, logPartition, client.ErrRolledBack)
	})
}

// restartAllWithDisks stops every server before it exchanges disks, as the manual requires. It returns the previous disks.
func (c *testCluster) restartAllWithDisks(disks map[int]*localstore.MemoryDisk) map[int]*localstore.MemoryDisk {
	c.crashAllServers()
	previous := map[int]*localstore.MemoryDisk{}
	for index, node := range c.servers {
		if disks[index] != nil {
			previous[index], node.disk = node.disk, disks[index]
		}
		c.startServer(index)
	}
	return previous
}

// Server 2 has restarted too, and has stored no commit that the snapshots lack. So it records the boots of the snapshots, which the current disks have then missed.
func TestCurrentDisksCatchUpAfterAStartOnTwoSnapshots(t *testing.T) {
	t.Parallel()
	var readErr error
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		c.Sleep(time.Second)
		snapshots := c.cloneDisks(0, 1)
		c.BlockLink("client", c.servers[2].GetName())
		putKeys(t, c.client, logPartition, "key")
		current := c.restartAllWithDisks(snapshots)
		c.UnblockLink("client", c.servers[2].GetName())
		c.waitForCatchUp(time.Second)
		requireRefusal(t, c.client, logPartition, client.ErrRolledBack)
		c.restartAllWithDisks(current)
		c.Sleep(10 * time.Second)
		_, _, readErr = c.client.Get(logPartition, "key", backend.GetOptions{})
		require.Contains(t, c.getStatus(0).DescribeCatchUp(), "run 'tenure merge-disks'")
		c.mergeDisks()
		c.waitForCatchUp(time.Second)
		requireKeys(t, c.client, logPartition, []string{"key", "old"})
	})
	t.Run("without a merge", func(t *testing.T) { knownissue.Check(t, 332, readErr) })
}

// Server 2 has recorded the second boots, but neither the write nor that they served one. The reader has no observations (R24).
func TestTwoDisksThatMissedABootAnswerNothingWithoutARecordOfItsWrites(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		c.Sleep(time.Second)
		snapshots := c.cloneDisks(0, 1)
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		heal := c.isolateServer(2)
		putKeys(t, c.client, logPartition, "key")
		current := c.restartAllWithDisks(snapshots)
		heal()
		c.Sleep(3 * time.Second)
		c.client, _ = c.startClient("reader", client.GetDefaultOptions())
		c.requireNoQuorum()
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		requireKeys(t, c.client, logPartition, []string{"key", "old"})
	})
}

// The idle client's own observations precede the snapshots, so only the witnesses can expose them.
func TestClientAsksTheWitnessesBeforeItUsesANewBoot(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		idle, _ := c.startClient("idle", client.GetDefaultOptions())
		putKeys(t, idle, logPartition, "old")
		c.Sleep(10 * time.Millisecond)
		snapshots := c.cloneDisks(0, 1, 2)
		putKeys(t, c.client, logPartition, "key")
		idle.SetPublisher(func() bool {
			idle.AdoptObservations(c.client.ListObservations())
			return true
		})
		current := c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		requireKeys(t, idle, logPartition, []string{"key", "old"})
	})
}
