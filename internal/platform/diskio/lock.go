package diskio

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Lock takes an exclusive lock that lasts until Close. It blocks its thread. A write of a process that
// was killed may still be in progress in the kernel. It keeps that process's lock, so it has ended when Lock returns.
func (f *File) Lock() error {
	for {
		if err := unix.Flock(f.descriptor, unix.LOCK_EX); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "flock", Path: f.file.Name(), Err: err}
		}
	}
}
