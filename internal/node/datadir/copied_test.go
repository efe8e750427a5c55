package datadir

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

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
	require.NoError(t, original.Activate())
	require.NoError(t, original.Close())
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(originalPath)))
	copied, err := Open(copyPath, identity)
	require.NoError(t, err)
	defer copied.Close()
	require.NoError(t, copied.Activate())
	require.Zero(t, countUnsyncedPages(t, filepath.Join(copied.ContentPath, "extent")))
	require.Zero(t, countUnsyncedPages(t, filepath.Join(copyPath, identityFileName)))
}

func TestIsCopyIgnoresChangesOfAttributes(t *testing.T) {
	t.Parallel()
	for _, hasSyncedFile := range []bool{true, false} {
		path, copyPath := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "copy")
		directory, err := Open(path, testIdentity)
		require.NoError(t, err)
		if hasSyncedFile {
			require.NoError(t, directory.Activate())
		}
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(directory.ContentPath, "segment"), nil, 0o600), directory.Close()))
		time.Sleep(20 * time.Millisecond) // File times have the resolution of a clock tick.
		require.NoError(t, errors.Join(os.Chmod(filepath.Join(path, lockFileName), 0o660), os.Rename(path, path+".renamed")))
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", path+".renamed", copyPath).Run())
		for path, expected := range map[string]bool{path + ".renamed": false, copyPath: true} {
			isCopy, err := IsCopy(path)
			require.NoError(t, err)
			require.Equal(t, expected, isCopy, "hasSyncedFile=%t path=%s", hasSyncedFile, path)
		}
	}
}

func TestFilesThatWereOverwrittenInPlaceAreSynced(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.Activate())
	segmentPath := filepath.Join(directory.ContentPath, "segment")
	time.Sleep(20 * time.Millisecond) // File times have the resolution of a clock tick.
	require.NoError(t, errors.Join(os.WriteFile(segmentPath, make([]byte, 1<<16), 0o600), os.Chmod(filepath.Join(path, lockFileName), 0o600)))
	require.NoError(t, directory.Activate())
	require.Zero(t, countUnsyncedPages(t, segmentPath))

	require.NoError(t, os.WriteFile(segmentPath, make([]byte, 1<<16), 0o600))
	stopped, err := OpenStopped(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(stopped.Stamp("beta", func() error { return nil }), stopped.Close()))
	require.Zero(t, countUnsyncedPages(t, segmentPath))
}

func TestFilesThatWereCopiedBesideTheOriginalLockAreSynced(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, errors.Join(directory.Activate(), os.Mkdir(filepath.Join(directory.ContentPath, "volume"), 0o700)))
	copiedPaths := []string{filepath.Join(path, witnessFileName), filepath.Join(directory.ContentPath, "volume", "extent")}
	for _, copiedPath := range copiedPaths {
		require.NoError(t, os.WriteFile(copiedPath, make([]byte, 1<<16), 0o600))
	}
	require.NoError(t, directory.Activate())
	for _, copiedPath := range copiedPaths {
		require.Zero(t, countUnsyncedPages(t, copiedPath), copiedPath)
	}
	locks, err := os.ReadFile("/proc/locks")
	require.NoError(t, err)
	instance, _, err := readInstance(path)
	require.NoError(t, err)
	require.Contains(t, string(locks), fmt.Sprintf(":%d ", instance.Inode), "the sync has released the lock")
}

func TestFilesBehindASymbolicLinkAreSynced(t *testing.T) {
	t.Parallel()
	path, contentPath := t.TempDir(), t.TempDir()
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, errors.Join(directory.Activate(), os.Remove(directory.ContentPath), os.Symlink(contentPath, directory.ContentPath)))
	require.NoError(t, os.WriteFile(filepath.Join(contentPath, "extent"), make([]byte, 1<<16), 0o600))
	require.NoError(t, directory.Activate())
	require.Zero(t, countUnsyncedPages(t, filepath.Join(contentPath, "extent")))
}
