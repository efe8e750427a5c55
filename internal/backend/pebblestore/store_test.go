package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
)

const testKeyCount = 20

// sizedFileSystem reports an adjustable amount of free space.
type sizedFileSystem struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func newSizedFileSystem(inner vfs.FS) *sizedFileSystem {
	fileSystem := &sizedFileSystem{FS: inner}
	fileSystem.availableBytes.Store(1 << 40)
	return fileSystem
}

func (f *sizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 1 << 41}, nil
}

func openStore(directory string, fileSystem vfs.FS) (*Store, error) {
	options := GetDefaultOptions()
	options.FileSystem, options.UsageInterval = fileSystem, time.Millisecond
	return Open(directory, options, slog.New(slog.DiscardHandler))
}

func buildMutation(index int) localstore.Mutation {
	return localstore.Mutation{Key: fmt.Appendf(nil, "key/%02d", index), Value: bytes.Repeat([]byte{byte(index)}, index*index*400)}
}

func fillClass(t *testing.T, store *Store, class backend.Class) {
	for index := range testKeyCount {
		require.NoError(t, store.Commit(class, []localstore.Mutation{buildMutation(index)}))
	}
}

// readClass returns the number of keys, and fails the test on a wrong value.
func readClass(t *testing.T, store *Store, class backend.Class) (keyCount int, err error) {
	err = store.ScanKeys(class, func(key []byte) error {
		expected := buildMutation(keyCount)
		require.Equal(t, expected.Key, key)
		keyCount++
		value, err := store.Read(class, key)
		if err == nil {
			require.True(t, bytes.Equal(expected.Value, value.Bytes), "key %s", key)
		}
		return err
	})
	return keyCount, err
}

func TestCorruptFileIsAnError(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.blob"} {
		directory := t.TempDir()
		store, err := openStore(directory, vfs.Default)
		require.NoError(t, err)
		fillClass(t, store, backend.ClassLog)
		require.NoError(t, store.databases[backend.ClassLog].Flush())
		require.NoError(t, store.Close())
		paths, err := filepath.Glob(filepath.Join(directory, "log", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[20] ^= 1
			require.NoError(t, os.WriteFile(path, contents, 0o600))
		}
		if store, err = openStore(directory, vfs.Default); err == nil {
			_, err = readClass(t, store, backend.ClassLog)
			err = errors.Join(err, store.Close())
		}
		require.ErrorIs(t, err, backendrpc.ErrCorrupt, pattern)
	}
}

func TestCommitResumesAfterENOSPC(t *testing.T) {
	var isFull atomic.Bool
	failed := make(chan struct{}, 1)
	fileSystem := newSizedFileSystem(nil)
	fileSystem.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind != errorfs.OpFileWrite && operation.Kind != errorfs.OpFileWriteAt) || !isFull.Load() {
			return nil
		}
		select {
		case failed <- struct{}{}:
		default:
		}
		return syscall.ENOSPC
	}))
	store, err := openStore("data", fileSystem)
	require.NoError(t, err)
	fillClass(t, store, backend.ClassLog)
	fileSystem.availableBytes.Store(0)
	isFull.Store(true)
	committed := make(chan error)
	go func() {
		committed <- store.Commit(backend.ClassLog, []localstore.Mutation{buildMutation(testKeyCount)})
	}()
	<-failed
	require.Eventually(t, func() bool { return errors.Is(store.CheckSpace(backend.ClassControl), backendrpc.ErrDiskFull) }, time.Minute, time.Millisecond)
	_, err = store.Read(backend.ClassLog, buildMutation(testKeyCount-1).Key)
	require.NoError(t, err)
	isFull.Store(false)
	fileSystem.availableBytes.Store(1 << 40)
	require.NoError(t, <-committed)
	keyCount, err := readClass(t, store, backend.ClassLog)
	require.NoError(t, err)
	require.Equal(t, testKeyCount+1, keyCount)
	require.NoError(t, store.Close())
}
