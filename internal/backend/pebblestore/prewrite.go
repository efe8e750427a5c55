package pebblestore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// prewriteBytes is how far beyond its records a WAL is extended with zeros.
	prewriteBytes = 128 << 10
	// pageBytes is the size of each write of zeros. After larger writes the kernel
	// caches the file in larger units, and every later sync processes a whole unit.
	pageBytes = 4 << 10
	// maxPrewrittenSyncBytes is the size of a sync above which the zeros cost more CPU time than they save.
	maxPrewrittenSyncBytes = 16 << 10
)

// prewritingFileSystem extends each WAL ahead of its records. A sync that grows
// a file must also write the inode, which doubles its latency and CPU time.
// Pebble avoids that by reusing WALs, but only after several memtables, which
// small log batches take minutes to fill. It reads zeros as the end of a WAL.
type prewritingFileSystem struct{ vfs.FS }

func (f prewritingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return wrapWAL(name, file, err)
}

func (f prewritingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return wrapWAL(newName, file, err)
}

func wrapWAL(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &prewritingFile{File: file, size: info.Size()}, nil
}

type prewritingFile struct {
	vfs.File
	offset, size                int64
	syncedOffset, lastSyncBytes int64
}

func (f *prewritingFile) SyncData() error {
	f.syncedOffset, f.lastSyncBytes = f.offset, f.offset-f.syncedOffset
	return f.File.SyncData()
}

func (f *prewritingFile) Write(data []byte) (int, error) {
	if end := f.offset + int64(len(data)); end > f.size && f.lastSyncBytes <= maxPrewrittenSyncBytes {
		zeros := make([]byte, pageBytes)
		for f.size = end; f.size < end+prewriteBytes; f.size += pageBytes {
			if _, err := f.WriteAt(zeros, f.size); err != nil {
				return 0, err
			}
		}
	}
	count, err := f.File.Write(data)
	f.offset += int64(count)
	return count, err
}
