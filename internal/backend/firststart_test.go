package backend_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/witness"
)

// attemptStart returns the reason for which one attempt of the start check fails, or nil.
func attemptStart(t *testing.T, check *witness.Check) (delay error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_ = check.WaitForCurrentBackend(ctx, check.Client, func() error { return nil }, func(reason error) { delay = reason; cancel() })
	return delay
}

// No record exposes the replica set of the map. A controller would commit maps on its snapshots, and its current disks would then be refused too.
func TestFirstMetadataServerAwaitsEveryReplicaSet(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.commitMap(witnessName)
		check, storageServers := c.startCheck("metadata"), c.startEmptyStorageServer()
		check.StorageServers = storageServers
		f := &witnessFixture{current: loadMap(t, check)}
		f.current.Members, f.current.StorageServers[0].BootID = []clustermap.Member{{Incarnation: memberIncarnation}}, listedBootID
		f.startWitness(c, listedBootID, clustermap.Position{})
		layout, _ := c.client.GetDirectory().GetPlacement()
		mapSet := layout.GetReplicas(layout.LocateGroup(encodeKey(t, controlPartition, "")))
		partition := findPartition(t, layout.Layout, func(slot backendrpc.Slot) bool { return slot.Replicas != mapSet })
		otherSet := layout.GetReplicas(layout.LocateGroup(encodeKey(t, partition, "")))
		snapshots := c.cloneDisks(otherSet[:]...)
		writer, publisher, process := f.startPublisher(t, c, "writer")
		putKeys(t, writer, partition, "key")
		require.True(t, publisher.RecordCommit(memberIncarnation))
		process.Crash()
		require.NoError(t, attemptStart(t, check))

		c.exchangeDisks(snapshots)
		c.waitForCatchUp(5 * time.Second)
		check = c.startCheck("restarted")
		check.StorageServers = storageServers
		require.ErrorIs(t, attemptStart(t, check), client.ErrRolledBack)
		c.crashServers(otherSet[:]...)
		require.ErrorContains(t, attemptStart(t, check), "waiting for the backend servers")
	})
}
