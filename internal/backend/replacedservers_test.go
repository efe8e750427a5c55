package backend_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/witness"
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

// Servers 0 to 2 and the storage disk have continued from snapshots while their replacements were down. Those then return, with more maps.
func TestNoNodeStartsOnReplacementsBesideAMetadataServerOnTheSnapshots(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.commitMap()
		snapshots := c.cloneDisks(0, 1, 2)
		c.migrateToNewServers()
		c.commitStorageRegistration()
		c.crashAllServers()
		c.clientProcess.Crash()
		c.exchangeDisks(snapshots)
		c.client, c.clientProcess = c.startClient("client", client.GetDefaultOptions())
		c.Sleep(5 * time.Second)
		writer, err := mapstore.Elect(c.clientProcess, c.client, memberIncarnation+1, nil) // A term's ID derives from its candidate.
		require.NoError(t, err)
		running := &witnessFixture{current: &clustermap.NewDraft(writer.GetBase()).Map}
		require.NoError(t, writer.Commit(running.current))
		running.startWitness(c, listedBootID, running.current.GetPosition())
		identity.ServeWatcher(c.clientProcess.GetEndpoint(), running)
		witness.StartPublisher(t.Context(), witness.PublisherDependencies{
			Endpoint: c.clientProcess.GetEndpoint(), Watcher: running, Client: c.client, GetIncarnation: func() clustermap.IncarnationID { return memberIncarnation },
		})
		c.crashServers(0, 1, 2)
		for index := 3; index < len(c.servers); index++ {
			c.startServer(index)
		}
		c.Sleep(10 * time.Second)

		const expected = "client runs on map version 2 of another history"
		gateway, metadata := c.startCheck("gateway"), c.startCheck("metadata")
		assert.ErrorContains(t, gateway.CheckFirstMap(loadMap(t, gateway)), expected)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var delay error
		_ = metadata.WaitForCurrentBackend(ctx, metadata.Client, func() error { return nil }, func(reason error) { delay = reason; cancel() })
		assert.ErrorContains(t, delay, expected)
	})
}
