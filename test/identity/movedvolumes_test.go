package identity

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// startDrainedFixture returns a stopped cluster whose backend disks precede the drain of the only two storage servers that their map uses.
// The other two storage servers hold both copies of every object, including one of bodyBytes.
func startDrainedFixture(t *testing.T, bodyBytes int) (f *fixture, drainedNames []string) {
	t.Helper()
	f, drainedNames = startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 4}), []string{"storage-1", "storage-2"}
	holderNames := []string{"storage-3", "storage-4"}
	for _, name := range holderNames {
		f.requireCommand("drain", name, "--wait", clustertest.ReadyTimeout.String())
	}
	require.Equal(t, http.StatusOK, f.sendRequest(s3client.Request{Method: http.MethodPut, Key: "sized", Body: make([]byte, bodyBytes)}).Status)
	earlier, restore := f.readMap(), f.backUpDisks()
	f.StartAll()
	for _, name := range holderNames {
		f.requireCommand("drain", name, "--cancel")
	}
	f.WaitForHealth()
	for _, name := range drainedNames {
		f.requireCommand("drain", name, "--wait", clustertest.ReadyTimeout.String())
	}
	f.WaitForState("the drained servers have deleted their replicas", func() (bool, any) {
		var extents []string
		for volume := range earlier.Volumes.IterateVolumes() {
			extents = append(extents, f.listExtentFiles(drainedNames, volume.ID)...)
		}
		return len(extents) == 0, extents
	})
	f.KillAll()
	restore(config.RoleBackend)
	return f, drainedNames
}

func TestFsckAfterARecoveryCountsNoMovedPieceAsLost(t *testing.T) {
	t.Parallel()
	// At the lowest repair_rate, the handover of this body takes over a minute.
	f, _ := startDrainedFixture(t, 64<<20)
	f.Config.Cluster.RepairRate = "1MiB"
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.recoverStopped()
	f.startStopped()
	f.waitUntilReady(f.GetProcesses(config.RoleGateway)[0])
	var report admin.CheckReport
	f.WaitForState("fsck completes, and the listed servers answer", func() (bool, any) {
		var err error
		report, err = f.GetAdminClient().CheckPointers(16, func(admin.CheckReport) {})
		return err == nil && (report.LostCount > 0 || report.UnreachableCount == 0), err
	})
	require.Zero(t, report.LostCount)
}

func TestRecoveryWaitsForNoRemovedStorageServer(t *testing.T) {
	t.Parallel()
	f, removedNames := startDrainedFixture(t, 1)
	f.Config.Nodes = slices.DeleteFunc(f.Config.Nodes, func(node config.Node) bool { return slices.Contains(removedNames, node.Name) })
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.recoverStopped()
	f.startAllExcept(f.GetProcesses(config.RoleStorage)[:2]...)
	f.waitUntilReady(f.GetProcesses(config.RoleGateway)[0])
	f.WaitForState("the moved object is served", func() (bool, any) {
		status := f.sendRequest(s3client.Request{Method: http.MethodGet, Key: "sized"}).Status
		return status == http.StatusOK, status
	})
}

func TestRecoveryWaitsForNoAbsentWitness(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 3})
	f.recoverStopped("--absent", "storage-2,storage-3")
	f.startAllExcept(f.GetProcesses(config.RoleStorage)[1:]...)
	f.WaitForState("a controller is elected", func() (bool, any) {
		status := f.GetAdminClient().ReadProgress()
		return status.Controller != "", status.Problems
	})
}

// A metadata server that cannot list the volumes of a remaining server would take that disk for empty.
func TestRecoveryWaitsWhileTheConfigurationLacksAPlannedServer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 3})
	f.recoverStopped()
	f.Config.Nodes = slices.DeleteFunc(f.Config.Nodes, func(node config.Node) bool { return node.Name == "storage-3" })
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.startAllExcept(f.GetProcesses(config.RoleStorage)[2])
	f.WaitForState("the metadata server names the missing table", func() (bool, any) {
		status := f.GetAdminClient().ReadProgress()
		require.Empty(t, status.Controller)
		detail := status.FindNode("metadata-1").Detail
		return strings.Contains(detail, "the configuration lacks storage-3"), detail
	})
}

// The directories may be snapshots, beside which an absent disk has used the maps and volume IDs of the first recovery.
func TestRepeatedRecoverySkipsTheIDsOfOneThatHasNotStarted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	f.recoverStopped()
	f.recoverAndStart()
	recovered := f.GetAdminClient().Watcher.WaitForVersion(1, clustertest.ReadyTimeout)
	require.Greater(t, recovered.LossAcceptedBelow, clustermap.Position{}.AddLossMargin().AddLossMargin().NextVolumeID)
}
