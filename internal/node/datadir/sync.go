package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	// maxSyncedPathCount bounds the duration of a start. A larger directory is synced with its file system, which also waits for every other writer.
	maxSyncedPathCount = 1000
	// syncConcurrency lets the syncs share the flushes of the device.
	syncConcurrency = 16
)

// syncDataDirectory makes the node's files at path durable. Its content may be a mount point.
func syncDataDirectory(path string) error {
	paths, isComplete := listSyncedPaths(path)
	if !isComplete {
		return errors.Join(syncFileSystem(path), syncFileSystem(GetContentPath(path)))
	}
	return sched.RunParallel(sched.NewSystem(), len(paths), syncConcurrency, func(index int) error {
		if err := syncPath(paths[index]); !errors.Is(err, fs.ErrNotExist) { // Another process may have renamed a temporary file.
			return err
		}
		return nil
	})
}

// listSyncedPaths omits the lock file, since closing a descriptor releases its lock. The list is incomplete if it would exceed
// maxSyncedPathCount, or if the directory has an entry that is neither a readable file nor a readable directory.
func listSyncedPaths(path string) (paths []string, isComplete bool) {
	isComplete = true
	_ = fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		entryPath := filepath.Join(path, name)
		switch {
		case name == lockFileName:
		case filepath.Base(name) == "lost+found" || strings.Contains(name, setAsideSuffix):
			if entry.IsDir() {
				return fs.SkipDir
			}
		case err != nil || len(paths) == maxSyncedPathCount || !entry.IsDir() && !entry.Type().IsRegular() || unix.Access(entryPath, unix.R_OK) != nil:
			isComplete = false
			return fs.SkipAll
		default:
			paths = append(paths, entryPath)
		}
		return nil
	})
	return paths, isComplete
}

func syncFileSystem(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd()))), directory.Close())
}
