package backend_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/envelope"
)

// The tests of this file concern observations of a replica set whose slots change (R32).

// setDrained starts or cancels the drains of indexes, and returns the layout after the last move.
func (c *testCluster) setDrained(isDrained bool, indexes ...int) *backendrpc.Layout {
	for _, index := range indexes {
		require.NoError(c.t, c.callDrain(0, index, isDrained))
	}
	c.Sleep(time.Second)
	return c.waitForPlacement(2 * time.Minute)
}

// findPartition returns an index partition in the first slot of layout that satisfies predicate.
func findPartition(t testing.TB, layout *backendrpc.Layout, predicate func(slot backendrpc.Slot) bool) backend.Partition {
	index := slices.IndexFunc(layout.Slots[:], predicate)
	require.GreaterOrEqual(t, index, 0)
	return backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(index)}
}

// The predecessor's loss count rises after its slots have left, so that no move passes it on, as in format 4.
func TestRollbackOfASetThatWasCreatedAgainWithALowerLossCountIsRefused(t *testing.T) {
	t.Parallel()
	for _, mountsPredecessor := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
			set := backendrpc.ReplicaSet{3, 4, 5}
			isInSet := func(slot backendrpc.Slot) bool { return slot.Replicas == set }
			putKeys(t, c.client, findPartition(t, c.getStatus(0).Layout, isInSet), formatKeys("first/", 30)...)
			observations := c.client.ListObservations()
			for index := range observations {
				observations[index].LossCount, observations[index].FirstEpoch = 1, 0
			}
			c.setDrained(true, set[:]...)
			for _, index := range set {
				c.storeLossCount(index, set, 1)
			}
			snapshots := c.cloneDisks(set[:]...)
			c.restartWithEmptyDisks(set[:])
			c.waitForCatchUp(time.Minute)
			partition := findPartition(t, c.setDrained(false, set[:]...), isInSet)
			if !mountsPredecessor {
				snapshots = c.cloneDisks(set[:]...)
			}
			writer, _ := c.startClient("writer", client.GetDefaultOptions())
			writer.AdoptObservations(observations)
			putKeys(t, writer, partition, "key")

			current := c.restartAllWithDisks(snapshots)
			if mountsPredecessor { // These disks lack the import. They pass that check only if format 5 has given them the latest layout.
				c.Sleep(10 * time.Second)
				c.restartAllFromFormat5()
			}
			c.waitForPlacement(time.Minute)
			successor, _ := c.startClient("successor", client.GetDefaultOptions())
			successor.AdoptObservations(writer.ListObservations())
			requireRefusal(t, successor, partition, client.ErrRolledBack)
			c.restartAllWithDisks(current)
			c.waitForCatchUp(time.Minute)
			requireValue(t, successor, partition, "key", "key")
		})
	}
}

// The set's last boots serve only a slot of the first epoch. A client whose layout has moved those away must still refuse a disk without "key".
func TestWriteToALaterSlotStaysObservedAfterTheEarlierSlotsHaveLeft(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		set := backendrpc.ReplicaSet{0, 1, 2}
		c.setDrained(true, set[:]...)
		earlierVersion := c.setDrained(false, set[:]...).Version
		layout := c.setDrained(true, 3, 4, 5)
		earlier := findPartition(t, layout, func(slot backendrpc.Slot) bool { return slot.Epoch <= earlierVersion })
		later := findPartition(t, layout, func(slot backendrpc.Slot) bool { return slot.Epoch > earlierVersion })
		snapshots := c.cloneDisks(set[:]...)
		putKeys(t, c.client, later, "key")
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Minute)
		putKeys(t, c.client, earlier, formatKeys("other/", 30)...)
		c.setDrained(false, 3, 4, 5)
		successor, _ := c.startClient("successor", client.GetDefaultOptions())
		requireKeys(t, successor, earlier, formatKeys("other/", 30))
		successor.AdoptObservations(c.client.ListObservations())
		c.restartAllWithDisks(snapshots)
		c.Sleep(5 * time.Second)
		requireRefusal(t, successor, later, client.ErrRolledBack)
	})
}

// A former witness keeps its record for ever. Here the servers get every observation that a client has ever had.
func TestStaleObservationsBlockNoMove(t *testing.T) {
	t.Parallel()
	for seed := range *growthSeedCount {
		runCluster(t, backend.ModelOrdered, 6, seed, func(c *testCluster) {
			var recorded []backendrpc.Observation
			c.listWitnessed = func(backend.Backend, []string) ([]backendrpc.Observation, error) { return slices.Clone(recorded), nil }
			var drained []int
			for range 4 {
				for range 20 {
					putKeys(t, c.client, choosePartition(c), "key")
				}
				recorded = append(recorded, c.client.ListObservations()...)
				c.restartWithEmptyDisks(drained)
				c.waitForCatchUp(time.Minute)
				if drained == nil {
					drained = []int{3, 4, 5}[c.GetRandom().IntN(3):]
					c.setDrained(true, drained...)
				} else {
					c.setDrained(false, drained...)
					drained = nil
				}
			}
		})
	}
}

