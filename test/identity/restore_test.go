package identity

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/tools/s3client"
)

// backup holds a copy of each storage and backend directory, under its node's name.
type backup struct {
	directory   string
	names, keys []string
}

// takeMarkedBackup leaves the cluster stopped.
func (f *fixture) takeMarkedBackup(backupID string) backup {
	f.t.Helper()
	f.KillAll()
	f.requireCommand("backup", "mark", backupID)
	taken := backup{directory: f.t.TempDir(), keys: slices.Clone(f.keys)}
	for _, process := range f.Processes {
		if process.Role.IsStateful() {
			clustertest.CopyDirectory(f.t, process.DataDirectory, filepath.Join(taken.directory, process.Name))
			taken.names = append(taken.names, process.Name)
		}
	}
	return taken
}

// unpackOnHost stops process, and gives it a host of its own: a directory with the configuration file, and its data_dir of taken, if any.
func (f *fixture) unpackOnHost(process *localcluster.Process, taken backup) {
	f.t.Helper()
	process.Kill()
	host := f.t.TempDir()
	clustertest.CopyDirectory(f.t, f.ConfigPath, host)
	process.DataDirectory, process.Command[slices.Index(process.Command, "--config")+1] = filepath.Join(host, process.Name), host
	if slices.Contains(taken.names, process.Name) {
		clustertest.CopyDirectory(f.t, filepath.Join(taken.directory, process.Name), process.DataDirectory)
	}
}

func (f *fixture) runRestoreStep(process *localcluster.Process, arguments ...string) error {
	_, err := f.RunCommand(slices.Concat([]string{"restore", "--config", filepath.Dir(process.DataDirectory)}, arguments)...)
	return err
}

// restoreOnHosts follows the manual for every node except missed, with a configuration that also lists the servers that joined after taken.
// The missed nodes keep their directories, their configuration and their processes.
func (f *fixture) restoreOnHosts(taken backup, missed ...*localcluster.Process) {
	f.t.Helper()
	restored := slices.DeleteFunc(slices.Clone(f.Processes), func(process *localcluster.Process) bool { return slices.Contains(missed, process) })
	shared, plan := f.t.TempDir(), []string{"plan"}
	for _, process := range f.Processes {
		if slices.Contains(restored, process) {
			f.unpackOnHost(process, taken)
			require.NoError(f.t, f.runRestoreStep(process, "inspect", shared))
		}
		if process.Role.IsStateful() && (slices.Contains(missed, process) || !slices.Contains(taken.names, process.Name)) {
			plan = append(plan, "--absent", process.Name)
		}
	}
	if slices.ContainsFunc(missed, (*localcluster.Process).IsRunning) {
		require.ErrorContains(f.t, f.runRestoreStep(restored[0], append(plan, shared)...), "nodes are running: "+missed[0].Name)
		plan = append(plan, "--drill") // The result is that of a process which a partition hides from the plan.
	}
	require.NoError(f.t, f.runRestoreStep(restored[0], append(plan, shared)...))
	for _, process := range restored {
		require.NoError(f.t, f.runRestoreStep(process, "apply", shared))
	}
	var err error
	f.ConfigPath, f.keys = filepath.Join(filepath.Dir(restored[0].DataDirectory), config.FileName), taken.keys
	f.Config, err = config.Load(f.ConfigPath)
	require.NoError(f.t, err)
	f.ResetAdminClient()
}

// addServers returns the cluster of f, running with more servers.
func (f *fixture) addServers(storageCount, backendCount int) *fixture {
	f.KillAll()
	grown := createFixture(f.t, localcluster.Options{Directory: f.Directory, StorageServers: storageCount, BackendServers: backendCount})
	grown.StartAll()
	grown.client, grown.keys = grown.NewClient("bucket"), f.keys
	grown.WaitForHealth()
	return grown
}

func (f *fixture) drainServers(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.requireCommand("drain", name, "--wait", clustertest.ReadyTimeout.String())
	}
}

func (f *fixture) findProcesses(names ...string) (processes []*localcluster.Process) {
	for _, name := range names {
		processes = append(processes, f.FindProcess(name))
	}
	return processes
}

func (f *fixture) startProcesses(processes ...*localcluster.Process) {
	for _, process := range processes {
		require.NoError(f.t, process.Start())
	}
}

