package identity

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// startDelay is how long a test lets some nodes run before it starts the others.
const startDelay = 3 * time.Second

// startAllExcept starts the stopped processes that are not in omitted, and does not wait for them.
func (f *fixture) startAllExcept(omitted ...*localcluster.Process) {
	f.t.Helper()
	f.ResetAdminClient()
	for _, process := range f.Processes {
		if !process.IsRunning() && !slices.Contains(omitted, process) {
			require.NoError(f.t, process.Start())
		}
	}
}

// killAndWaitForRepair kills each of servers in turn, and waits until no volume refers to it.
func (f *fixture) killAndWaitForRepair(servers ...*localcluster.Process) {
	f.t.Helper()
	for _, process := range servers {
		process.Kill()
		f.WaitForMap(func(current *clustermap.Map) bool {
			return current.FindStorageServer(process.Name).Failed &&
				!current.Volumes.HasVolume(func(volume clustermap.Volume) bool { return volume.RefersTo(process.Name) })
		})
	}
}

// startStoppedUntilHealthy restarts the processes that exit, until the status has no problem.
func (f *fixture) startStoppedUntilHealthy() {
	f.t.Helper()
	f.WaitForState("the cluster is healthy", func() (bool, any) {
		f.startStopped()
		problems := f.GetAdminClient().ReadStatus().Problems
		return len(problems) == 0, problems
	})
}

// requireFirstAnswerUnavailable repeats a read until the gateway of client answers, and requires the status 503.
func (f *fixture) requireFirstAnswerUnavailable(client *s3client.Client) {
	f.t.Helper()
	var response s3client.Response
	f.WaitForState("the restarted gateway answers", func() (bool, any) {
		err := client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: "key", SingleAttempt: true}, &response)
		return response.Status != 0, err
	})
	require.Equal(f.t, http.StatusServiceUnavailable, response.Status, "%s", response.Body)
}

func TestGatewayThatStartsBeforeTheWitnessesUsesNoOldMap(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	client := f.NewClient("later")
	f.waitForWitnesses()
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(f.GetProcesses(config.RoleStorage)...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireFirstAnswerUnavailable(client)
}

// The first storage server to start was down during the writes, so it confirms the snapshots.
func TestMetadataServerThatStartsBeforeMostWitnessesUsesNoOldBackend(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	servers := f.GetProcesses(config.RoleStorage)
	servers[0].Kill()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	f.waitForWitnesses()
	f.KillAll()
	mountCurrent := mountSnapshots()
	f.startAllExcept(servers[1:]...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.startStopped()
	f.requireNoWrongAnswer()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	mountCurrent()
	f.startAllExcept(servers[2])
	f.waitUntilReady(f.GetProcesses(config.RoleMetadata)[0])
	f.requireObjects()
	require.Nil(t, f.GetAdminClient().ReadStatus().FindProblem(admin.KindWritesLost))
}

func TestSnapshotsFromJustBeforeTheCreationOfABucketAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	for _, name := range []string{"first", "second", "third"} {
		f.NewClient(name)
	}
	f.KillAll()
	mountSnapshots()
	f.startAllExcept()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
}

// requireLostWritesReport starts witness, and waits until the status, its log and its metric report the writes that the running history lacks.
func (f *fixture) requireLostWritesReport(witness *localcluster.Process) {
	f.t.Helper()
	require.NoError(f.t, witness.Start())
	f.waitForProblem(admin.KindWritesLost, "according to "+witness.Name)
	f.WaitForState("the log reports the loss", func() (bool, any) { return containsLogLine(witness, "acknowledged writes may be lost") })
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+witness.MonitoringAddress+"/metrics", nil)
	require.NoError(f.t, err)
	request.SetBasicAuth("admin", f.Config.Monitoring.Password)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Regexp(f.t, `(?m)^tenure_storage_witnessed_writes_lost\S* 1$`, string(metrics))
}

// The disks that start are those of a cluster that never got the delete, and has lost one host. That cluster must serve.
func TestOnlyWitnessOfAWriteReportsItsLossWhenItReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	servers := f.GetProcesses(config.RoleStorage)
	servers[0].Kill()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	require.Equal(t, http.StatusNoContent, f.sendRequest(s3client.Request{Method: http.MethodDelete, Key: f.keys[0]}).Status)
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(servers[1])
	f.waitUntilReady(f.GetProcesses(config.RoleMetadata)[0])
	require.Nil(t, f.GetAdminClient().ReadStatus().FindProblem(admin.KindWritesLost))
	f.requireLostWritesReport(servers[1])
	servers[1].Kill()
	f.requireLostWritesReport(servers[1])
	f.requireRefusedCommand("pass --yes", "witness", "acknowledge", servers[1].Name)
	// The cluster refuses the disk if that has recorded a map of the lost history.
	if _, err := f.RunCommand("witness", "acknowledge", "--yes", servers[1].Name); err != nil {
		require.ErrorContains(t, err, "start the server on an empty data_dir")
		return
	}
	require.Nil(t, f.GetAdminClient().ReadStatus().FindProblem(admin.KindWritesLost))
}

// drainAfterRollback starts the metadata server last. beforePowerLoss follows the writes that the snapshots lack.
func drainAfterRollback(t *testing.T, beforePowerLoss func(*fixture)) *fixture {
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 4})
	servers, metadata := f.GetProcesses(config.RoleBackend), f.GetProcesses(config.RoleMetadata)[0]
	f.requireCommand("drain", servers[3].Name, "--wait", clustertest.ReadyTimeout.String())
	mountSnapshots := f.takeSnapshots(servers...)
	f.createObjects()
	beforePowerLoss(f)
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(metadata)
	for _, server := range servers {
		f.waitUntilReady(server)
	}
	f.requireCommand("drain", servers[3].Name, "--cancel", "--wait", "0")
	f.requireCommand("drain", servers[0].Name, "--wait", "0")
	f.ObserveProcesses(3*startDelay, f.Processes...)
	f.startStopped()
	return f
}

