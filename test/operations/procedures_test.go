package operations

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// The tests in this file follow the procedures in docs/operations.md.

func waitForHealth(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	runCommand(t, cluster, "status", "--wait", waitTimeout.String())
}

func requireTwoCopies(t *testing.T, cluster *clustertest.Cluster, objectCount int) {
	t.Helper()
	require.Contains(t, runCommand(t, cluster, "fsck"), "Checked "+strconv.Itoa(objectCount)+" objects")
}

func TestRollingRestartUnderLoadGivesNoError(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(settings *config.Config) { require.NoError(t, settings.EnableTLS()) }})
	client := cluster.NewClient("bucket")
	var allowRetries atomic.Bool
	stopLoad := startLoad(t, client, &allowRetries)
	for _, process := range slices.Backward(cluster.Processes) {
		// A client must reconnect when its gateway stops. Every other restart is invisible to it.
		allowRetries.Store(process.Role == config.RoleGateway)
		runCommand(t, cluster, "status", "--safe-to-stop", process.Name, "--wait", waitTimeout.String())
		require.NoError(t, process.Terminate(waitTimeout))
		require.NotContains(t, process.ReadLogTail(10), "handover is incomplete")
		require.NoError(t, process.Start())
		waitForHealth(t, cluster)
	}
	keys := stopLoad()
	require.NotEmpty(t, keys)
	requireObjects(t, client, keys...)
	requireTwoCopies(t, cluster, len(keys))
	for _, handoff := range readJSON[admin.Status](t, cluster, "status").Handoffs {
		require.NotEqual(t, "takeover", handoff.Kind, "SIGTERM must release every shard")
	}
}

func TestDrainAndCancel(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{MetadataServers: 2})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, 50)
	requireCommandError(t, cluster, `no node named "storage-9"`, "drain", "storage-9")
	requireCommandError(t, cluster, "add a server first", "drain", "backend-1")
	requireCommandError(t, cluster, "--lost applies only to a storage server that does not answer", "drain", "storage-1", "--lost")

	for _, name := range []string{"metadata-1", "storage-1"} {
		require.Contains(t, runCommand(t, cluster, "drain", name, "--wait", waitTimeout.String()), name+" is drained")
		require.NoError(t, cluster.FindProcess(name).Wipe())
	}
	requireCommandError(t, cluster, "add a server first", "drain", "storage-2")
	requireCommandError(t, cluster, "add a server first", "drain", "metadata-2")
	requireCommandError(t, cluster, "not safe to stop: no other metadata server", "status", "--safe-to-stop", "metadata-2")
	waitForHealth(t, cluster)
	requireTwoCopies(t, cluster, len(keys))
	location := readJSON[admin.Location](t, cluster, "locate", "bucket", keys[0])
	require.Equal(t, "metadata-2", location.Owner)
	require.ElementsMatch(t, []admin.Copy{{Server: "storage-2", State: admin.CopyGood}, {Server: "storage-3", State: admin.CopyGood}}, location.Version.Pieces[0].Copies)
	require.Contains(t, runCommand(t, cluster, "locate", "bucket", "absent"), "the key does not exist")

	for _, name := range []string{"metadata-1", "storage-1"} {
		runCommand(t, cluster, "drain", name, "--cancel")
		cluster.Restart(cluster.FindProcess(name))
	}
	cluster.WaitForBalance()
	waitForHealth(t, cluster)
	requireObjects(t, client, keys...)
}

func TestReplaceDeadServers(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Backend: config.BackendWideColumn})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, 50)

	require.NoError(t, cluster.FindProcess("backend-1").Wipe())
	requireCommandError(t, cluster, "its peer backend-1 is unreachable", "status", "--safe-to-stop", "backend-2")
	require.NoError(t, cluster.FindProcess("backend-1").Start())
	waitForHealth(t, cluster)
	runCommand(t, cluster, "status", "--safe-to-stop", "backend-2")
	cluster.FindProcess("backend-2").Kill()
	requireObjects(t, client, keys...)
	cluster.Restart(cluster.FindProcess("backend-2"))

	holder := readJSON[admin.Location](t, cluster, "locate", "bucket", keys[0]).Version.Pieces[0].Copies
	require.NoError(t, cluster.FindProcess(holder[0].Server).Wipe())
	report := readJSON[admin.CheckReport](t, cluster, "fsck")
	require.Positive(t, report.DegradedCount)
	require.Zero(t, report.LostCount)
	clustertest.WaitUntil(t, "the other copy must not be stopped", func() bool {
		status := readJSON[admin.Status](t, cluster, "status")
		return status.Volumes.DegradedCount > 0 && !status.FindNode(holder[1].Server).SafeToStop
	})
	runCommand(t, cluster, "drain", holder[0].Server, "--wait", waitTimeout.String())
	waitForHealth(t, cluster)
	requireTwoCopies(t, cluster, len(keys))
	requireObjects(t, client, keys...)
}