// requireRestoredState requires every object of the backup, and that the next keys, which only the abandoned history has, can be created.
func (f *fixture) requireRestoredState() {
	f.t.Helper()
	f.waitUntilReady(f.FindProcess("gateway-1"))
	f.requireObjects()
	f.createObjects()
	f.requireObjects()
}

// requireJoinOnEmptyDirectories gives the missed processes the new configuration: they refuse their directories, and join on empty ones.
func (f *fixture) requireJoinOnEmptyDirectories(missed ...*localcluster.Process) {
	f.t.Helper()
	for _, process := range missed {
		oldDirectory := process.DataDirectory
		f.unpackOnHost(process, backup{})
		require.NoError(f.t, os.Rename(oldDirectory, process.DataDirectory))
		f.startProcesses(process)
		f.waitForExit(process, "has missed a 'tenure restore'")
		require.NoError(f.t, process.Wipe())
	}
	f.StartAll()
	f.WaitForHealth()
	f.requireTwoCopies()
}

// Bug 214: servers that had replaced every restored one start first, on their old directories.
func TestRestoreIgnoresServersThatHadReplacedAllRestoredOnes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	taken := f.takeMarkedBackup("first")
	f = f.addServers(4, 6)
	f.drainServers("backend-1", "backend-2", "backend-3", "storage-1", "storage-2")
	f.createObjects()
	f.KillAll()
	later := f.findProcesses("backend-4", "backend-5", "backend-6", "storage-3", "storage-4")
	f.restoreOnHosts(taken, later...)
	f.startProcesses(append(later, f.findProcesses("metadata-1", "gateway-1")...)...)
	f.waitUntilReady(later[0])
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(pollInterval) {
		request := &s3client.Request{Method: "PUT", Key: "empty", SingleAttempt: true}
		require.Error(t, f.client.Do(t.Context(), request, &s3client.Response{}), "a write was acknowledged before the restored servers ran")
	}
	f.startStopped()
	f.requireRestoredState()
	f.requireJoinOnEmptyDirectories(later...)
}

// Bug 214: the restore misses the oldest backend server, which shares slots with two later ones.
// Bug 275: that server then starts on an empty directory beside those two.
func TestRestoreWithoutTheOldestBackendServerIgnoresLaterOnes(t *testing.T) {
	t.Parallel()
	for name, missedNames := range map[string][]string{"old directory": {"backend-1", "backend-4", "backend-5"}, "empty directory": {"backend-4", "backend-5"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2})
			taken := f.takeMarkedBackup("first")
			taken.names = slices.DeleteFunc(taken.names, func(name string) bool { return name == "backend-1" })
			f = f.addServers(2, 5)
			f.createObjects()
			f.KillAll()
			missed, oldest := f.findProcesses(missedNames...), f.FindProcess("backend-1")
			f.restoreOnHosts(taken, missed...)
			f.startProcesses(f.findProcesses("backend-1", "backend-4", "backend-5", "metadata-1", "gateway-1")...)
			f.ObserveProcesses(startDelay, f.Processes...)
			f.startStopped()
			if slices.Contains(missed, oldest) { // The two restored servers need the third, as after any loss of power.
				f.waitForProblem(admin.KindNodeNotReady, "backend-1")
				f.unpackOnHost(oldest, backup{})
				f.startProcesses(oldest)
				missed = missed[1:]
			}
			f.requireRestoredState()
			f.requireJoinOnEmptyDirectories(missed...)
		})
	}
}

// Bug 275: a later server starts on an empty directory, and catches up from two that run on their old ones.
func TestEmptyDiskTakesNothingFromServersThatMissedARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	taken := f.takeMarkedBackup("first")
	f = f.addServers(2, 6)
	f.createObjects()
	f.KillAll()
	missed := f.findProcesses("backend-5", "backend-6")
	f.restoreOnHosts(taken, missed...)
	f.startProcesses(append(missed, f.FindProcess("backend-4"))...)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.startStopped()
	f.requireRestoredState()
	f.waitUntilReady(f.FindProcess("backend-4"))
	f.requireJoinOnEmptyDirectories(missed...)
}