func TestRollbackOfTheLastSecondLosesNoWriteAfterABackendDrain(t *testing.T) {
	t.Parallel()
	drainAfterRollback(t, func(*fixture) {}).requireRefusalOrEveryObject()
}

// The drain would end the replica set that the witnesses' records name.
func TestRollbackIsNoticedAfterABackendDrain(t *testing.T) {
	t.Parallel()
	f := drainAfterRollback(t, (*fixture).waitForWitnesses)
	servers := f.GetProcesses(config.RoleBackend)
	f.requireNoWrongAnswer()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)

	f.recoverAndStart()
	f.requireCommand("drain", servers[0].Name, "--wait", clustertest.ReadyTimeout.String())
	f.keys = f.keys[:objectBatchSize]
	f.requireObjects()
}

func TestMetadataServerStartsWithoutTheWitnessesThatWereRepaired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 5, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "2s" }})
	f.killAndWaitForRepair(f.GetProcesses(config.RoleStorage)[:3]...)
	f.Restart(f.FindProcess("metadata-1"))
	f.requireObjects()
}

// Both drains create the same replica sets, and the witnesses have observed those of the first.
func TestBackendDrainIsRepeatedAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 4})
	servers := f.GetProcesses(config.RoleBackend)
	f.requireCommand("drain", servers[3].Name, "--wait", clustertest.ReadyTimeout.String())
	restore := f.backUpDisks()
	f.StartAll()
	f.drainFirstBackendServer()
	f.createObjects()
	f.waitForWitnesses()
	f.KillAll()
	restore(config.RoleBackend)
	f.recoverAndStart()
	acceptedAt := f.readMap().LossAcceptedAt
	require.NotZero(t, acceptedAt)

	f.drainFirstBackendServer()
	f.keys = f.keys[:objectBatchSize]
	f.createObjects()
	f.requireObjects()

	// The flag stays in the command, and has no further effect.
	f.KillAll()
	f.StartAll()
	require.Equal(t, acceptedAt, f.readMap().LossAcceptedAt)
	f.requireObjects()
}

// rollBackAfterARepairedServerReturns returns a stopped cluster on backend snapshots that omit storage-2 from the witnesses.
// storage-2 and storage-3 have recorded the later writes, during which storage-1 was down.
func rollBackAfterARepairedServerReturns(t *testing.T) *fixture {
	f := startFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "1s" }})
	servers := f.GetProcesses(config.RoleStorage)
	f.killAndWaitForRepair(servers[1])
	servers[0].Kill()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.startAllExcept(servers[0])
	f.WaitForMap(func(current *clustermap.Map) bool { return !current.FindStorageServer(servers[1].Name).Failed })
	f.createObjects()
	f.KillAll()
	mountSnapshots()
	return f
}

func TestMetadataServerAsksAWitnessThatReturnedAfterItsRepair(t *testing.T) {
	t.Parallel()
	f := rollBackAfterARepairedServerReturns(t)
	servers := f.GetProcesses(config.RoleStorage)
	require.NoError(t, servers[1].Start())
	f.ObserveProcesses(startDelay, f.Processes...)
	f.startAllExcept(servers[2])
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
}

// The disks that start are those of a cluster that has repaired one server, and then lost one host. That cluster must serve.
func TestRepairedWitnessOfAWriteReportsItsLossWhenItReturns(t *testing.T) {
	t.Parallel()
	f := rollBackAfterARepairedServerReturns(t)
	f.startAllExcept(f.GetProcesses(config.RoleStorage)[1:]...)
	f.waitUntilReady(f.GetProcesses(config.RoleMetadata)[0])
	f.requireLostWritesReport(f.GetProcesses(config.RoleStorage)[1])
}

// After repair_delay is raised, three dead servers without volumes are witnesses again. They return, and the other two witnesses are then down.
func TestSnapshotsAreRefusedAfterMostWitnessesMissedTheWrites(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 2, StorageServers: 7, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "2s" }})
	servers := f.GetProcesses(config.RoleStorage)
	f.killAndWaitForRepair(servers[:3]...)
	f.Config.Cluster.RepairDelay = "1h"
	require.NoError(t, f.Config.Save(f.ConfigPath))
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		f.Restart(process)
	}
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(servers[3:5]...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.requireNoWrongAnswer()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
}

// The map's slots have not moved, so no read shows that the layout of the configuration is stale.
func TestLossIsAcceptedAfterABackendDrain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, BackendServers: 5})
	f.requireCommand("drain", "backend-2", "--wait", clustertest.ReadyTimeout.String())
	restore := f.backUpDisks()
	f.StartAll()
	f.createObjects()
	f.KillAll()
	restore(config.RoleBackend)
	f.startAllExcept(f.GetProcesses(config.RoleMetadata)...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.recoverAndStart()
	f.keys = f.keys[:objectBatchSize]
	f.requireObjects()
}

func TestListCommandsUseNoRolledBackMap(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.requireCommand("key", "create", "--id", "later-key", "--admin")
	f.waitForWitnesses()
	f.KillAll()
	mountSnapshots()
	f.startAllExcept()
	for _, command := range []string{"key list", "rule list", "locate later-bucket key"} {
		f.WaitForState(command+" reports the rollback", func() (bool, any) {
			output, err := f.RunCommand(strings.Fields(command)...)
			require.Error(t, err, output)
			return strings.Contains(output+err.Error(), rollbackMessage), err
		})
	}
}
