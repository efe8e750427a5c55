package diskio

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// fileIdentity is unique among the files that are open.
type fileIdentity struct{ device, inode uint64 }

// readIdentity does not ask for the file's times, as stat does.
// Since Linux 6.13 the next write would then update them, for which io_uring needs a worker thread.
func readIdentity(descriptor int, path string, flags int) (fileIdentity, error) {
	var attributes unix.Statx_t
	err := unix.Statx(descriptor, path, flags, unix.STATX_INO, &attributes)
	return fileIdentity{device: unix.Mkdev(attributes.Dev_major, attributes.Dev_minor), inode: attributes.Ino}, err
}

// IsAtPath reports whether the path of OpenFile still leads to the file. It may follow Close.
// An open file pins the cached entries of its path, so a true result needs no disk read, and a task of an event loop may call it.
func (f *File) IsAtPath() (bool, error) {
	current, err := readIdentity(unix.AT_FDCWD, f.file.Name(), 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, &fs.PathError{Op: "statx", Path: f.file.Name(), Err: err}
	}
	return err == nil && current == f.identity, nil
}
