package valuelog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

var errNotCached = errors.New("the value is too large or not in the page cache")

// Directory holds the files of one Log. Its methods block their thread. A change of names is durable only after Sync.
type Directory interface {
	List() ([]string, error)
	// OpenWriter creates the file if it is absent, and waits for the end of any earlier writer's writes.
	OpenWriter(name string) (Writer, error)
	OpenReader(name string) (reader Reader, size int64, err error)
	// ReadUncached fills data from the device. Unless offset and data are aligned to blocks, it fails.
	// It returns the number of bytes read, which is below len(data) only at the end of the file.
	ReadUncached(name string, data []byte, offset int64) (int, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	Sync() error
}

// Writer is the part of diskio.File that a Log uses.
type Writer interface {
	Write(offset int64, buffers ...[]byte) error
	io.Closer
}

// Reader reads a file through the page cache.
type Reader interface {
	io.ReaderAt
	io.Closer
	// ReadCached reports whether it has filled data. It never waits for the disk.
	ReadCached(data []byte, offset int64) bool
	Sync() error
}

func readFully(reader Reader, data []byte, offset int64) error {
	count, err := reader.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the file ends %d bytes after offset %d, expected %d", backendrpc.ErrCorrupt, count, offset, len(data))
	}
	return err
}

type systemDirectory struct {
	path    string
	queue   *diskio.Queue
	remover diskio.Remover
}

// freeBytesPerSecond limits the rate at which removed segments are freed.
const freeBytesPerSecond = 200 << 20

// NewDirectory returns the Directory at path, which exists.
func NewDirectory(path string, runtime sched.Runtime, queue *diskio.Queue) Directory {
	return systemDirectory{path, queue, diskio.NewRemover(runtime, freeBytesPerSecond)}
}

// List runs in a goroutine, never on a loop.
func (d systemDirectory) List() (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	for _, listed := range entries {
		names = append(names, listed.Name())
	}
	return names, err
}

func (d systemDirectory) OpenWriter(name string) (Writer, error) {
	file, err := d.queue.OpenFile(filepath.Join(d.path, name), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := file.Lock(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// OpenReader turns off reading ahead, which would put blocks into the page cache that commits are about to write.
// It runs in a goroutine, never on a loop.
func (d systemDirectory) OpenReader(name string) (Reader, int64, error) {
	path := filepath.Join(d.path, name)
	// An update of the access time could wait for the file system's journal. Only the file's owner may turn it off.
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	reader := &systemReader{File: file, descriptor: file.Fd()}
	_ = unix.Fadvise(int(reader.descriptor), 0, 0, unix.FADV_RANDOM)
	return reader, info.Size(), nil
}

func (d systemDirectory) ReadUncached(name string, data []byte, offset int64) (int, error) {
	file, err := d.queue.OpenFile(filepath.Join(d.path, name), 0)
	if err != nil {
		return 0, err
	}
	count, err := file.Read(offset, data)
	return count, errors.Join(err, file.Close())
}

// Rename drops the file from the page cache, since a reused segment's direct writes would otherwise have to.
// It runs in a goroutine, never on a loop.
func (d systemDirectory) Rename(oldName, newName string) error {
	if file, err := os.Open(filepath.Join(d.path, oldName)); err == nil {
		_, _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()
	}
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

func (d systemDirectory) Remove(name string) error {
	return d.remover.RemoveFile(filepath.Join(d.path, name))
}

func (d systemDirectory) Sync() error { return diskio.SyncDirectory(d.path) }

type systemReader struct {
	*os.File
	descriptor uintptr
}

func (r *systemReader) ReadCached(data []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, r.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(data)
}
