package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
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

// Servers 3 to 5 have replaced the others, and start first. Only the storage disk tells a restore from snapshots that run by mistake.
func TestStartingNodeLeavesServersThatHadReplacedAllRestoredOnes(t *testing.T) {
	t.Parallel()
	for _, isRestore := range []bool{true, false} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			restored := c.cloneDisks(0, 1, 2)
			c.migrateToNewServers()
			earlier, position := c.commitStorageRegistration()
			if isRestore {
				position = earlier
			}
			c.crashServers(0, 1, 2)
			(&witnessFixture{}).startWitness(c, listedBootID, position)
			check := c.startCheck("metadata")
			_, startErr := check.AdoptObservations(false)
			exitErrs := map[bool]error{}
			for _, hasJoined := range []bool{true, false} {
				check.Endpoint.Runtime.Go(func() { exitErrs[hasJoined] = check.WatchForRestore(t.Context(), func() bool { return hasJoined }) })
			}
			c.Sleep(10 * time.Second)
			require.NoError(t, exitErrs[false], "the restored servers have not started")
			c.exchangeDisks(restored)
			c.Sleep(3 * c.options.AntiEntropyInterval)
			for index := range restored {
				require.EqualValues(t, 1, c.getStatus(index).LayoutVersion, "server=%d", index)
			}
			require.NoError(t, exitErrs[true])
			if isRestore {
				require.ErrorContains(t, startErr, "after a restore, start those")
				require.ErrorContains(t, exitErrs[false], "start this node again")
				restarted, _ := c.startClient("restarted", client.GetDefaultOptions())
				putKeys(t, restarted, controlPartition, "key")
				c.Sleep(3 * c.options.AntiEntropyInterval)
				layout, _ := restarted.GetDirectory().GetPlacement()
				require.EqualValues(t, 1, layout.Version, "the next start must take the restored layout")
			} else {
				require.NoError(t, startErr)
				require.NoError(t, exitErrs[false])
			}
		})
	}
}
