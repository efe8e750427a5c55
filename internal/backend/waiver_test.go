package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagetest"
)

func (c *testCluster) waiveWitnesses(serverIndexes []int, names ...string) {
	for _, index := range serverIndexes {
		_, err := backendrpc.WaiveWitnesses.Call(c.clientProcess.GetEndpoint(), c.servers[index].GetPeer(), time.Second, &backendrpc.WaiveRequest{Names: names})
		require.NoError(c.t, err)
	}
}

func requireWaiverAdvice(t *testing.T, reader *client.Client, partition backend.Partition) {
	_, _, err := reader.Get(partition, "key", backend.GetOptions{})
	require.ErrorContains(t, err, "run 'tenure witness waive storage-0 storage-1'")
}

func TestWaiverCoversOnlyTheBootsThatRunAtThatMoment(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		_, started, snapshots := recordWriteAfterSnapshotsBesideANewServer(t, c)
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		requireWaiverAdvice(t, started, logPartition)
		c.waiveWitnesses([]int{0}, "storage-0", "storage-1")
		requireWaiverAdvice(t, started, logPartition)
		c.waiveWitnesses([]int{1, 2}, "storage-0", "storage-1")
		requireValue(t, started, logPartition, "key", "key")
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		requireWaiverAdvice(t, started, logPartition)
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		requireWaiverAdvice(t, started, logPartition)
	})
}

func TestWaivedWitnessThatAnswersExposesSnapshots(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		f, started, snapshots := recordWriteAfterSnapshotsBesideANewServer(t, c)
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		c.waiveWitnesses([]int{0, 1, 2}, "storage-0", "storage-1")
		f.startWitness(c, listedBootID+1, clustermap.Position{})
		c.Sleep(3 * time.Second)
		requireRefusal(t, started, logPartition, client.ErrRolledBack)
	})
}

// startEmptyStorageServer returns the peer of a server that is no witness.
func (c *testCluster) startEmptyStorageServer() []rpc.Peer {
	process := c.StartProcess("storage-9")
	identity.ServeDisk(process.GetEndpoint(), storagetest.NewDevice(0))
	return []rpc.Peer{process.GetPeer()}
}

// The replica set without the map returns to snapshots after the start, or between the waiver and the start.
func TestStartUnderAWaiverTakesNoLaterBootOfAnyReplicaSet(t *testing.T) {
	t.Parallel()
	for _, isRolledBackFirst := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
			c.commitMap("storage-0", "storage-1")
			layout, _ := c.client.GetDirectory().GetPlacement()
			mapSet := layout.GetReplicas(layout.LocateGroup(encodeKey(t, controlPartition, "")))
			partition := findPartition(t, layout.Layout, func(slot backendrpc.Slot) bool { return slot.Replicas != mapSet })
			otherSet := layout.GetReplicas(layout.LocateGroup(encodeKey(t, partition, "")))
			snapshots := c.cloneDisks(otherSet[:]...)
			putKeys(t, c.client, partition, "key")
			rollBack := func() {
				c.exchangeDisks(snapshots)
				c.waitForCatchUp(5 * time.Second)
			}
			c.waiveWitnesses([]int{0, 1, 2, 3, 4, 5}, "storage-0", "storage-1")
			check := c.startCheck("metadata")
			if isRolledBackFirst {
				rollBack()
				require.ErrorContains(t, check.ConfirmBackend(), "run 'tenure witness waive storage-0 storage-1'")
				return
			}
			check.StorageServers = c.startEmptyStorageServer()
			require.NoError(t, check.WaitForCurrentBackend(t.Context(), check.Client, func() error { return nil }, func(reason error) { require.NoError(t, reason) }))
			rollBack()
			requireWaiverAdvice(t, check.Client, partition)
		})
	}
}

func TestClientReadsEveryReplicaSet(t *testing.T) {
	t.Parallel()
	for _, model := range []backend.Model{backend.ModelOrdered, backend.ModelWideColumn} {
		runCluster(t, model, 9, 1, func(c *testCluster) {
			reader, _ := c.startClient("reader", client.GetDefaultOptions())
			require.NoError(t, reader.ReadEveryReplicaSet())
			states, err := reader.ReadReplicaStates()
			require.NoError(t, err)
			replicaCounts := map[backendrpc.ReplicaSet]int{}
			for _, state := range states {
				replicaCounts[state.Set]++
			}
			for _, slot := range &c.getStatus(0).Layout.Slots {
				require.Equal(t, 2, replicaCounts[slot.Replicas], "model=%s set=%v", model, slot.Replicas)
			}
		})
	}
}

// The record reaches the witness after the reader has verified the boots of the snapshots.
func TestVerifyBackendComparesVerifiedBootsWithALaterRecord(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		f, _, snapshots := recordWriteAfterSnapshots(t, c)
		current := c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		reader, publisher, _ := f.startPublisher(t, c, "reader")
		requireKeys(t, reader, logPartition, []string{"old"})
		f.addSilentWitness()
		verifyBackend := func() error {
			_, err := publisher.VerifyBackend()
			return err
		}
		require.ErrorContains(t, verifyBackend(), "no answer: storage-0, storage-1")
		f.startWitness(c, listedBootID+1, clustermap.Position{})
		c.Sleep(3 * time.Second)
		require.ErrorIs(t, verifyBackend(), client.ErrRolledBack)
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		_, publisher, _ = f.startPublisher(t, c, "later")
		require.NoError(t, verifyBackend())
	})
}
