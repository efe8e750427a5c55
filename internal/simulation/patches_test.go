package simulation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// An owner needs no storage server for its lease, so it keeps its shards, and must still read and write patched bodies.
func TestOwnerThatIsCutOffFromStorageAppliesPatches(t *testing.T) {
	t.Parallel()
	scenario := Scenario{GatewayCount: 1, MetadataCount: 3, StorageCount: 3, ClientTimeout: 10 * time.Second, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 3
	for index := range scenario.MetadataCount {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			writer := &patchClient{client: client{workload: &workload{cluster: c, etags: map[string]string{}}}}
			writer.putDocument()
			c.cutLinks([]string{c.listNodes(roleMetadata)[index].name}, c.listAddresses(roleStorage), false)
			for end := s.Now() + 70*time.Second; s.Now() < end; s.Sleep(time.Second) {
				start := s.Now()
				require.True(t, isDefinite(writer.sendPatch()))
				require.Less(t, s.Now()-start, 10*time.Second)
			}
			require.NoError(t, writer.sendUntilDefinite(writer.newGet(documentKey)))
			options := history.GetDefaultOptions()
			options.Minimum = history.Counts{AcknowledgedWrites: 20}
			require.NoError(t, history.Check(writer.recorder.GetOperations(), options).GetError())
		}))
	}
}
