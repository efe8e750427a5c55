package identity

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// backUpDisks kills every process, and copies the directories. restore kills the processes of roles, and gives them those copies.
func (f *fixture) backUpDisks() (restore func(roles ...config.Role)) {
	f.t.Helper()
	f.KillAll()
	copyPaths := map[string]string{}
	for _, process := range append(f.GetProcesses(config.RoleBackend), f.GetProcesses(config.RoleStorage)...) {
		copyPaths[process.Name] = f.copyDirectory(process.DataDirectory)
	}
	return func(roles ...config.Role) {
		f.ResetAdminClient()
		for _, role := range roles {
			for _, process := range f.GetProcesses(role) {
				require.NoError(f.t, process.Wipe())
				require.NoError(f.t, os.Rename(copyPaths[process.Name], process.DataDirectory))
			}
		}
	}
}

func (f *fixture) readMap() *clustermap.Map {
	return f.WaitForMap(func(*clustermap.Map) bool { return true })
}

func (f *fixture) listExtentFiles(servers []string, volume clustermap.VolumeID) (paths []string) {
	for _, name := range servers {
		found, err := filepath.Glob(filepath.Join(f.FindProcess(name).DataDirectory, "data", "volumes", fmt.Sprintf("%010d", volume), "*.extent"))
		require.NoError(f.t, err)
		paths = append(paths, found...)
	}
	return paths
}

func TestRecoveryReusesNoIDAndRecoversMovedVolumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 4})
	moved, err := f.GetAdminClient().Locate("bucket", f.keys[0])
	require.NoError(t, err)
	earlierKeys, movedID, servers, restore := f.keys, moved.Version.Pieces[0].Volume, f.locateCopies(f.keys[0]), f.backUpDisks()
	require.NotEmpty(t, f.listExtentFiles(servers, movedID))
	f.StartAll()
	f.NewClient("abandoned")
	f.createObjects()
	for _, name := range servers {
		f.requireCommand("drain", name, "--wait", clustertest.ReadyTimeout.String())
	}
	f.WaitForState("the drained servers have deleted their replicas", func() (bool, any) {
		extents := f.listExtentFiles(servers, movedID)
		return len(extents) == 0, extents
	})
	abandoned := f.readMap()
	f.KillAll()
	restore(config.RoleBackend)
	f.recoverAndStart()

	f.keys = earlierKeys
	f.requireTwoCopies()
	f.NewClient("later")
	f.createObjects()
	current := f.WaitForMap(func(current *clustermap.Map) bool { return current.FindBucketByName("later") != nil })
	require.Greater(t, current.LossAcceptedAt, abandoned.Version)
	require.GreaterOrEqual(t, current.FindBucketByName("later").ID, abandoned.NextBucketID)
	for _, key := range f.keys[len(earlierKeys):] {
		location, err := f.GetAdminClient().Locate("bucket", key)
		require.NoError(t, err)
		require.GreaterOrEqual(t, location.Version.Pieces[0].Volume, abandoned.NextVolumeID)
	}

	// A later start accepts no further loss.
	f.KillAll()
	f.StartAll()
	require.Equal(t, current.LossAcceptedAt, f.readMap().LossAcceptedAt)
	f.requireTwoCopies()
}

func TestGatewayThatRunsAcrossARollbackAnswersNothingAndExits(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	restore := f.backUpDisks()
	f.StartAll()
	f.WaitForHealth()
	abandonedClient, gateway := f.NewClient("abandoned"), f.GetProcesses(config.RoleGateway)[0]
	for _, process := range f.Processes {
		if process != gateway {
			process.Kill()
		}
	}
	gateway.Pause()
	restore(config.RoleBackend, config.RoleStorage)
	f.startStopped()
	f.waitUntilReady(f.GetProcesses(config.RoleMetadata)[0])
	gateway.Resume()
	err := abandonedClient.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", SingleAttempt: true}, &s3client.Response{})
	require.Error(t, err)
	f.WaitForState("the gateway exits", func() (bool, any) { return !gateway.IsRunning(), gateway.ReadLogTail(5) })
	require.Equal(t, 1, gateway.GetExitStatus(), "systemd must restart it")
	f.StartAll()
	f.requireTwoCopies()
}

