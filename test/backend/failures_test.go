package backend

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func (f *fixture) waitForExclusion(name string, survivors ...string) {
	f.t.Helper()
	f.waitForStatus("the survivors exclude "+name, func(status *admin.Status) bool {
		return !slices.ContainsFunc(survivors, func(survivor string) bool {
			backend := status.FindNode(survivor).Backend
			return backend == nil || !slices.Contains(backend.ExcludedPeers, name)
		})
	})
}

func TestSurvivorsRestartWhileOneServerStaysDead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2}))
	dead := f.FindProcess("backend-3")
	dead.Kill()
	f.waitForExclusion(dead.Name, "backend-1", "backend-2")
	require.EqualValues(t, 1, f.readMetric(f.FindProcess("backend-1"), "tenure_backend_excluded_peers"))
	f.Restart(f.FindProcess("backend-1"))
	require.Equal(t, http.StatusOK, f.createObject("after the restart"))

	f.KillAll()
	for _, process := range f.Processes {
		if process != dead {
			require.NoError(t, process.Start())
		}
	}
	f.requireObjects(0)
	require.Equal(t, http.StatusPreconditionFailed, f.createObject("after the restart"))
}

func TestOneCommandRestoresServiceAfterPowerLossWithOneServerMissing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Backend: config.BackendWideColumn, Gateways: 1, MetadataServers: 2}))
	_, err := f.RunCommand("exclude", "backend-3")
	require.ErrorContains(t, err, "backend-3 is running")
	_, err = f.RunCommand("exclude", "storage-1")
	require.ErrorContains(t, err, `no backend server named "storage-1"`)

	// Paused servers cannot exclude each other between the kills.
	for _, process := range f.GetProcesses(config.RoleBackend) {
		process.Pause()
	}
	f.KillAll()
	missing := f.FindProcess("backend-3")
	for _, process := range f.Processes {
		if process != missing {
			require.NoError(t, process.Start())
		}
	}
	f.waitForProblem("run 'tenure exclude backend-3'")
	f.runCommand("exclude", "backend-3")
	f.requireObjects(0)

	f.Restart(missing)
	f.FindProcess("backend-1").Kill()
	f.requireObjects(0)
}

func TestReplacedProcessExitsAndDoesNotStartAgain(t *testing.T) {
	t.Parallel()
	exits := make(chan string, 8)
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2, OnExit: func(process *localcluster.Process, _ error) {
		exits <- process.Name + ": " + process.ReadLogTail(1)
	}}))
	old := f.FindProcess("backend-1")
	old.Pause()

	// Only the replacement gets the new configuration.
	settings := *f.Config
	settings.Nodes = slices.Clone(settings.Nodes)
	node, subnet, directory := &settings.Nodes[slices.Index(f.Processes, old)], clustertest.ReserveSubnet(t), t.TempDir()
	node.Address, node.MonitoringAddress, node.DataDirectory = subnet+".1:26000", subnet+".1:26001", filepath.Join(directory, "data")
	path := filepath.Join(directory, config.FileName)
	require.NoError(t, settings.Save(path))
	replacement := &localcluster.Process{Node: *node, Command: []string{f.Executable, "backend", "--config", path, "--name", old.Name}, LogPath: filepath.Join(directory, "log")}
	t.Cleanup(replacement.Kill)
	f.Restart(replacement)
	require.Equal(t, http.StatusOK, f.createObject("after the replacement"))

	old.Resume()
	for range 2 {
		f.WaitUntil("the old process has exited", func() bool { return !old.IsRunning() })
		require.Contains(t, <-exits, "backend-1 has run at "+node.Address)
		require.NoError(t, old.Start())
	}
	f.WaitUntil("the old process has exited", func() bool { return !old.IsRunning() })

	// Every quorum now needs the replacement, whose address the other nodes have learned from the backend.
	f.FindProcess("backend-2").Kill()
	f.requireObjects(0)
	require.Equal(t, http.StatusPreconditionFailed, f.createObject("after the replacement"))
	require.True(t, replacement.IsRunning())
}

func TestLowSpaceRefusesCreatesAndKeepsReadsDeletesAndTakeovers(t *testing.T) {
	t.Parallel()
	const fillerBytes = 800 << 20
	f := newFixture(t, clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2, Configure: func(settings *config.Config) {
		for index, node := range settings.Nodes {
			if node.Role == config.RoleBackend {
				settings.Nodes[index].DiskQuota = "1GiB"
			}
		}
	}}))
	servers := f.GetProcesses(config.RoleBackend)
	// A sparse file counts toward the quota.
	getFillerPath := func(process *localcluster.Process) string {
		return filepath.Join(process.DataDirectory, "data", "filler")
	}
	for _, process := range servers {
		require.NoError(t, os.WriteFile(getFillerPath(process), nil, 0o600))
		require.NoError(t, os.Truncate(getFillerPath(process), fillerBytes))
	}
	f.waitForProblem("writes other than deletes fail")
	sequence := 0
	sendOnce := func(method string) int {
		sequence++
		var response s3client.Response
		// The client reports a 507 as an error, since a retry may succeed.
		_ = f.client.Do(t.Context(), &s3client.Request{Method: method, Key: strconv.Itoa(sequence), SingleAttempt: true}, &response)
		return response.Status
	}
	createNext := func() int { return sendOnce(http.MethodPut) }
	f.WaitUntil("ten creates in a row are refused", func() bool {
		return !slices.ContainsFunc(make([]int, 10), func(int) bool { return createNext() != http.StatusInsufficientStorage })
	})

	f.Restart(servers[0])
	require.Greater(t, f.readMetric(servers[0], "tenure_backend_used_bytes"), float64(fillerBytes))
	require.EqualValues(t, 1, f.readMetric(servers[0], "tenure_backend_space_low"))
	f.FindProcess("metadata-1").Kill()
	for index := range objectCount / 2 {
		require.Equal(t, http.StatusNoContent, f.sendRequest(s3client.Request{Method: http.MethodDelete, Key: formatKey(index)}).Status)
	}
	f.requireObjects(objectCount / 2)
	require.Equal(t, http.StatusInsufficientStorage, createNext())

	// With 36 MiB left, deletes are refused too.
	for _, process := range servers {
		availableBytes := int64(f.readMetric(process, "tenure_backend_free_bytes"))
		require.NoError(t, os.Truncate(getFillerPath(process), fillerBytes+availableBytes-36<<20))
	}
	f.waitForProblem("writes fail, deletes too")
	f.WaitUntil("a delete is refused", func() bool { return sendOnce(http.MethodDelete) == http.StatusInsufficientStorage })
	f.requireObjects(objectCount / 2)

	for _, process := range servers {
		require.NoError(t, os.Remove(getFillerPath(process)))
	}
	f.WaitUntil("creates succeed again", func() bool { return createNext() == http.StatusOK })
}
