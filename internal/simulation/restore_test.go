package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// TestRestoredLogBatchesAreDeletedAgain rolls a backend server's disk back after
// the tombstones of the batches on it were purged, so the batches return.
func TestRestoredLogBatchesAreDeletedAgain(t *testing.T) {
	t.Parallel()
	for _, model := range []backend.Model{backend.ModelOrdered, backend.ModelWideColumn} {
		for logState, isRetired := range map[string]bool{"live": false, "retired": true} {
			t.Run(string(model)+"/"+logState, func(t *testing.T) {
				t.Parallel()
				scenario := Scenario{BackendModel: model, BackendCount: 3, GatewayCount: 1, MetadataCount: 2, StorageCount: 2, Options: role.GetDefaultOptions()}
				scenario.Options.Controller.ShardCount = 2
				require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
					checkRestoredBatches(t, startCluster(s, scenario, slog.New(slog.DiscardHandler)), isRetired)
				}))
			})
		}
	}
}

func checkRestoredBatches(t *testing.T, c *cluster, isRetired bool) {
	require.NoError(t, c.waitForFormation())
	c.Sleep(5 * time.Second)
	store, _, err := c.connectBackend(c.StartProcess("observer"))
	require.NoError(t, err)
	owner, replica := c.listNodes(roleMetadata)[0], c.listNodes(roleBackend)[0]
	incarnation := owner.metadata.Server.GetReport().Incarnation
	snapshotKeys, err := listBatchKeys(store, incarnation)
	require.NoError(t, err)
	require.NotEmpty(t, snapshotKeys)
	replica.takeSnapshot()
	checkDeleted := func() error {
		keys, err := listBatchKeys(store, incarnation)
		keys = slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(snapshotKeys, key) })
		if len(keys) > 0 {
			return fmt.Errorf("%d of the snapshot's %d batches exist", len(keys), len(snapshotKeys))
		}
		return err
	}

	if isRetired {
		c.crashNode(owner)()
	}
	require.NoError(t, c.waitForSuccess("the first deletion", checkDeleted))
	c.Sleep(time.Minute)
	if isRetired {
		// The next controller knows the retired log only from the backend.
		for _, n := range c.listNodes(roleMetadata) {
			c.crashNode(n)()
		}
		require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence))
	}
	c.rollBackDisk(replica)()
	for deadline := c.Now() + recoveryTimeout; checkDeleted() == nil; {
		require.Less(t, c.Now(), deadline, "no batch returned")
	}
	c.Sleep(recoveryTimeout)
	require.NoError(t, checkDeleted())

	isFenced, err := commitlog.IsFenced(store, incarnation)
	require.NoError(t, err)
	require.Equal(t, isRetired, isFenced)
	c.crashNode(owner)()
	require.NoError(t, c.waitForSuccess("a takeover from the remaining batches", c.checkConvergence))
}

func listBatchKeys(store backend.Backend, incarnation clustermap.IncarnationID) ([]string, error) {
	return backend.ListAll(store, backend.Partition{Class: backend.ClassLog, Name: incarnation.String()}, "log/", "")
}
