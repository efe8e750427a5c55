package identity

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// requireRefusedCommand requires that a command fails with expected in its output.
func (f *fixture) requireRefusedCommand(expected string, arguments ...string) {
	f.t.Helper()
	output, err := f.RunCommand(arguments...)
	require.Error(f.t, err, output)
	require.Contains(f.t, fmt.Sprint(output, err), expected)
}

// waiveWitnesses waits until the status advises a waiver of names, and until every backend server can take it.
func (f *fixture) waiveWitnesses(names ...string) {
	f.t.Helper()
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure witness waive "+strings.Join(names, " ")+"'")
	for _, process := range f.GetProcesses(config.RoleBackend) {
		if process.IsRunning() {
			f.waitUntilReady(process)
		}
	}
	f.requireCommand(slices.Concat([]string{"witness", "waive", "--yes"}, names)...)
}

// Three of the five witnesses have died and were repaired. They count again after repair_delay is raised, as after an upgrade.
func TestWaiverStartsAClusterWithoutItsRepairedWitnesses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{
		MetadataServers: 1, StorageServers: 5, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "2s" },
	})
	dead, metadata := f.GetProcesses(config.RoleStorage)[:3], f.GetProcesses(config.RoleMetadata)[0]
	f.killAndWaitForRepair(dead...)
	f.KillAll()
	f.Config.Cluster.RepairDelay = "1h"
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.requireRefusedCommand("no backend server answers", "witness", "waive", "--yes", "storage-1")
	f.startAllExcept(dead...)
	const advice = "run 'tenure witness waive storage-1 storage-2 storage-3'"
	f.WaitForState("the log names the waiver", func() (bool, any) { return containsLogLine(metadata, advice) })
	f.requireRefusedCommand("This assumes that no backend disk was rolled back", "witness", "waive", "storage-1", "storage-2", "storage-3")
	f.requireRefusedCommand("storage-4 answers", "witness", "waive", "--yes", "storage-1", "storage-4")
	f.requireRefusedCommand(`no storage server named "backend-1"`, "witness", "waive", "--yes", "storage-1", "backend-1")
	f.requireRefusedCommand(advice, "key", "list")
	f.waiveWitnesses("storage-1", "storage-2", "storage-3")
	f.waitUntilReady(f.GetProcesses(config.RoleGateway)[0])
	f.requireObjects()
	f.createObjects()

	// The waiver outlasts a metadata server, and ends with the backend servers.
	f.Restart(metadata)
	f.requireObjects()
	for _, process := range f.GetProcesses(config.RoleBackend) {
		process.Kill()
	}
	f.startAllExcept(dead...)
	f.waiveWitnesses("storage-1", "storage-2", "storage-3")
	f.waitUntilReady(metadata)
	f.requireObjects()
}

// Three hosts have two storage servers each. One host is lost, and one more server is dead.
func TestWaiverStartsAClusterBesideALostHostAndOneDeadStorageServer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 6, Configure: func(settings *config.Config) {
		storageCount := 0
		for index := range settings.Nodes {
			if node := &settings.Nodes[index]; node.Role == config.RoleStorage {
				node.Host = fmt.Sprint("storage-host-", storageCount/2)
				storageCount++
			}
		}
	}})
	servers := f.GetProcesses(config.RoleStorage)
	f.KillAll()
	f.startAllExcept(servers[0], servers[1], servers[4])
	f.waiveWitnesses("storage-1", "storage-5", "storage-2")
	f.waitUntilReady(f.GetProcesses(config.RoleGateway)[0])
	for _, key := range f.keys { // Both copies of some objects are on the silent servers.
		require.Equal(t, http.StatusOK, f.sendRequest(s3client.Request{Method: http.MethodHead, Key: key}).Status)
	}
	f.keys = nil
	f.client = f.NewClient("later")
	f.createObjects()
	f.requireObjects()
}

// waiveOnSnapshots is an operator who is wrong. One witness of the later writes returns before the metadata server starts.
func waiveOnSnapshots(t *testing.T, beforePowerLoss func(*fixture)) *fixture {
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	servers, metadata := f.GetProcesses(config.RoleStorage), f.GetProcesses(config.RoleMetadata)[0]
	servers[0].Kill()
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	beforePowerLoss(f)
	f.KillAll()
	mountSnapshots()
	f.startAllExcept(servers[1], servers[2], metadata)
	for _, process := range f.GetProcesses(config.RoleBackend) {
		f.waitUntilReady(process)
	}
	f.requireCommand("witness", "waive", "--yes", "storage-2", "storage-3")
	require.NoError(t, servers[1].Start())
	f.WaitForState("storage-2 answers", func() (bool, any) { return f.GetAdminClient().ReadStatus().FindNode("storage-2").IsRunning(), nil })
	f.startAllExcept(servers[2])
	return f
}

func TestWaiverOmitsNoLogCopyOfAWitnessThatReturns(t *testing.T) {
	t.Parallel()
	waiveOnSnapshots(t, func(*fixture) {}).requireRefusalOrEveryObject()
}

func TestWaiverOverridesNoWitnessThatReturns(t *testing.T) {
	t.Parallel()
	f := waiveOnSnapshots(t, (*fixture).waitForWitnesses)
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
}

// The metadata server keeps running with the former addresses, in its map and in its configuration.
func TestWitnessesThatMoveWhileTheBackendIsDownNeedNoWaiver(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	moved := f.GetProcesses(config.RoleStorage)[1:]
	for _, process := range slices.Concat(f.GetProcesses(config.RoleBackend), moved) {
		process.Kill()
	}
	f.changePorts(moved...)
	f.startAllExcept()
	for _, process := range moved {
		f.waitUntilReady(process)
	}
	f.requireObjects()
}

// A storage server has read the snapshots, whose boots the current disks lack. No metadata server runs that could tell it which disks to follow.
func TestStatusAdvisesNoRecoveryOnceTheCurrentDisksAreBack(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	silent := f.GetProcesses(config.RoleStorage)[:2]
	mountSnapshots := f.takeSnapshots(f.GetProcesses(config.RoleBackend)...)
	f.createObjects()
	f.waitForWitnesses()
	f.KillAll()
	mountCurrent := mountSnapshots()
	f.startAllExcept(silent...)
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.ObserveProcesses(startDelay, f.Processes...)
	mountCurrent()
	f.startAllExcept(silent...)
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure witness waive storage-1 storage-2'")
	f.ObserveProcesses(startDelay, f.Processes...)
	f.WaitForState("no problem names a recovery", func() (bool, any) {
		problems := f.GetAdminClient().ReadStatus().FormatProblems()
		return !strings.Contains(problems, "tenure recover"), problems
	})
	f.waiveWitnesses("storage-1", "storage-2")
	f.StartAll()
	f.requireObjects()
}