// Bugs 382 and 383: a server that was drained before the backup runs during the restore, with a layout in which others are drained too.
func TestRestoreIgnoresADrainedServerThatKeepsRunning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serverCount  int
		drainedLater []string
	}{
		"one server":         {5, []string{"backend-4"}},
		"first replica set":  {7, []string{"backend-1", "backend-2", "backend-3"}},
		"second replica set": {7, []string{"backend-4", "backend-5", "backend-6"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, BackendServers: test.serverCount})
			missed := f.GetProcesses(config.RoleBackend)[test.serverCount-1]
			f.drainServers(missed.Name)
			taken := f.takeMarkedBackup("first")
			f.StartAll()
			f.drainServers(test.drainedLater...)
			f.createObjects()
			f.restoreOnHosts(taken, missed)
			f.startStopped()
			f.requireRestoredState()
			require.True(t, missed.IsRunning())
			missed.Kill()
			f.requireTwoCopies()
		})
	}
}

// Bug 348: a storage server that missed the restore starts while two backend servers restart.
func TestStorageServerThatMissedARestoreDoesNotBlockTwoBackendRestarts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	taken := f.takeMarkedBackup("first")
	for range 3 { // The abandoned history has later backend boots, terms and versions.
		f.StartAll()
		f.createObjects()
		f.KillAll()
	}
	missed, restarted := f.FindProcess("storage-3"), f.findProcesses("backend-1", "backend-2")
	f.restoreOnHosts(taken, missed)
	f.startAllExcept(missed)
	f.requireObjects()
	for _, process := range restarted {
		process.Kill()
	}
	f.startProcesses(missed)
	f.ObserveProcesses(startDelay, f.Processes...)
	f.startProcesses(restarted...)
	f.requireRestoredState()
	f.requireJoinOnEmptyDirectories(missed)
}

func TestUnpackedDirectoriesWaitForTheRestoreCommand(t *testing.T) {
	t.Parallel()
	for expected, isMarked := range map[string]bool{`unpacked from the backup "first"`: true, "data_dir is a copy": false} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{MetadataServers: 1})
			taken := f.takeMarkedBackup("first")
			for _, name := range taken.names {
				directory := f.FindProcess(name).DataDirectory
				require.NoError(t, os.RemoveAll(directory))
				clustertest.CopyDirectory(t, filepath.Join(taken.directory, name), directory)
				if !isMarked {
					require.NoError(t, os.Remove(filepath.Join(directory, datadir.BackupIDFileName)))
				}
			}
			f.startStopped()
			for _, process := range f.findProcesses(taken.names...) {
				f.WaitForState(process.Name+" logs the command", func() (bool, any) { return containsLogLine(process, "run 'tenure restore'") })
			}
			output, err := f.RunCommand("status")
			require.Error(t, err)
			require.Contains(t, output+err.Error(), expected)
			require.Contains(t, output+err.Error(), "run 'tenure restore'")
			_, err = f.RunCommand("restore", "--drill")
			require.ErrorContains(t, err, "in use by process")
			f.KillAll()
			f.requireCommand("restore")
			f.StartAll()
			f.requireTwoCopies()
		})
	}
}

func TestMovedDirectoriesNeedNoCommand(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	moveDirectories := func(names ...string) {
		for _, process := range f.findProcesses(names...) {
			process.Kill()
			require.NoError(t, os.Rename(process.DataDirectory, process.DataDirectory+".old"))
			clustertest.CopyDirectory(t, process.DataDirectory+".old", process.DataDirectory)
		}
	}
	for _, names := range [][]string{{"storage-1", "backend-1"}, {"storage-2", "backend-2"}} {
		moveDirectories(names...)
		f.StartAll()
		f.createObjects()
	}
	f.KillAll()
	moveDirectories("storage-3", "backend-3")
	f.StartAll()
	f.requireTwoCopies()
}

func TestRestoreChangesNothingIfAHostHasAnotherBackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	_, err := f.RunCommand("backup", "mark", "first")
	require.ErrorContains(t, err, "in use by process")
	first := f.takeMarkedBackup("first")
	f.StartAll()
	f.createObjects()
	second, shared := f.takeMarkedBackup("second"), t.TempDir()
	for _, process := range f.Processes {
		f.unpackOnHost(process, map[bool]backup{true: first, false: second}[strings.HasSuffix(process.Name, "-2")])
		require.NoError(t, f.runRestoreStep(process, "inspect", shared))
	}
	require.ErrorContains(t, f.runRestoreStep(f.Processes[0], "plan", shared), `backup "first": storage-2, backend-2; backup "second": storage-1,`)
	require.ErrorContains(t, f.runRestoreStep(f.Processes[0], "apply", shared), "run 'tenure restore plan'")
	f.restoreOnHosts(first)
	f.StartAll()
	f.requireRestoredState()
}
