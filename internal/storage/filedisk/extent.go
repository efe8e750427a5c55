package filedisk

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
	"tenure/internal/storage"
)

// extentFile is a storage.File.
type extentFile struct {
	disk         *Disk
	file         *diskio.File
	path         string
	isNameSynced atomic.Bool
}

func (f *extentFile) Read(offset int64, data []byte) error {
	count, err := f.file.Read(offset, data)
	clear(data[count:])
	return err
}

func (f *extentFile) Write(offset int64, buffers ...[]byte) error {
	if err := f.writeStaged(offset, buffers); err != nil {
		return err
	}
	if isAtPath, err := f.file.IsAtPath(); err != nil {
		return err
	} else if !isAtPath {
		return fmt.Errorf("write %s: %w", f.path, sched.RunInGoroutine(f.disk.runtime, f.explainAbsence))
	} else if f.isNameSynced.Load() {
		return nil
	}
	return sched.RunInGoroutine(f.disk.runtime, f.syncName)
}

func (f *extentFile) CheckName() error {
	if isAtPath, err := f.file.IsAtPath(); err != nil || isAtPath {
		return err
	}
	return f.explainAbsence()
}

// explainAbsence returns storage.ErrUnlinked, unless the whole disk is missing.
func (f *extentFile) explainAbsence() error {
	return cmp.Or(f.disk.checkDirectory(), storage.ErrUnlinked)
}

// writeStaged copies buffers to a huge page if they span many ordinary ones. The transport receives a large append into a huge page.
func (f *extentFile) writeStaged(offset int64, buffers [][]byte) error {
	size, scatteredSize := 0, 0
	for _, data := range buffers {
		if size += len(data); !buffer.IsContiguous(data) {
			scatteredSize += len(data)
		}
	}
	var staged *buffer.Buffer
	if scatteredSize >= buffer.MinContiguousBytes {
		staged = buffer.AllocateContiguous(size, buffer.MaxHugePageCount)
	}
	if staged == nil {
		return f.file.Write(offset, buffers...)
	}
	defer staged.Release()
	staged.Bytes = staged.Bytes[:0]
	for _, data := range buffers {
		staged.Bytes = append(staged.Bytes, data...)
	}
	return f.file.Write(offset, staged.Bytes)
}

func (f *extentFile) Sync() error {
	if err := f.file.Sync(); err != nil {
		return err
	}
	return f.syncName()
}

func (f *extentFile) syncName() error {
	err := errors.Join(diskio.SyncDirectory(filepath.Dir(f.path)), diskio.SyncDirectory(f.disk.directory))
	f.isNameSynced.Store(err == nil)
	return err
}

func (f *extentFile) Close() error { return f.file.Close() }
