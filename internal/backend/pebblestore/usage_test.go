package pebblestore

import (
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

func TestUsedBytesCountStoredValuesAfterRestart(t *testing.T) {
	const valueBytes, valueCount = 1 << 20, 24
	directory := t.TempDir()
	reopenStore := func(store *Store) *Store {
		if store != nil {
			require.NoError(t, store.Close())
		}
		store, err := openStore(directory, vfs.Default)
		require.NoError(t, err)
		return store
	}
	store := reopenStore(reopenStore(nil))
	emptyBytes := store.GetUsage().UsedBytes
	require.Positive(t, emptyBytes)
	var removals []localstore.Mutation
	for index := range valueCount {
		key := []byte{byte(index)}
		require.NoError(t, store.Commit(backend.ClassIndex, []localstore.Mutation{{Key: key, Value: make([]byte, valueBytes)}}))
		removals = append(removals, localstore.Mutation{Key: key, Remove: true})
	}
	store = reopenStore(reopenStore(store))
	require.InDelta(t, emptyBytes+valueBytes*valueCount, store.GetUsage().UsedBytes, valueBytes)
	require.NoError(t, store.Commit(backend.ClassIndex, removals))
	require.NoError(t, store.databases[backend.ClassIndex].Compact(t.Context(), []byte{0}, []byte{valueCount}, false))
	store = reopenStore(reopenStore(store))
	require.InDelta(t, emptyBytes, store.GetUsage().UsedBytes, valueBytes)
	require.NoError(t, store.Close())
}

func TestSpaceIsLowLongBeforeAnyClassIsRefused(t *testing.T) {
	reservedBytes := uint64(GetDefaultOptions().ReservedBytes)
	for _, expected := range []struct {
		availableBytes    uint64
		level             backend.SpaceLevel
		refusedClassCount int
	}{
		{2 * reservedBytes, backend.SpaceSufficient, 0}, {reservedBytes - 1, backend.SpaceLow, 0}, {reservedBytes / ballastDivisor, backend.SpaceLow, 0},
		{reservedBytes / 16, backend.SpaceExhausted, 0}, {reservedBytes/16 - 1, backend.SpaceExhausted, 1},
		{reservedBytes/32 - 1, backend.SpaceExhausted, 2}, {0, backend.SpaceExhausted, 3},
	} {
		fileSystem := newSizedFileSystem(vfs.NewMem())
		fileSystem.availableBytes.Store(expected.availableBytes)
		store, err := openStore("data", fileSystem)
		require.NoError(t, err)
		require.Equal(t, expected.level, store.GetUsage().Level, "%+v", expected)
		for rank, class := range []backend.Class{backend.ClassIndex, backend.ClassLog, backend.ClassControl} {
			if err := store.CheckSpace(class); rank < expected.refusedClassCount {
				require.ErrorIs(t, err, backendrpc.ErrDiskFull, "%+v", expected)
			} else {
				require.NoError(t, err, "%+v", expected)
			}
		}
		require.NoError(t, store.Close())
	}
}

func TestQuotaScalesTheReserve(t *testing.T) {
	for quotaBytes, expectedLevel := range map[int64]backend.SpaceLevel{400 << 20: backend.SpaceSufficient, 300 << 20: backend.SpaceLow} {
		directory, options := t.TempDir(), GetDefaultOptions()
		options.MaxUsedBytes = quotaBytes
		path := filepath.Join(directory, "other")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Truncate(path, 210<<20))
		store, err := Open(directory, options, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		usage := store.GetUsage()
		require.Equal(t, quotaBytes, usage.UsedBytes+usage.AvailableBytes)
		require.Equal(t, expectedLevel, usage.Level, "%+v", usage)
		require.NoError(t, store.CheckSpace(backend.ClassIndex))
		require.NoError(t, store.Close())
	}
}

func TestBallastIsReleasedOnFullDiskAndRestored(t *testing.T) {
	directory, fileSystem := t.TempDir(), newSizedFileSystem(vfs.Default)
	store, err := openStore(directory, fileSystem)
	require.NoError(t, err)
	hasBallast := func() bool {
		var stat syscall.Stat_t
		return syscall.Stat(filepath.Join(directory, ballastName), &stat) == nil && stat.Blocks*statBlockBytes >= GetDefaultOptions().ReservedBytes/ballastDivisor
	}
	require.True(t, hasBallast())
	fileSystem.availableBytes.Store(0)
	require.Eventually(t, func() bool { return !hasBallast() }, time.Minute, time.Millisecond)
	fileSystem.availableBytes.Store(1 << 40)
	require.Eventually(t, hasBallast, time.Minute, time.Millisecond)
	require.NoError(t, store.Close())
}

func TestFailingFlushIsReported(t *testing.T) {
	var isFailing atomic.Bool
	store, err := openStore("data", newSizedFileSystem(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate && filepath.Ext(operation.Path) == ".sst" {
			return syscall.EIO
		}
		return nil
	}))))
	require.NoError(t, err)
	fillClass(t, store, backend.ClassIndex)
	isFailing.Store(true)
	flushed, err := store.databases[backend.ClassIndex].AsyncFlush()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return store.GetUsage().BackgroundError != "" }, time.Minute, time.Millisecond)
	isFailing.Store(false)
	<-flushed
	require.NoError(t, store.Close())
}
