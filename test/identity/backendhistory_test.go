package identity

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

const rollbackMessage = "the backend disks were rolled back"

// takeSnapshots copies the disks of running processes. mountSnapshots kills them and gives them the copies, and mountCurrent undoes that.
func (f *fixture) takeSnapshots(processes ...*localcluster.Process) (mountSnapshots func() (mountCurrent func())) {
	f.t.Helper()
	var copyPaths []string
	for _, process := range processes {
		process.Pause()
		copyPaths = append(copyPaths, f.copyDirectory(process.DataDirectory))
		process.Resume()
	}
	return func() func() {
		mountCurrent := f.unmountDisks(processes...)
		for index, process := range processes {
			require.NoError(f.t, os.Rename(copyPaths[index], process.DataDirectory))
		}
		return mountCurrent
	}
}

// waitForWitnesses returns once every running storage server has saved observations that were sent after the call.
func (f *fixture) waitForWitnesses() {
	f.t.Helper()
	const requiredChangeCount = 3
	contents := map[string][][]byte{}
	f.WaitForState("the storage servers have saved new observations", func() (isDone bool, state any) {
		isDone = true
		for _, process := range f.GetProcesses(config.RoleStorage) {
			current, _ := os.ReadFile(filepath.Join(process.DataDirectory, "backend-observations"))
			contents[process.Name] = slices.CompactFunc(append(contents[process.Name], current), bytes.Equal)
			isDone = isDone && (!process.IsRunning() || len(contents[process.Name]) > requiredChangeCount)
		}
		return isDone, nil
	})
}

func (f *fixture) waitForExclusion(name string) {
	f.t.Helper()
	f.WaitForState("both peers cover the exclusion of "+name, func() (bool, any) {
		return !slices.ContainsFunc(f.GetAdminClient().ReadStatus().Nodes, func(node admin.NodeStatus) bool {
			return node.Role == config.RoleBackend && node.Name != name && (node.Backend == nil || !slices.Contains(node.Backend.ExcludedPeers, name))
		}), nil
	})
}

func TestRunningNodesWaitOnRolledBackBackendAndContinueOnTheCurrentDisks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	mountCurrent := mountSnapshots()
	f.ResetAdminClient()
	// These two start on the old disks, beside the nodes that have used the current ones.
	f.GetProcesses(config.RoleGateway)[0].Kill()
	f.GetProcesses(config.RoleMetadata)[0].Kill()
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()

	mountCurrent()
	f.ResetAdminClient()
	f.startStopped()
	f.WaitForHealth()
	f.createObjects()
	f.KillAll()
	f.StartAll()
	f.requireTwoCopies()
}

func TestGatewayThatStartsOnARolledBackBackendUsesNoOldMap(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	client := f.NewClient("later")
	f.waitForWitnesses()
	f.KillAll()
	mountCurrent := mountSnapshots()
	f.ResetAdminClient()
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireFirstAnswerUnavailable(client)
	mountCurrent()
	f.ResetAdminClient()
	f.StartAll()
	f.requireTwoCopies()
}

func TestOwnersRefuseMergedDisksThatLackTheirWrites(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	earlierKeys, servers := f.keys, f.GetProcesses(config.RoleBackend)
	f.Restart(servers[0]) // Its catch-up copies any write that had skipped it.
	servers[0].Kill()
	f.createObjects()
	f.unmountDisks(servers[1:]...)
	f.startStopped()
	f.mergeDisks()
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure recover'")
	f.requireNoWrongAnswer()
	require.Contains(t, f.recoverAndStart(), "has recorded writes to backend-1, backend-2, backend-3 that the remaining disks may lack")
	f.keys = earlierKeys
	f.requireTwoCopies()
}

// backend-2 returns on a snapshot that agrees with backend-3 that backend-1 is excluded. Only backend-1 still has the last writes.
func TestWitnessExposesSnapshotAfterExclusion(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	servers := f.GetProcesses(config.RoleBackend)
	servers[0].Kill()
	f.waitForExclusion(servers[0].Name)
	mountSnapshot := f.takeSnapshots(servers[1])
	servers[2].Kill()
	require.NoError(t, servers[0].Start())
	f.WaitForState("tenure exclude succeeds", func() (bool, any) {
		output, err := f.RunCommand("exclude", servers[2].Name, "--wait", "0")
		return err == nil, output
	})
	f.createObjects()
	f.KillAll()
	mountSnapshot()
	f.ResetAdminClient()
	for _, process := range f.Processes {
		if process != servers[0] {
			require.NoError(t, process.Start())
		}
	}
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
	f.StartAll()
	f.requireTwoCopies()
}

