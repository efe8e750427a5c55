package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

func setCreateOnlyRule(gateway *role.Gateway) error {
	return gateway.ControllerClient.SetWriteRule(object.Caller{}, mainBucket, clustermap.WriteRule{Kind: clustermap.RuleCreateOnly})
}

func TestAdministrativeChangeFailsWhileItsSilentWitnessesSpanTwoHosts(t *testing.T) {
	t.Parallel()
	for pausedCount, expectedErr := range []error{nil, nil, object.ErrUnavailable, object.ErrUnavailable} {
		runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
			paused := f.listNodes(roleStorage)[:pausedCount]
			for _, n := range paused {
				n.process.Pause()
			}
			require.ErrorIs(t, f.callGateway(f.writer, recoveryTimeout, setCreateOnlyRule), expectedErr, "paused_count=%d", pausedCount)
			for _, n := range paused {
				n.process.Resume()
			}
			require.NoError(t, f.callGateway(f.writer, recoveryTimeout, setCreateOnlyRule), "paused_count=%d", pausedCount)
		})
	}
}

func TestAdministrativeChangeWaitsForWitnessesWithSlowLinks(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		for _, n := range f.listNodes(roleStorage) {
			f.DegradeLinks(simulator.Degradation{Source: n.name, Delay: 400 * time.Millisecond})
		}
		require.NoError(t, f.callGateway(f.writer, recoveryTimeout, setCreateOnlyRule))
	})
}

// The operator needs this change to replace dead witnesses.
func TestDrainWithoutWitnessesSucceedsAndIsCounted(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 5, func(f *rollbackFixture) {
		servers := f.listNodes(roleStorage)
		for _, n := range servers {
			n.process.Crash()
		}
		f.Sleep(10 * time.Second)
		initialCount := f.owner.metadata.Server.GetStatistics().UnprotectedCount
		require.NoError(t, f.callGateway(f.writer, recoveryTimeout, func(gateway *role.Gateway) error {
			return gateway.ControllerClient.DeclareServerLost(servers[0].name)
		}))
		require.Greater(t, f.owner.metadata.Server.GetStatistics().UnprotectedCount, initialCount)
	})
}

// Every witness returns with its disk, and none has heard of the delete.
func TestDeleteDuringAStallOfAllWitnessesIsRefusedOrOutlastsARollback(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		f.stallAllWitnesses(nil)
		snapshot := f.takeBackendSnapshot()
		if err := f.callGateway(f.writer, recoveryTimeout, deleteKey); err != nil {
			require.ErrorIs(t, err, object.ErrUnavailable)
			return
		}
		f.cutAllPower(nil)
		f.Sleep(time.Second)
		f.restartOnSnapshot(snapshot)
		if f.waitForAllShards(f.successor) {
			require.NoError(t, f.callGateway(f.reader, recoveryTimeout, checkKeyIsDeleted))
		}
	})
}
