package identity

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func TestCopiedStorageDirectoryNeverRunsBesideTheOriginal(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	original := f.FindProcess("storage-1")
	original.Pause()
	copyPath := f.copyDirectory(original.DataDirectory)
	original.Resume()
	f.createObjects()
	clone := f.startVariant(original.Name, moveNode(t, copyPath))
	f.waitForExit(clone, "belongs to the process that runs at "+original.Address)

	// The copy lacks the later objects, and takes the name while the original is paused.
	original.Pause()
	require.NoError(t, clone.Start())
	f.waitForStorageAddress(clone)
	original.Resume()
	f.waitForExit(original, "this process is superseded")
	f.createObjects()
	require.True(t, clone.IsRunning(), clone.ReadLogTail(3))
	f.requireTwoCopies()
}

func TestSwappedDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	for _, names := range [][2]string{{"storage-1", "storage-2"}, {"backend-1", "backend-2"}, {"storage-3", "backend-3"}} {
		first, second := f.FindProcess(names[0]), f.FindProcess(names[1])
		swapDirectories := func() {
			first.Kill()
			second.Kill()
			temporary := first.DataDirectory + ".swap"
			for _, paths := range [][2]string{{first.DataDirectory, temporary}, {second.DataDirectory, first.DataDirectory}, {temporary, second.DataDirectory}} {
				require.NoError(t, os.Rename(paths[0], paths[1]))
			}
			f.startStopped()
		}
		swapDirectories()
		f.waitForExit(first, `node "`+second.Name+`" of cluster`)
		f.waitForExit(second, `node "`+first.Name+`" of cluster`)
		f.waitForProblem(admin.KindNodeUnreachable, first.Name)
		swapDirectories()
		f.StartAll()
	}
	f.requireTwoCopies()
}

func TestMissingStorageDirectoriesNeverReplaceTheLastCopy(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	mount := f.unmountDisks(f.GetProcesses(config.RoleStorage)...)
	f.startStopped()
	f.waitForProblem(admin.KindNameRefused, "mount the current disk of either server")
	f.waitForProblem(admin.KindVolumesUnavailable, "no complete, reachable copy")
	f.requireNoWrongAnswer()
	mount()
	f.StartAll()
	f.requireTwoCopies()
}

// requireRecoveryFromMissingBackends starts the stopped nodes without the disks of the first missingCount backend servers.
func (f *fixture) requireRecoveryFromMissingBackends(missingCount int, expected string) {
	f.t.Helper()
	mount := f.unmountDisks(f.GetProcesses(config.RoleBackend)[:missingCount]...)
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, expected)
	for _, process := range f.GetProcesses(config.RoleStorage) {
		process.Kill()
	}
	f.startStopped()
	f.requireNoWrongAnswer()
	mount()
	f.StartAll()
	f.requireTwoCopies()
}

func TestNoMapFormsOnMissingBackendDirectories(t *testing.T) {
	t.Parallel()
	for _, backend := range []string{config.BackendOrdered, config.BackendWideColumn} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			f := startCollectingFixture(t, localcluster.Options{Backend: backend})
			f.requireRecoveryFromMissingBackends(3, "the data_dir of every backend server is empty")
			f.KillAll()
			f.requireRecoveryFromMissingBackends(3, "the data_dir of every backend server is empty")
			f.requireRecoveryFromMissingBackends(2, "only 1 of the 2 backend servers")
		})
	}
}

// Only backend-1 and backend-2 hold the latest writes of their replica sets, and the other servers have their disks.
func TestReplicaSetWaitsForItsOwnDisks(t *testing.T) {
	t.Parallel()
	for backend, serverCount := range map[string]int{config.BackendOrdered: 6, config.BackendWideColumn: 4} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			f := startCollectingFixture(t, localcluster.Options{Backend: backend, BackendServers: serverCount})
			f.FindProcess("backend-3").Kill()
			f.createObjects()
			f.KillAll()
			f.requireRecoveryFromMissingBackends(2, "backend-1 and backend-2 share keys, and each has an empty data_dir")
		})
	}
}

func TestNoMapFormsOverStorageOfFormat1(t *testing.T) {
	t.Parallel()
	directory := clustertest.UnpackCluster(t, "../operations/testdata/format-1-ordered.tar.gz")
	f := createFixture(t, localcluster.Options{Directory: directory})
	mount := f.unmountDisks(f.GetProcesses(config.RoleBackend)...)
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, "the data_dir of every backend server is empty")
	mount()
	f.StartAll()
	f.client = f.NewClient("bucket")
	f.createObjects()

	// The migrated directories keep the protection, and a new disk can still replace one of them.
	f.KillAll()
	f.requireRecoveryFromMissingBackends(3, "the data_dir of every backend server is empty")
	for _, name := range []string{"storage-1", "storage-2", "backend-1"} {
		require.NoError(t, f.FindProcess(name).Wipe())
		f.StartAll()
		f.requireTwoCopies()
	}
	var response s3client.Response
	require.NoError(t, f.client.Do(t.Context(), &s3client.Request{Method: http.MethodGet, Key: "object-1"}, &response))
	require.Equal(t, http.StatusOK, response.Status)
}

func TestDisksOfAnEarlierCreationAreRefusedAndKept(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.KillAll()
	earlierDisks := map[string]string{}
	for _, name := range []string{"storage-1", "backend-1"} {
		earlierDisks[name] = f.copyDirectory(f.FindProcess(name).DataDirectory)
	}
	mount, earlierKeys := f.unmountDisks(f.Processes...), f.keys
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, "if the cluster is new, run 'tenure create'")
	f.requireNoWrongAnswer()
	output, err := f.RunCommand("create")
	require.NoError(t, err, output)
	f.StartAll()
	f.client, f.keys = f.NewClient("bucket"), nil
	f.createObjects()
	for name, path := range earlierDisks {
		f.FindProcess(name).Kill()
		f.waitForExit(f.startVariant(name, func(_ *config.Config, node *config.Node) { node.DataDirectory = path }), "belongs to another creation of the cluster")
		f.StartAll()
	}
	f.requireTwoCopies()

	mount()
	for name, path := range earlierDisks { // The refused disks must still hold their data.
		require.NoError(t, f.FindProcess(name).Wipe())
		require.NoError(t, os.Rename(path, f.FindProcess(name).DataDirectory))
	}
	require.NoError(t, f.FindProcess("storage-2").Wipe())
	f.StartAll()
	f.keys = earlierKeys
	f.requireTwoCopies()
}

func TestRecoveryRefillsTheBackendFromItsLastDisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.KillAll()
	f.StartAll() // A start merges the replicas, so the remaining disk has every write.
	f.KillAll()
	for _, process := range f.GetProcesses(config.RoleBackend)[:2] {
		require.NoError(t, process.Wipe())
	}
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure merge-disks'")
	_, err := f.RunCommand("merge-disks")
	require.ErrorContains(t, err, "pass --yes")
	f.recoverAndStart("--absent", "backend-1,backend-2")
	f.requireTwoCopies()
}
