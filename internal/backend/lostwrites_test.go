package backend_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/witness"
)

func (f *witnessFixture) WaitForVersion(clustermap.Version, time.Duration) *clustermap.Map {
	return f.current
}

// restartWithLossCheck returns the witness once it has had the time for a comparison, and for an exchange with each running publisher.
func (f *witnessFixture) restartWithLossCheck(c *testCluster, bootID clustermap.BootID) (server *witness.Server) {
	f.process.Crash()
	var backendClient *client.Client
	backendClient, f.process = c.startClient(witnessName, client.GetDefaultOptions())
	server = witness.Serve(witness.ServerDependencies{
		Endpoint: f.process.GetEndpoint(), Watcher: f, Store: f, BootID: bootID, Logger: slog.New(slog.DiscardHandler),
		GetDiskPosition: func() clustermap.Position { return clustermap.Position{Version: 1, TermID: 1} },
	})
	server.StartLossCheck(c.t.Context(), backendClient)
	c.Sleep(5 * time.Second)
	return server
}

func TestReportOfLostWritesLastsUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	for _, hasExchanges := range []bool{true, false} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			f, _, snapshots := recordWriteAfterSnapshots(t, c)
			c.BlockLink("idle", witnessName)
			f.current.Version = 1
			c.restartAllWithDisks(snapshots)
			c.waitForCatchUp(time.Second)
			if hasExchanges {
				successor, _, _ := f.startPublisher(t, c, "successor")
				putKeys(t, successor, logPartition, "later")
			}
			acknowledge := func() error { return witness.AcknowledgeLoss(c.clientProcess.GetEndpoint(), f.process.GetPeer()) }

			refusedDisk := f.encoded
			require.Error(t, f.restartWithLossCheck(c, listedBootID+1).GetLoss())
			require.ErrorContains(t, acknowledge(), "has not admitted its data_dir")
			require.Equal(t, refusedDisk, f.encoded)

			heal := c.cutLinks(witnessName, "backend-00", "backend-01", "backend-02")
			require.NoError(t, f.restartWithLossCheck(c, listedBootID).GetLoss(), "no comparison is possible")
			require.NoError(t, acknowledge())
			heal()
			require.Error(t, f.restartWithLossCheck(c, listedBootID).GetLoss(), "hasExchanges=%t", hasExchanges)

			heal = c.cutLinks(witnessName, "backend-00", "backend-01", "backend-02")
			server := f.restartWithLossCheck(c, listedBootID)
			require.Error(t, server.GetLoss(), "hasExchanges=%t", hasExchanges)
			heal()
			require.NoError(t, acknowledge())
			require.NoError(t, server.GetLoss())
			require.NoError(t, f.restartWithLossCheck(c, listedBootID).GetLoss())
		})
	}
}

// The witness keeps its process, and the successor's observations replace the one of the lost write.
func TestWitnessThatIsCutOffAcrossARollbackReportsTheLostWrites(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{true, false} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			f, _, _ := recordWriteAfterSnapshots(t, c)
			c.BlockLink("idle", witnessName)
			f.encoded, f.current.Version, f.current.CreationID = nil, 1, 1
			server, snapshots := f.restartWithLossCheck(c, listedBootID), c.cloneDisks(0, 1, 2)
			writer, publisher, process := f.startPublisher(t, c, "writer")
			putKeys(t, writer, logPartition, "recorded")
			require.True(t, publisher.RecordCommit(memberIncarnation))
			process.Crash()
			heal := c.cutLinks(witnessName, "successor")
			if !isRolledBack {
				snapshots = nil
			}
			c.restartAllWithDisks(snapshots)
			c.waitForCatchUp(time.Second)
			successor, _, _ := f.startPublisher(t, c, "successor")
			for index := range c.servers {
				healServer := c.cutLinks("successor", c.topology.Servers[index].Address)
				putKeys(t, successor, logPartition, "later")
				healServer()
			}
			heal()
			c.Sleep(5 * time.Second)
			require.Equal(t, isRolledBack, server.GetLoss() != nil)
			require.Equal(t, isRolledBack, f.restartWithLossCheck(c, listedBootID).GetLoss() != nil)
		})
	}
}
