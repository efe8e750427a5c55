package diskio

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// precacheExtentsRequest is EXT4_IOC_PRECACHE_EXTENTS.
const precacheExtentsRequest = 'f'<<8 | 18

// File is an open file whose writes are durable. Its methods may be called concurrently.
// Offsets, lengths and buffer addresses must be multiples of buffer.Alignment.
type File struct {
	queue      *Queue
	file       *os.File
	descriptor int
	identity   fileIdentity
	// isDirect is false on a file system without direct I/O.
	isDirect bool
}

// OpenFile opens path for reading and writing, with extraFlags such as os.O_CREATE. It bypasses the page cache
// if the file system supports that. It blocks its thread, so a task of an event loop must not call it.
// The caller makes a new file's name durable, with SyncDirectory.
func (q *Queue) OpenFile(path string, extraFlags int) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DSYNC|extraFlags, 0o600)
	if err != nil {
		return nil, err
	}
	identity, err := readIdentity(int(file.Fd()), "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "statx", Path: path, Err: err}, file.Close())
	}
	// EINVAL means that the file system has no direct I/O, and EPERM that another user owns the file.
	flags := 0
	for _, optional := range [...]int{unix.O_DIRECT, unix.O_NOATIME} {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|optional); err == nil {
			flags |= optional
		} else if !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EPERM) {
			return nil, errors.Join(&fs.PathError{Op: "fcntl", Path: path, Err: err}, file.Close())
		}
	}
	// ext4 reads a missing block of a file's extent tree during submission, which would block the loop. Other file systems refuse the request.
	_, _ = unix.IoctlRetInt(int(file.Fd()), precacheExtentsRequest)
	return &File{queue: q, file: file, descriptor: int(file.Fd()), identity: identity, isDirect: flags&unix.O_DIRECT != 0}, nil
}

// Write stores the concatenation of buffers at offset, and returns once it is durable, as after fdatasync.
// After an error or a crash, each sector of the range holds either its old or its new content.
func (f *File) Write(offset int64, buffers ...[]byte) error {
	if _, err := f.queue.transferBytes(true, f.descriptor, offset, buffers); err != nil {
		return &fs.PathError{Op: "write", Path: f.file.Name(), Err: err}
	}
	return nil
}

// Read fills data from offset of the device, and not of the page cache, and returns the number of bytes read. That is below len(data) only at the end of the file, which is no error.
func (f *File) Read(offset int64, data []byte) (int, error) {
	if !f.isDirect {
		_ = unix.Fadvise(f.descriptor, offset, int64(len(data)), unix.FADV_DONTNEED) // Writes are synced, so no page is dirty.
	}
	count, err := f.queue.transferBytes(false, f.descriptor, offset, [][]byte{data})
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return count, &fs.PathError{Op: "read", Path: f.file.Name(), Err: err}
	}
	return count, nil
}

// Sync makes the interrupted writes of an earlier process durable. It blocks its thread.
func (f *File) Sync() error { return f.file.Sync() }

// Close must not be called during a Read or Write. It may block its thread.
func (f *File) Close() error { return f.file.Close() }

// SyncDirectory makes the names in the directory at path durable. It blocks its thread.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