// startCollectedFixture returns a stopped cluster that has deleted and collected every object of its backup.
func startCollectedFixture(t *testing.T) (f *fixture, restore func(roles ...config.Role)) {
	t.Helper()
	f = startFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) {
		settings.S3.CacheSize, settings.Collection.Interval, settings.Collection.GracePeriod = "0", "200ms", "1s"
	}})
	backedUp, restore := f.readMap(), f.backUpDisks()
	f.StartAll()
	for _, key := range f.keys {
		require.Equal(t, http.StatusNoContent, f.sendRequest(s3client.Request{Method: http.MethodDelete, Key: key}).Status)
	}
	f.WaitForState("the volumes of the backup are deleted", func() (bool, any) {
		var extents []string
		for volume := range backedUp.Volumes.IterateVolumes() {
			extents = append(extents, f.listExtentFiles(volume.ListServers(), volume.ID)...)
		}
		return len(extents) == 0, extents
	})
	f.KillAll()
	return f, restore
}

func TestRecoveryReportsTheObjectsThatWereCollected(t *testing.T) {
	t.Parallel()
	f, restore := startCollectedFixture(t)
	restore(config.RoleBackend)
	f.recoverAndStart()
	f.requireReportedLoss(f.keys)
	f.requireCommand("fsck", "--delete-lost", "--yes")
	f.requireRecreation(f.keys)
}

func TestRestoreWhoseStorageServersStartFirstLosesNothing(t *testing.T) {
	t.Parallel()
	f, restore := startCollectedFixture(t)
	restore(config.RoleStorage)
	f.startStopped()
	for _, process := range f.GetProcesses(config.RoleStorage) {
		f.waitForProblem(admin.KindNameRefused, "refused "+process.Name)
	}
	f.KillAll()
	restore(config.RoleBackend)
	f.StartAll()
	f.requireTwoCopies()
}

func TestReturnedDiskRestoresLostObjectsAfterItsServerHasMoved(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 2)
	mount := f.unmountDisks(servers[0])
	f.unmountDisks(servers[1])
	replacement := f.startVariant(servers[0].Name, moveNode(t, filepath.Join(t.TempDir(), "replacement")))
	f.waitForStorageAddress(replacement)
	require.NoError(t, servers[1].Start())
	f.WaitForState("the status names both servers", func() (bool, any) {
		unread := f.GetAdminClient().ReadStatus().ListUnreadServers()
		return len(unread) == 2, unread
	})
	f.requireCommand("drain", servers[0].Name, servers[1].Name, "--lost", "--wait", "0")
	f.WaitForState("fsck lists the lost keys", func() (bool, any) {
		report, err := f.GetAdminClient().CheckPointers(4, func(admin.CheckReport) {})
		return err == nil && len(report.ListLost()) == len(keys), err
	})
	for _, server := range servers {
		f.requireCommand("drain", server.Name, "--cancel")
	}
	replacement.Kill()
	mount()
	require.NoError(t, servers[0].Start())
	f.waitForStorageAddress(servers[0])
	f.requireTwoCopies()
}

func TestStorageDiskThatMissedARestoreStopsNoMetadataServer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	earlierKeys, restore := f.keys, f.backUpDisks()
	for range 3 { // The abandoned history has later backend boots, terms and versions.
		f.StartAll()
		f.createObjects()
		f.KillAll()
	}
	missed := f.FindProcess("storage-3")
	abandonedPath := f.copyDirectory(missed.DataDirectory)
	restore(config.RoleBackend, config.RoleStorage)
	f.keys = earlierKeys
	f.StartAll()
	require.NoError(t, missed.Wipe())
	require.NoError(t, os.Rename(abandonedPath, missed.DataDirectory))
	require.NoError(t, missed.Start())
	f.waitForProblem(admin.KindNameRefused, "another history")
	f.Restart(f.FindProcess("metadata-1"))
	f.createObjects()
	f.requireObjects()
}