// loseLastWrites ends every process after a write, and starts them with snapshots of the backend disks from just before it.
func (f *fixture) loseLastWrites(beforePowerLoss func()) (mountCurrent func()) {
	f.t.Helper()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	beforePowerLoss()
	f.KillAll()
	mountCurrent = mountSnapshots()
	f.ResetAdminClient()
	f.startStopped()
	return mountCurrent
}

func TestWitnessExposesSnapshotsOfTheCurrentBoots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	mountCurrent := f.loseLastWrites(f.waitForWitnesses)
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
	mountCurrent()
	f.ResetAdminClient()
	f.StartAll()
	f.requireTwoCopies()
}

// requireRefusalOrEveryObject follows a start on snapshots. They are refused if a round has followed them, and completed from the log copies otherwise (R35).
func (f *fixture) requireRefusalOrEveryObject() {
	f.t.Helper()
	var isRefused bool
	f.WaitForState("the cluster serves, or reports the rollback", func() (bool, any) {
		f.requireNoWrongAnswer()
		status := f.GetAdminClient().ReadStatus()
		isRefused = slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
			return problem.Kind == admin.KindNodeNotReady && strings.Contains(problem.Message, rollbackMessage)
		})
		return isRefused || status.Controller != "" && !status.IsClientAffected(), status.Problems
	})
	if f.requireNoWrongAnswer(); !isRefused {
		f.t.Log("the cluster serves on the snapshots")
		f.requireObjects()
	}
}

func TestSnapshotsFromTheLastSecondBeforeAPowerLossLoseNoWrite(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]localcluster.Options{"three owners": {}, "five witnesses": {MetadataServers: 1, StorageServers: 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, options)
			f.loseLastWrites(func() {})
			f.requireRefusalOrEveryObject()
		})
	}
}

// The first storage server to start was down during the writes, so it has no copy.
func TestSnapshotsLoseNoWriteWhoseWitnessesStartLate(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	servers := f.GetProcesses(config.RoleStorage)
	servers[0].Kill()
	f.createObjects()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(servers[1:]...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.requireNoWrongAnswer()
	f.startStopped()
	f.requireRefusalOrEveryObject()
}

// The map, the logs and the indexes are then from two instants.
func TestRecoveryOpensEveryShardAfterARollbackOfOneReplicaSet(t *testing.T) {
	t.Parallel()
	for _, firstIndex := range []int{0, 3} {
		t.Run(fmt.Sprint("first_server=", firstIndex), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{MetadataServers: 2, BackendServers: 6})
			for _, process := range f.GetProcesses(config.RoleMetadata) { // A release flushes its shard.
				f.requireCommand("drain", process.Name, "--wait", clustertest.ReadyTimeout.String())
				f.requireCommand("drain", process.Name, "--cancel")
			}
			earlierKeys, mountSnapshots := f.keys, f.takeSnapshots(f.GetProcesses(config.RoleBackend)[firstIndex:firstIndex+3]...)
			for _, process := range f.GetProcesses(config.RoleMetadata) {
				f.Restart(process)
			}
			f.WaitForBalance()
			f.createObjects()
			f.waitForWitnesses()
			f.KillAll()
			mountSnapshots()
			f.ResetAdminClient()
			f.recoverStopped()
			f.startStoppedUntilHealthy()
			f.keys = earlierKeys
			f.requireTwoCopies()
		})
	}
}

// The last disk of three may have gaps that no node can notice before it opens a shard.
func TestRecoveryFromTheLastDiskIsCommittedOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	servers := f.GetProcesses(config.RoleBackend)
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		process.Kill()
	}
	f.Restart(servers[0]) // Its catch-up copies any write that had skipped it.
	f.KillAll()
	f.unmountDisks(servers[1:]...)
	f.recoverAndStart("--absent", "backend-2,backend-3")
	acceptedAt := f.readMap().LossAcceptedAt
	require.NotZero(t, acceptedAt)
	f.KillAll()
	f.StartAll()
	require.Equal(t, acceptedAt, f.readMap().LossAcceptedAt)
	f.requireTwoCopies()
}

func TestOwnersRefuseMergedDisksWithoutWitnesses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	servers := f.GetProcesses(config.RoleBackend)
	f.Restart(servers[0])
	servers[0].Kill()
	f.createObjects()
	for _, witness := range f.GetProcesses(config.RoleStorage) {
		witness.Kill()
	}
	f.unmountDisks(servers[1:]...)
	for _, server := range servers {
		require.NoError(t, server.Start())
	}
	f.mergeDisks()
	for _, witness := range f.GetProcesses(config.RoleStorage) {
		require.NoError(t, witness.Wipe())
	}
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
}
