package identity

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/knownissue"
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
	f.WaitForState("a holder reports its handovers", func() (bool, any) {
		storage := f.GetAdminClient().ReadProgress().FindNode("storage-3").Storage
		return storage != nil && storage.HandoverCount > 0, storage
	})
	var report admin.CheckReport
	f.WaitForState("fsck completes, and the listed servers answer", func() (bool, any) {
		var err error
		report, err = f.GetAdminClient().CheckPointers(16, func(admin.CheckReport) {})
		return err == nil && (report.LostCount > 0 || report.UnreachableCount == 0), err
	})
	var violation error
	if report.LostCount > 0 {
		violation = fmt.Errorf("fsck has lost_count=%d, although running servers hold two copies of every piece", report.LostCount)
	}
	knownissue.Check(t, 1436, violation)
}

func TestRecoveryWaitsForNoRemovedStorageServer(t *testing.T) {
	t.Parallel()
	f, removedNames := startDrainedFixture(t, 1)
	f.Config.Nodes = slices.DeleteFunc(f.Config.Nodes, func(node config.Node) bool { return slices.Contains(removedNames, node.Name) })
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.recoverStopped()
	for _, process := range f.Processes {
		if !slices.Contains(removedNames, process.Name) {
			require.NoError(t, process.Start())
		}
	}
	var violation error
	f.WaitForState("a controller is elected, or the metadata server waits for the removed servers", func() (bool, any) {
		status := f.GetAdminClient().ReadProgress()
		if detail := status.FindNode("metadata-1").Detail; strings.Contains(detail, "tenure witness waive "+strings.Join(removedNames, " ")+"'") {
			violation = fmt.Errorf("metadata-1 is %s", detail)
		}
		return violation != nil || status.Controller != "", status.Problems
	})
	knownissue.Check(t, 1437, violation)
}