func TestReplaceStorageDisks(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, 20)
	copies := readJSON[admin.Location](t, cluster, "locate", "bucket", keys[0]).Version.Pieces[0].Copies
	first, second := cluster.FindProcess(copies[0].Server), cluster.FindProcess(copies[1].Server)

	require.NoError(t, first.Wipe())
	require.NoError(t, first.Start())
	waitForHealth(t, cluster)
	requireTwoCopies(t, cluster, len(keys))

	// After a crash, second cannot prove that its open volumes are complete without first (R18).
	cluster.WaitForMap(func(current *clustermap.Map) bool {
		return current.Volumes.HasVolume(func(volume clustermap.Volume) bool {
			return volume.State == clustermap.VolumeOpen && volume.HasServer(first.Name) && volume.HasServer(second.Name)
		})
	})
	require.NoError(t, first.Wipe())
	second.Kill()
	require.NoError(t, second.Start())
	clustertest.WaitUntil(t, "the drain waits for a complete copy", func() bool {
		_, err := cluster.RunCommand("drain", first.Name, "--wait", "500ms")
		require.Error(t, err)
		return strings.Contains(err.Error(), "pass --lost if the disk of "+first.Name)
	})
	require.Contains(t, runCommand(t, cluster, "drain", first.Name, "--lost", "--wait", waitTimeout.String()), first.Name+" is drained")
	waitForHealth(t, cluster)
	requireTwoCopies(t, cluster, len(keys))
	requireObjects(t, client, keys...)
}

func TestReplaceBackendServerAtNewAddress(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, 20)
	replaced := cluster.FindProcess("backend-1")
	require.NoError(t, replaced.Wipe())
	editFile(t, cluster.ConfigPath, strings.NewReplacer(
		"'"+replaced.Address+"'", "'"+clustertest.ReserveSubnet(t)+".1:26000'", "host = 'backend-1'", "host = 'replacement'").Replace)
	require.NoError(t, replaced.Start())
	for _, process := range slices.Backward(cluster.Processes) {
		if process != replaced {
			require.NoError(t, process.Terminate(waitTimeout))
			cluster.Restart(process)
		}
	}
	waitForHealth(t, cluster)
	cluster.FindProcess("backend-2").Kill()
	requireObjects(t, client, keys...)
}

// corruptObject inverts one byte of key's body in the extents under directory.
func corruptObject(t *testing.T, directory, key string) {
	found := false
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if offset := strings.Index(string(content), key+key); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.NoError(t, err)
			found = true
			return file.Sync()
		}
		return err
	}))
	require.True(t, found)
}

func TestFsckReportsDamagedAndLostPieces(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, StorageServers: 2})
	client := cluster.NewClient("bucket")
	for _, key := range []string{"intact", "repairable", "unrecoverable"} {
		require.Equal(t, http.StatusOK, createObject(t, client, key))
	}
	first, second := cluster.FindProcess("storage-1").DataDirectory, cluster.FindProcess("storage-2").DataDirectory
	corruptObject(t, first, "repairable")
	// fsck reads a failed copy twice, so the repair may finish before it reports the damage.
	require.Zero(t, readJSON[admin.CheckReport](t, cluster, "fsck").LostCount)
	clustertest.WaitUntil(t, "the read by fsck has caused a repair", func() bool {
		_, metrics := fetchURL(t, "http://"+cluster.FindProcess("storage-1").MonitoringAddress+"/metrics")
		return strings.Contains(metrics, "\ntenure_storage_repaired_records_total 1\n")
	})
	requireTwoCopies(t, cluster, 3)

	corruptObject(t, first, "unrecoverable")
	corruptObject(t, second, "unrecoverable")
	output, err := cluster.RunCommand("fsck")
	require.ErrorContains(t, err, "1 have no good copy")
	require.Regexp(t, `bucket +"unrecoverable" .*\(damaged\).*\(damaged\)`, output)
}

func TestNodeRefusesWrongDataDirectory(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, StorageServers: 2})
	first, second := cluster.FindProcess("storage-1"), cluster.FindProcess("storage-2")
	requireCommandError(t, cluster, "in use by process "+strconv.Itoa(first.GetPID()), first.Command[1:]...)
	requireCommandError(t, cluster, "one of: storage-1, storage-2", "storage", "--name", "storage-3")
	cluster.KillAll()
	_, err := cluster.RunCommand("status")
	require.ErrorContains(t, err, "no controller answers")

	require.NoError(t, os.RemoveAll(second.DataDirectory))
	require.NoError(t, os.Rename(first.DataDirectory, second.DataDirectory))
	requireCommandError(t, cluster, `it belongs to storage node "storage-1"`, second.Command[1:]...)

	cluster.Config.Cluster.Backend = config.BackendWideColumn
	require.NoError(t, cluster.Config.Save(cluster.ConfigPath))
	requireCommandError(t, cluster, "restore cluster.backend", cluster.FindProcess("backend-1").Command[1:]...)
}
