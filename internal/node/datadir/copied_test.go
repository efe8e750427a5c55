package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// countUnsyncedPages skips the test on a kernel without cachestat.
func countUnsyncedPages(t *testing.T, path string) uint64 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		t.Skipf("cachestat: %v", err)
	}
	return statistics.Dirty + statistics.Writeback
}

func TestOpenSyncsACopiedDirectory(t *testing.T) {
	t.Parallel()
	originalPath, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	identity := Identity{ClusterID: "cluster", Node: "storage-1", Role: "storage"}
	original, err := Open(originalPath, identity)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(original.ContentPath, "extent"), make([]byte, 1<<16), 0o600))
	require.NoError(t, original.Close())
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(originalPath)))
	copied, err := Open(copyPath, identity)
	require.NoError(t, err)
	defer copied.Close()
	require.Zero(t, countUnsyncedPages(t, filepath.Join(copied.ContentPath, "extent")))
	require.Zero(t, countUnsyncedPages(t, filepath.Join(copyPath, identityFileName)))
}
