package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// syncedFileName holds the inode and change time that the lock file had when the directory was last accepted at its location.
const syncedFileName = "synced"

// Instance identifies the lock file, and so one copy of a directory. A rename, a chown and a disk snapshot preserve it; tar, cp and rsync do not.
type Instance struct {
	Inode uint64 `json:"inode,string"`
	// BirthNanoseconds is 0 on a file system that does not record it.
	BirthNanoseconds int64 `json:"birth_nanoseconds,string"`
}

func readInstance(path string) (instance Instance, changeNanoseconds int64, err error) {
	var status unix.Statx_t
	lockPath := filepath.Join(path, lockFileName)
	if err := unix.Statx(unix.AT_FDCWD, lockPath, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status); err != nil {
		return instance, 0, &fs.PathError{Op: "statx", Path: lockPath, Err: err}
	}
	convert := func(stamp unix.StatxTimestamp) int64 { return time.Unix(stamp.Sec, int64(stamp.Nsec)).UnixNano() }
	return Instance{Inode: status.Ino, BirthNanoseconds: convert(status.Btime)}, convert(status.Ctime), nil
}

// IsCopy reports whether the directory at path was copied or unpacked from files, and has been neither started nor stamped since.
func IsCopy(path string) (bool, error) {
	instance, _, err := readInstance(path)
	if err != nil {
		return false, err
	}
	var inode uint64
	var changeNanoseconds int64
	stored, _ := os.ReadFile(filepath.Join(path, syncedFileName))
	if _, err := fmt.Sscanln(string(stored), &inode, &changeNanoseconds); err == nil {
		return instance.Inode != inode || instance.BirthNanoseconds > changeNanoseconds, nil
	}
	// Formats 1 to 4 lack the file. Only in a copy is the lock file newer than all data.
	lastWriteTime, err := readLastWriteTime(path)
	return !lastWriteTime.IsZero() && instance.BirthNanoseconds > lastWriteTime.UnixNano(), err
}

// readLastWriteTime returns the latest modification time of the role's files, or the zero time if it has none.
func readLastWriteTime(path string) (latest time.Time, err error) {
	err = fs.WalkDir(os.DirFS(GetContentPath(path)), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.ModTime().After(latest) {
			latest = info.ModTime().UTC()
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return latest, err
}

// AcceptCopy makes the directory durable, since tar, cp and rsync sync nothing, and may have replaced any of its files. Afterwards IsCopy returns false.
func AcceptCopy(path string) error {
	instance, changeNanoseconds, err := readInstance(path)
	if err == nil {
		err = syncDataDirectory(path)
	}
	if err != nil {
		return err
	}
	syncedPath, current := filepath.Join(path, syncedFileName), fmt.Appendln(nil, instance.Inode, changeNanoseconds)
	if stored, _ := os.ReadFile(syncedPath); bytes.Equal(stored, current) {
		return nil
	}
	if writeFileAsOwner(path, syncedFileName, current) != nil {
		return os.RemoveAll(syncedPath) // A node must start on a full disk. Its first write makes IsCopy return false.
	}
	return nil
}
