package diskstore

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
)

// writeInterleavedDatabase stores keys from the whole key range in each blob file, as the flushes of many shards do.
func writeInterleavedDatabase(t *testing.T, fileSystem vfs.FS, path string, fileCount, valueBytes int) (mutations []localstore.Mutation) {
	const keysPerFile = 32
	database, err := pebble.Open(path, buildPebbleOptions(fileSystem, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	for index := range fileCount * keysPerFile {
		key := fmt.Appendf(nil, "%02d/%04d", index%keysPerFile, index)
		mutations = append(mutations, localstore.Mutation{Key: key, Value: bytes.Repeat(key, valueBytes/len(key))})
		require.NoError(t, database.Set(key, mutations[index].Value, pebble.NoSync))
		if index%keysPerFile == keysPerFile-1 {
			require.NoError(t, database.Flush())
		}
	}
	require.NoError(t, database.Close())
	return mutations
}

func measureAllocatedBytes(directory string) (allocatedBytes int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Stat(path, &status) == nil {
			allocatedBytes += status.Blocks * statBlockBytes
		}
		return nil
	})
	return allocatedBytes
}

func TestImportFitsOnNearlyFullDisk(t *testing.T) {
	const freeBytes = 48 << 20
	directory, options := t.TempDir(), getTestOptions()
	expected := writeInterleavedDatabase(t, vfs.Default, filepath.Join(directory, "index"), 64, 48<<10)
	capacityBytes := measureAllocatedBytes(directory) + freeBytes
	options.MeasureDisk = func(string) (int64, int64, error) {
		return capacityBytes, capacityBytes - measureAllocatedBytes(directory), nil
	}
	var isOpen atomic.Bool
	peak := make(chan int64)
	go func() {
		var peakBytes int64
		for ; !isOpen.Load(); time.Sleep(time.Millisecond) {
			peakBytes = max(peakBytes, measureAllocatedBytes(directory))
		}
		peak <- peakBytes
	}()
	store, err := tryOpenStore(directory, options)
	isOpen.Store(true)
	require.NoError(t, err)
	require.LessOrEqual(t, <-peak, capacityBytes)
	requireContents(t, store, backend.ClassIndex, expected)
	require.NoError(t, store.Close())
}

func TestImportThatLacksSpaceIsRefusedBeforeItBegins(t *testing.T) {
	directory := t.TempDir()
	options, availableBytes := getSizedOptions()
	availableBytes.Store(importSlackBytes)
	require.NoError(t, CheckImportSpace(directory, options))
	writeInterleavedDatabase(t, vfs.Default, filepath.Join(directory, "index"), 4, 48<<10)
	require.ErrorContains(t, CheckImportSpace(directory, options), "MiB of free space, and 64 MiB are free")
	availableBytes.Store(importSlackBytes + measureFileBytes(directory, nil)/importSpaceDivisor)
	require.NoError(t, CheckImportSpace(directory, options))
}

// crashableMemory is a MemFS that can be cloned while it is in use. MemFS.Lock and MemFS.ReuseForWrite
// take a read lock twice, and so deadlock if CrashClone requests the write lock in between.
type crashableMemory struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (m *crashableMemory) Lock(name string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.Lock(name)
}

func (m *crashableMemory) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.ReuseForWrite(oldName, newName, category)
}

// newMemoryImporter returns an importer that commits to imported under mutex.
func newMemoryImporter(fileSystem vfs.FS, mutex *sync.Mutex, imported map[string][]byte, availableBytes int64) importer {
	return importer{
		fileSystem: fileSystem, logger: slog.New(slog.DiscardHandler), measureAvailableBytes: func() (int64, error) { return availableBytes, nil },
		commit: func(mutations []localstore.Mutation) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, mutation := range mutations {
				imported[string(mutation.Key)] = mutation.Value
			}
			return nil
		},
	}
}

// The value log's own tests show that a commit is atomic and durable, so a map stands for it.
func TestImportContinuesAfterPowerLossAtAnyStep(t *testing.T) {
	const path = "database"
	memory, random, imported := &crashableMemory{MemFS: vfs.NewCrashableMem()}, rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
	expected := writeInterleavedDatabase(t, memory, path, 3, 48<<10)
	var crashCount, partialCount int
	checkRestart := func(disk *vfs.MemFS) error {
		restarted := maps.Clone(imported)
		if crashCount++; len(restarted) > 0 && len(restarted) < len(expected) {
			partialCount++
		}
		if err := newMemoryImporter(disk, new(sync.Mutex), restarted, 1<<30).moveKeys(path); err != nil {
			return err
		}
		for _, mutation := range expected {
			if !bytes.Equal(mutation.Value, restarted[string(mutation.Key)]) {
				return fmt.Errorf("key %s is lost", mutation.Key)
			}
		}
		return nil
	}
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		memory.mutex.Lock()
		defer memory.mutex.Unlock()
		var disk *vfs.MemFS
		switch operation.Kind {
		case errorfs.OpRemove: // The removal is durable, and no other unsynced change is.
			disk = memory.CrashClone(vfs.CrashCloneCfg{})
			_ = disk.Remove(operation.Path)
		case errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileSync, errorfs.OpFileSyncData:
			disk = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		default:
			return nil
		}
		if err := checkRestart(disk); err != nil {
			t.Errorf("power loss %d, at operation kind=%d path=%s: %v", crashCount, operation.Kind, operation.Path, err)
		}
		return nil
	}))
	require.NoError(t, newMemoryImporter(fileSystem, &memory.mutex, imported, 0).moveKeys(path))
	require.Len(t, imported, len(expected))
	require.Positive(t, partialCount)
	t.Logf("checked %d power losses", crashCount)
}