// The snapshots have a copy of the slot that precedes "key". No client uses the target set after the move.
func TestSnapshotsOfAMoveTargetFromBeforeItsImportAnswerNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		target := backendrpc.ReplicaSet{3, 4, 5}
		partition := c.startBlockedMove(target[2])
		snapshots := c.cloneDisks(target[:]...)
		putKeys(t, c.client, partition, "key")
		c.startServer(target[2])
		c.waitForPlacement(2 * time.Minute)
		c.requireMissedImport(partition, snapshots)
	})
}

// requireMissedImport mounts snapshots of servers 3 to 5 that lack "key" of partition, then the current disks, and then recovers from the snapshots.
func (c *testCluster) requireMissedImport(partition backend.Partition, snapshots map[int]*localstore.MemoryDisk) {
	current := c.restartAllWithDisks(snapshots)
	for range 2 { // At the second start the snapshots have the latest layout.
		c.Sleep(10 * time.Second)
		keys, err := backend.ListAll(c.client, partition, "", "")
		require.Error(c.t, err, "keys=%v", keys)
		require.Contains(c.t, c.getStatus(3).DescribeCatchUp(), "backend-03 and backend-04 and backend-05 share keys")
		c.restartAllWithDisks(nil)
	}
	c.restartAllWithDisks(current)
	c.waitForPlacement(time.Minute)
	requireValue(c.t, c.client, partition, "key", "key")

	c.restartAllWithDisks(snapshots)
	c.mergeDisks()
	require.Contains(c.t, c.getStatus(3).DescribeCatchUp(), "run 'tenure recover'")
	require.Contains(c.t, c.recoverBackend().SlotsWithoutSource, c.locateSlot(partition))
	c.waitForPlacement(time.Minute)
	putKeys(c.t, c.client, partition, "later")
}

// The snapshots are in no replica set.
func TestSnapshotsOfDrainedServersAnswerNothingAfterTheirSlotsHaveReturned(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		target := backendrpc.ReplicaSet{3, 4, 5}
		c.setDrained(true, target[:]...)
		snapshots := c.cloneDisks(target[:]...)
		for _, name := range []string{"0", "1"} {
			putKeys(t, c.client, backend.Partition{Class: backend.ClassIndex, Name: name}, "key")
		}
		layout := c.setDrained(false, target[:]...)
		c.requireMissedImport(findPartition(t, layout, func(slot backendrpc.Slot) bool { return slot.Replicas == target }), snapshots)
	})
}

// The sources acknowledge "key" after the last pass of the copy, and each snapshot has stored the switch.
func TestSnapshotsFromBetweenASwitchAndItsImportAnswerNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition := c.startBlockedMove(5)
		c.resumeMoveUntilProposal(5)
		copyVersion := c.getStatus(3).LayoutVersion
		putKeys(t, c.client, partition, "key")
		snapshots := map[int]*localstore.MemoryDisk{}
		c.pollUntil(func() bool {
			for _, index := range []int{3, 4, 5} {
				if snapshots[index] == nil && c.getStatus(index).LayoutVersion > copyVersion {
					snapshots[index] = c.servers[index].disk.Clone()
				}
			}
			return len(snapshots) == backendrpc.ReplicaCount
		})
		c.waitForPlacement(2 * time.Minute)
		c.requireMissedImport(partition, snapshots)
	})
}

// The empty disk takes the latest layout, and catches up from two disks that precede the move.
func TestEmptyDiskBesideTwoSnapshotsOfAMoveTargetAnswersNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition := c.startBlockedMove(5)
		snapshots := c.cloneDisks(3, 4)
		snapshots[5] = localstore.NewMemoryDisk()
		putKeys(t, c.client, partition, "key")
		c.startServer(5)
		c.waitForPlacement(2 * time.Minute)
		c.requireMissedImport(partition, snapshots)
	})
}

// Server 5 is down during the import, and each of the two importers is then emptied.
func TestImportSurvivesTheReplacementOfBothImporters(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition := c.startBlockedMove(4)
		c.resumeMoveUntilProposal(4)
		c.crashServer(5)
		putKeys(t, c.client, partition, "key")
		c.Sleep(10 * time.Second)
		c.startServer(5)
		for _, index := range []int{3, 4} {
			c.waitForCatchUp(time.Minute)
			c.restartServer(index, localstore.NewMemoryDisk())
		}
		c.waitForPlacement(2 * time.Minute)
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(10 * time.Second)
		requireValue(t, c.client, partition, "key", "key")
	})
}

