package diskio

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Stat returns the attributes of the open file.
func (f *File) Stat() (fs.FileInfo, error) { return f.file.Stat() }

// IsLinked reports whether the file still has a name. It reads only the inode in memory, so a task of an event loop may call it.
//
// It does not ask for the file's times, as fstat does. Since Linux 6.13 the next write would then update them, for which io_uring needs a worker thread.
func (f *File) IsLinked() (bool, error) {
	var attributes unix.Statx_t
	if err := unix.Statx(f.descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &attributes); err != nil {
		return false, &fs.PathError{Op: "statx", Path: f.file.Name(), Err: err}
	}
	return attributes.Nlink > 0, nil
}
