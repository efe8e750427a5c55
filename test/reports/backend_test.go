package reports_test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/backend"
	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func TestReportsOfAReplacedBackendServer(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 50)
	replaced := f.FindProcess("backend-1")
	require.NoError(t, replaced.Wipe())
	f.Restart(replaced)
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(replaced.DataDirectory, &disk))
	f.requireValues(replaced.Name, bounds{
		"tenure_backend_fetched_bytes_total": expectAtLeast(50 * 50), "tenure_backend_catching_up_groups": expectExactly(0), "tenure_backend_keys": expectAtLeast(50),
		"tenure_backend_free_bytes": expectBetween(1, int(disk.Blocks)*int(disk.Bsize)),
	})
}

func TestReportsOfAPowerLossAfterWhichOneBackendServerStaysDown(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.KillAll()
	for _, process := range f.Processes {
		if process.Name != "backend-3" {
			require.NoError(t, process.Start())
		}
	}
	f.WaitUntil("the status names the command that restores the service", func() bool {
		status := f.GetAdminClient().ReadStatus() // backend-2 may report that before backend-1 has started.
		return status.FindNode("backend-1").Backend != nil && strings.Contains(status.FormatProblems(), "tenure exclude")
	})
	status := f.waitForProblem(admin.KindBackendUnavailable, "backend-3")
	require.Equal(t, []string{"backend-3"}, status.ListProblems(admin.CategoryCause)[0].Nodes)
	require.False(t, status.FindNode("backend-1").SafeToStop)
	f.requireValues("backend-1", bounds{"tenure_backend_catching_up_groups": expectExactly(status.FindNode("backend-1").Backend.GroupCount)})
}

func TestReportsOfAFullBackendDisk(t *testing.T) {
	const quotaBytes = 1 << 30
	f := createFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			if settings.Nodes[index].Role == config.RoleBackend {
				settings.Nodes[index].DiskQuota = "1GiB"
			}
		}
	}}).start()
	f.requireValues("backend-1", bounds{"tenure_backend_free_bytes": expectBetween(quotaBytes/2, quotaBytes), "tenure_backend_refused_writes_total": expectExactly(0)})
	// A sparse file counts toward the quota.
	path := filepath.Join(f.FindProcess("backend-1").DataDirectory, "data", "filler")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, quotaBytes))
	f.requireValues("backend-1", bounds{
		"tenure_backend_used_bytes": expectBetween(quotaBytes, 2*quotaBytes), "tenure_backend_free_bytes": expectExactly(0), "tenure_backend_refused_writes_total": expectAtLeast(1),
	})
	require.False(t, f.waitForProblem(admin.KindDiskFull, "backend-1").FindNode("backend-2").SafeToStop)
	f.sendToKeys(http.StatusOK, http.MethodPut, 5)
}

// damageBackendValue stores a value, calls damage with each file of backend-1 that holds pattern, a part of it, and starts a read of it.
// The other backend servers stay paused, so that backend-1 must answer the read and cannot repair the value.
func (f *fixture) damageBackendValue(damage func(path string, pattern []byte)) {
	store, partition, value := f.GetAdminClient().Backend, backend.Partition{Class: backend.ClassIndex, Name: "test"}, make([]byte, 256<<10)
	_, _ = rand.Read(value)
	require.NoError(f.t, store.Put(partition, "key", value))
	damaged, pattern := f.FindProcess("backend-1"), value[len(value)/2:][:32]
	f.Restart(damaged) // It then has the value, whether or not it was in the put's quorum.
	f.Restart(damaged) // This process has not opened the value's file for reading yet.
	f.requireValues(damaged.Name, bounds{"tenure_backend_corrupt_keys": expectExactly(0), "tenure_backend_disk_failed": expectExactly(0)})
	f.pause("backend-2")
	f.pause("backend-3")
	for _, path := range listFiles(f.t, damaged.DataDirectory) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, pattern) {
			damage(path, pattern)
		}
	}
	go func() { _, _, _ = store.Get(partition, "key", backend.GetOptions{}) }()
}

func TestReportsOfACorruptBackendValue(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.damageBackendValue(func(path string, pattern []byte) { invertByte(t, path, pattern) })
	f.requireValues("backend-1", bounds{"tenure_backend_corrupt_keys": expectExactly(1)})
	f.waitForProblem(admin.KindCorruptKeys, "backend-1")
}

func TestReportsOfABackendReadError(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.damageBackendValue(func(path string, _ []byte) {
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700))
	})
	f.requireValues("backend-1", bounds{"tenure_backend_disk_failed": expectExactly(1)})
	f.waitForProblem(admin.KindDiskFailed, "backend-1")
}
