package diskstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

const testKeyCount = 20

func getTestOptions() Options {
	options := GetDefaultOptions()
	options.UsageInterval, options.MaintenanceInterval, options.ReservedBytes = time.Millisecond, time.Millisecond, 0
	return options
}

func tryOpenStore(directory string, options Options) (*Store, error) {
	runtime := sched.NewSystem()
	return Open(directory, Dependencies{Runtime: runtime, Queue: diskio.NewThreadQueue(runtime), Logger: slog.New(slog.DiscardHandler)}, options)
}

func openStore(t testing.TB, directory string, options Options) *Store {
	store, err := tryOpenStore(directory, options)
	require.NoError(t, err)
	return store
}

func buildMutations(count int, getValueBytes func(index int) int) (mutations []localstore.Mutation) {
	for index := range count {
		mutations = append(mutations, localstore.Mutation{Key: fmt.Appendf(nil, "key/%03d", index), Value: bytes.Repeat([]byte{byte(index)}, getValueBytes(index))})
	}
	return mutations
}

func buildSmallMutations() []localstore.Mutation {
	return buildMutations(testKeyCount, func(index int) int { return index * index * 400 })
}

func requireContents(t *testing.T, store *Store, class backend.Class, expected []localstore.Mutation) {
	var expectedKeys, actualKeys []string
	for _, mutation := range expected {
		expectedKeys = append(expectedKeys, string(mutation.Key))
		value, err := store.Read(class, mutation.Key)
		require.NoError(t, err)
		require.True(t, bytes.Equal(mutation.Value, value.Bytes), "key %s", mutation.Key)
		value.Release()
		if cached := store.ReadCached(class, mutation.Key); cached != nil {
			require.True(t, bytes.Equal(mutation.Value, cached.Bytes), "key %s", mutation.Key)
		}
	}
	require.NoError(t, store.ScanKeys(class, func(key string) error {
		actualKeys = append(actualKeys, key)
		return nil
	}))
	require.ElementsMatch(t, expectedKeys, actualKeys)
}

func TestClassesKeepTheirOwnKeysAcrossRestart(t *testing.T) {
	directory, mutations := t.TempDir(), buildSmallMutations()
	store := openStore(t, directory, getTestOptions())
	for class := range backendrpc.ClassCount {
		require.NoError(t, store.Commit(backend.Class(class), mutations[class:]))
		requireContents(t, store, backend.Class(class), mutations[class:])
	}
	require.NoError(t, store.Close())
	store = openStore(t, directory, getTestOptions())
	for class := range backendrpc.ClassCount {
		requireContents(t, store, backend.Class(class), mutations[class:])
	}
	require.NoError(t, store.Close())
}

// writeDatabase leaves the first half of mutations in tables, and the second in the write-ahead log.
func writeDatabase(t *testing.T, path string, mutations []localstore.Mutation) {
	database, err := pebble.Open(path, buildPebbleOptions(vfs.Default, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	for index, mutation := range mutations {
		require.NoError(t, database.Set(mutation.Key, mutation.Value, pebble.NoSync))
		if index == len(mutations)/2 {
			require.NoError(t, database.Flush())
		}
	}
	require.NoError(t, database.Close())
}

func TestPebbleDatabasesAreImportedOnce(t *testing.T) {
	directory := t.TempDir()
	contents := [...][]localstore.Mutation{
		backend.ClassControl: nil,
		backend.ClassLog:     buildSmallMutations(),
		backend.ClassIndex:   buildMutations(3, func(int) int { return importCommitBytes }),
	}
	// An earlier import was interrupted after its first keys.
	store := openStore(t, directory, getTestOptions())
	require.NoError(t, store.Commit(backend.ClassLog, contents[backend.ClassLog][:10]))
	require.NoError(t, store.Close())
	contents[backend.ClassControl] = buildSmallMutations()[:3]
	for class, mutations := range contents {
		if class == int(backend.ClassLog) {
			mutations = mutations[5:]
		}
		writeDatabase(t, filepath.Join(directory, settingsByClass[class].directoryName), mutations)
	}
	for range 2 {
		store = openStore(t, directory, getTestOptions())
		for class, mutations := range contents {
			requireContents(t, store, backend.Class(class), mutations)
			require.NoError(t, store.Commit(backend.Class(class), []localstore.Mutation{{Key: mutations[0].Key, Remove: true}}))
			contents[class] = mutations[1:]
		}
		require.NoError(t, store.Close())
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestCorruptPebbleDatabaseIsRefusedAndKept(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.blob"} {
		directory := t.TempDir()
		writeDatabase(t, filepath.Join(directory, "log"), buildSmallMutations())
		paths, err := filepath.Glob(filepath.Join(directory, "log", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		contents, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		contents[20] ^= 1
		require.NoError(t, os.WriteFile(paths[0], contents, 0o600))
		_, err = tryOpenStore(directory, getTestOptions())
		require.ErrorIs(t, err, backendrpc.ErrCorrupt, pattern)
		require.FileExists(t, paths[0])
	}
}
