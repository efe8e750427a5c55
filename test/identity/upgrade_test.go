package identity

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/knownissue"
)

// editWitnessRecords applies edit to the record of each storage server. The servers must be stopped.
func (f *fixture) editWitnessRecords(edit func(record *witness.Record)) {
	f.t.Helper()
	const recordFormatVersion = 1
	for _, process := range f.GetProcesses(config.RoleStorage) {
		directory, err := datadir.Open(process.DataDirectory, datadir.Identity{ClusterID: f.Config.Cluster.ID, Node: process.Name, Role: string(process.Role)})
		require.NoError(f.t, err)
		encoded, err := directory.LoadWitnessRecord()
		require.NoError(f.t, err)
		encoded, err = envelope.Unwrap(recordFormatVersion, encoded)
		require.NoError(f.t, err)
		var record witness.Record
		_, err = record.UnmarshalMsg(encoded)
		require.NoError(f.t, err)
		edit(&record)
		encoded, err = record.MarshalMsg(nil)
		require.NoError(f.t, err)
		require.NoError(f.t, errors.Join(directory.SaveWitnessRecord(envelope.Wrap(recordFormatVersion, encoded)), directory.Close()))
	}
}

// drainFirstBackendServer moves every slot from replica set {0, 1, 2} to {1, 2, 3}.
func (f *fixture) drainFirstBackendServer() {
	f.t.Helper()
	servers := f.GetProcesses(config.RoleBackend)
	f.requireCommand("drain", servers[3].Name, "--cancel", "--wait", "0")
	f.requireCommand("drain", servers[0].Name, "--wait", clustertest.ReadyTimeout.String())
}

// startAfterFormat4Loss returns a running cluster that has accepted the rollback of drainFirstBackendServer as commit 0afbe3f did:
// the witnesses keep their observations of the drain's replica set, and no set inherits a loss count for it.
func startAfterFormat4Loss(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 4})
	f.requireCommand("drain", f.GetProcesses(config.RoleBackend)[3].Name, "--wait", clustertest.ReadyTimeout.String())
	restore := f.backUpDisks()
	f.StartAll()
	f.drainFirstBackendServer()
	f.createObjects()
	f.waitForWitnesses()
	f.KillAll()
	restore(config.RoleBackend)
	f.keys = f.keys[:objectBatchSize]

	var abandoned []backendrpc.Observation
	f.editWitnessRecords(func(record *witness.Record) {
		record.Observations = slices.DeleteFunc(record.Observations, func(observation backendrpc.Observation) bool {
			isAbandoned := observation.Set == backendrpc.ReplicaSet{1, 2, 3}
			if isAbandoned {
				observation.Epoch = math.MaxUint32 // The epochs of a drain depend on timing. This one is above those of any repetition.
				abandoned = append(abandoned, observation)
			}
			return isAbandoned
		})
	})
	require.NotEmpty(t, abandoned)
	f.recoverAndStart()
	f.waitForWitnesses()
	f.KillAll()
	f.editWitnessRecords(func(record *witness.Record) { record.Observations = append(record.Observations, abandoned...) })
	f.ResetAdminClient()
	f.StartAll()
	return f
}

func TestRecoveryEndsTheRefusalAfterALossThatFormat4Accepted(t *testing.T) {
	t.Parallel()
	f := startAfterFormat4Loss(t)
	f.drainFirstBackendServer()
	var violation error
	f.WaitForState("the status advises 'tenure recover'", func() (bool, any) {
		problems := f.GetAdminClient().ReadStatus().Problems
		for _, problem := range problems {
			if problem.Kind == admin.KindNodeNotReady && strings.Contains(problem.Message, "run 'tenure recover'") {
				violation = errors.New(problem.Message)
			}
		}
		return violation != nil, problems
	})
	f.recoverAndStart()
	f.createObjects()
	f.requireObjects()
	t.Run("without a recovery", func(t *testing.T) { knownissue.Check(t, 276, violation) })
}

func TestRecoveryAfterTheUpgradeCoversTheReplicaSetsThatFormat4Left(t *testing.T) {
	t.Parallel()
	f := startAfterFormat4Loss(t)
	acceptedAt := f.readMap().LossAcceptedAt
	f.recoverAndStart()
	require.Greater(t, f.readMap().LossAcceptedAt, acceptedAt)
	f.drainFirstBackendServer()
	f.createObjects()
	f.requireObjects()
}
