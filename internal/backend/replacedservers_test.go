package backend_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
)

// commitStorageRegistration lists the witness in a new map, and returns its disk's positions before and after that registration.
func (c *testCluster) commitStorageRegistration() (earlier, latest clustermap.Position) {
	c.commitMap()
	writer, err := mapstore.Elect(c.clientProcess, c.client, memberIncarnation, nil)
	require.NoError(c.t, err)
	draft := clustermap.NewDraft(writer.GetBase())
	earlier = writer.GetBase().GetPosition()
	draft.RegisterStorageServer(clustermap.StorageServer{Node: clustermap.Node{Name: witnessName, Address: witnessName}, DiskVersion: draft.Version}, 0)
	require.NoError(c.t, writer.Commit(&draft.Map))
	return earlier, draft.GetPosition()
}

// Servers 3 to 5 have replaced the others, and have the newest state, also if the storage disk and the replaced servers start on snapshots.
func TestStartingNodeKeepsTheNewestStateBesideSnapshotsOfReplacedServers(t *testing.T) {
	t.Parallel()
	for _, isStorageReverted := range []bool{true, false} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			snapshots := c.cloneDisks(0, 1, 2)
			c.migrateToNewServers()
			putKeys(t, c.client, logPartition, "later")
			earlier, position := c.commitStorageRegistration()
			if isStorageReverted {
				position = earlier
			}
			c.crashServers(0, 1, 2)
			(&witnessFixture{}).startWitness(c, listedBootID, position)
			check := c.startCheck("metadata")
			require.NoError(t, check.ConfirmBackend())
			putKeys(t, check.Client, logPartition, "latest")
			c.exchangeDisks(snapshots)
			c.Sleep(3 * c.options.AntiEntropyInterval)
			for index := range snapshots {
				require.EqualValues(t, 1, c.getStatus(index).LayoutVersion, "server=%d", index)
			}
			requireKeys(t, check.Client, logPartition, []string{"later", "latest"})
		})
	}
}