// The server loses its links between its copy and the switch, so its last heartbeats of both peers precede the move.
func TestTargetThatMissesASwitchReportsNoRollback(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		c.restartServer(5, c.servers[5].disk)
		c.waitForCatchUp(5 * time.Second)
		c.startBlockedMove(4)
		c.resumeMoveUntilProposal(4)
		healLinks := c.isolateServer(5)
		c.Sleep(10 * time.Second)
		latest := c.getStatus(0).Layout
		require.Greater(t, latest.Version, c.getStatus(5).LayoutVersion+1, "expected a switch and its completion")
		c.UnblockLink("client", "backend-05")
		_, err := backendrpc.OfferLayout.Call(c.clientProcess.GetEndpoint(), c.topology.Servers[5].GetPeer(), time.Second, latest)
		require.NoError(t, err)
		c.Sleep(time.Second)
		require.Empty(t, c.getStatus(5).BlockingServers)
		healLinks()
		c.waitForPlacement(2 * time.Minute)
		plan, err := c.planRecovery()
		require.NoError(t, err)
		require.False(t, reportsLoss(plan, c.client.ListObservations()))
	})
}

// startBlockedMove drains the last three of nine servers, and returns a partition whose copy to servers 3 to 5 waits for crashedIndex.
func (c *testCluster) startBlockedMove(crashedIndex int) backend.Partition {
	c.crashServer(crashedIndex)
	for _, index := range []int{6, 7, 8} {
		require.NoError(c.t, c.callDrain(0, index, true))
	}
	c.Sleep(10 * time.Second)
	return findPartition(c.t, c.getStatus(0).Layout, func(slot backendrpc.Slot) bool {
		return slot.Phase == backendrpc.PhaseCopying && slot.Others == backendrpc.ReplicaSet{3, 4, 5}
	})
}

// resumeMoveUntilProposal starts the server at crashedIndex, and returns once a coordinator has begun to commit the switch.
func (c *testCluster) resumeMoveUntilProposal(crashedIndex int) {
	putCount := c.servers[0].server.GetStatistics().PutCount
	c.startServer(crashedIndex)
	c.pollUntil(func() bool { return c.servers[0].server.GetStatistics().PutCount > putCount })
}

// pollUntil evaluates condition several times during each disk sync.
func (c *testCluster) pollUntil(condition func() bool) {
	for deadline := c.Now() + time.Minute; !condition(); c.Sleep(syncDuration / 4) {
		require.Less(c.t, c.Now(), deadline, "condition is still false")
	}
}

func TestDisksOfFormat5ServeTheSlotsThatHaveMovedToThem(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition := c.startBlockedMove(5)
		putKeys(t, c.client, partition, "key")
		copyVersion := c.getStatus(3).LayoutVersion
		c.startServer(5)
		c.pollUntil(func() bool { return c.getStatus(3).LayoutVersion > copyVersion })
		for range 2 { // The first upgrade interrupts a switch, and the second follows the last move.
			c.restartAllFromFormat5()
			c.waitForPlacement(2 * time.Minute)
			requireValue(t, c.client, partition, "key", "key")
		}
	})
}

// restartAllFromFormat5 restarts all servers after it has removed ImportedEpoch from each stored membership.
func (c *testCluster) restartAllFromFormat5() {
	c.crashAllServers()
	for index, node := range c.servers {
		store := node.disk.Open(c.clientProcess, 0)
		var mutations []localstore.Mutation
		require.NoError(c.t, store.ScanKeys(backend.ClassControl, func(key string) error {
			if strings.HasPrefix(key, ownRecordPrefix+"set/") && !strings.HasSuffix(key, "/lineage") {
				mutations = append(mutations, localstore.Mutation{Key: []byte(key)})
			}
			return nil
		}))
		for mutationIndex, mutation := range mutations {
			stored, err := store.Read(backend.ClassControl, mutation.Key)
			require.NoError(c.t, err)
			encoded, err := envelope.Unwrap(recordEnvelopeVersion, stored.Bytes)
			require.NoError(c.t, err)
			var membership backendrpc.Membership
			_, err = membership.UnmarshalMsg(encoded)
			require.NoError(c.t, err)
			membership.ImportedEpoch = 0
			encoded, _ = membership.MarshalMsg(nil)
			mutations[mutationIndex].Value = envelope.Wrap(recordEnvelopeVersion, encoded)
		}
		require.NoError(c.t, store.Commit(backend.ClassControl, mutations))
		c.startServer(index)
	}
}
