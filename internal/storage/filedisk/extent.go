package filedisk

import (
	"errors"
	"path/filepath"
	"sync/atomic"

	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

// extentFile is a storage.File.
type extentFile struct {
	runtime      sched.Runtime
	file         *diskio.File
	directory    string
	isNameSynced atomic.Bool
}

func (f *extentFile) Read(offset int64, data []byte) error {
	count, err := f.file.Read(offset, data)
	clear(data[count:])
	return err
}

func (f *extentFile) Write(offset int64, buffers ...[]byte) error {
	err := f.writeStaged(offset, buffers)
	if err != nil || f.isNameSynced.Load() {
		return err
	}
	return sched.RunInGoroutine(f.runtime, f.syncName)
}

func (f *extentFile) writeStaged(offset int64, buffers [][]byte) error {
	size := 0
	for _, data := range buffers {
		size += len(data)
	}
	pool := findStagingPool(size)
	staged := pool.acquireBuffer(f.runtime)
	if staged == nil {
		return f.file.Write(offset, buffers...)
	}
	defer pool.releaseBuffer(staged)
	for _, data := range buffers {
		staged = append(staged, data...)
	}
	return f.file.Write(offset, staged)
}

func (f *extentFile) Sync() error {
	if err := f.file.Sync(); err != nil {
		return err
	}
	return f.syncName()
}

func (f *extentFile) syncName() error {
	err := errors.Join(diskio.SyncDirectory(f.directory), diskio.SyncDirectory(filepath.Dir(f.directory)))
	f.isNameSynced.Store(err == nil)
	return err
}

func (f *extentFile) Close() error { return f.file.Close() }
