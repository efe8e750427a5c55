package pebblestore

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
)

// crashableMemory is a MemFS that can be cloned while it is in use. MemFS.Lock and MemFS.ReuseForWrite
// take a read lock twice, and so deadlock if CrashClone requests the write lock in between.
type crashableMemory struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newCrashableMemory() *crashableMemory { return &crashableMemory{MemFS: vfs.NewCrashableMem()} }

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

func (m *crashableMemory) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.CrashClone(config)
}

func TestCommitsSurvivePowerLoss(t *testing.T) {
	memory := newCrashableMemory()
	store, err := openStore("data/backend", newSizedFileSystem(memory))
	require.NoError(t, err)
	last := buildMutation(testKeyCount - 1)
	for class := range backendrpc.ClassCount {
		fillClass(t, store, backend.Class(class))
		require.NoError(t, store.Commit(backend.Class(class), []localstore.Mutation{{Key: last.Key, Remove: true}}))
	}
	synced := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Commit(backend.ClassLog, nil), localstore.ErrClosed)

	store, err = openStore("data/backend", newSizedFileSystem(synced))
	require.NoError(t, err)
	for class := range backendrpc.ClassCount {
		keyCount, err := readClass(t, store, backend.Class(class))
		require.NoError(t, err)
		require.Equal(t, testKeyCount-1, keyCount)
		_, err = store.Read(backend.Class(class), last.Key)
		require.ErrorIs(t, err, localstore.ErrNotFound)
	}
	require.Positive(t, store.GetUsage().UsedBytes)
	require.NoError(t, store.Close())
}

// The commits fill several memtables, so power is lost during WAL extension, rotation and flushes.
func TestPowerLossAtAnyWriteKeepsAcknowledgedCommits(t *testing.T) {
	type crash struct {
		disk           *vfs.MemFS
		committedCount int64
	}
	const commitCount, valueBytes = 400, 12 << 10
	memory, random := newCrashableMemory(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var crashes []crash
	var committedCount atomic.Int64
	store, err := openStore("data", newSizedFileSystem(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(100) == 0 {
			count := committedCount.Load()
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), count})
		}
		return nil
	}))))
	require.NoError(t, err)
	value := bytes.Repeat([]byte("v"), valueBytes)
	for index := range commitCount {
		require.NoError(t, store.Commit(backend.ClassLog, []localstore.Mutation{{Key: fmt.Append(nil, index), Value: value}}))
		committedCount.Add(1)
	}
	require.NoError(t, store.Close())
	require.NotEmpty(t, crashes)
	for _, crash := range crashes {
		store, err := openStore("data", newSizedFileSystem(crash.disk))
		require.NoError(t, err)
		for index := range crash.committedCount {
			stored, err := store.Read(backend.ClassLog, fmt.Append(nil, index))
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, stored.Bytes))
		}
		require.NoError(t, store.Close())
	}
}

// collectCrashesOfOpen opens and closes a store on memory. It returns disks that a power loss could leave: before
// each sync, some with a random half of the unsynced changes, and after each removal, one with no other unsynced change.
func collectCrashesOfOpen(t *testing.T, memory *crashableMemory) (disks []*vfs.MemFS) {
	const randomDisksPerSync = 8
	random := rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	store, err := openStore("data", newSizedFileSystem(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch operation.Kind {
		case errorfs.OpRemove:
			if disk := memory.CrashClone(vfs.CrashCloneCfg{}); disk.Remove(operation.Path) == nil {
				disks = append(disks, disk)
			}
		case errorfs.OpFileSync:
			for range randomDisksPerSync {
				disks = append(disks, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		default:
		}
		return nil
	}))))
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NotEmpty(t, disks)
	return disks
}

func requireKeyCount(t *testing.T, disks []*vfs.MemFS, expectedCount int) {
	for _, disk := range disks {
		store, err := openStore("data", newSizedFileSystem(disk))
		require.NoError(t, err)
		keyCount, err := readClass(t, store, backend.ClassControl)
		require.NoError(t, err)
		require.Equal(t, expectedCount, keyCount)
		require.NoError(t, store.Close())
	}
}

func TestPowerLossDuringCreationLeavesAStoreThatOpens(t *testing.T) {
	requireKeyCount(t, collectCrashesOfOpen(t, newCrashableMemory()), 0)
}

// Each reopening starts a new manifest, and so moves the marker.
func TestPowerLossDuringReopeningKeepsCommits(t *testing.T) {
	memory := newCrashableMemory()
	store, err := openStore("data", newSizedFileSystem(memory))
	require.NoError(t, err)
	fillClass(t, store, backend.ClassControl)
	require.NoError(t, store.Close())
	requireKeyCount(t, collectCrashesOfOpen(t, memory), testKeyCount)
}
