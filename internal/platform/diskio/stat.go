package diskio

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Stat returns the attributes of the open file.
func (f *File) Stat() (fs.FileInfo, error) { return f.file.Stat() }

// IsLinked reports whether the file still has a name. It reads only the inode in memory, so a task of an event loop may call it.
func (f *File) IsLinked() (bool, error) {
	var attributes unix.Stat_t
	if err := unix.Fstat(f.descriptor, &attributes); err != nil {
		return false, &fs.PathError{Op: "fstat", Path: f.file.Name(), Err: err}
	}
	return attributes.Nlink > 0, nil
}
