package index

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
)

func TestBackendReadCounts(t *testing.T) {
	store := newHookedBackend()
	previous := openIndex(t, store, 1, "")
	for number := 0; number < 400; number += 2 {
		previous.Apply(formatKey(number), []byte("value"), KindSet)
	}
	flushRange(t, previous, 0, 1, "value", KindSet, 1)
	name := writeManifest(t, previous)
	store.callCount.Store(0)
	x := openIndex(t, store, 2, name)
	require.EqualValues(t, 1, store.callCount.Swap(0), "Open reads only the manifest")

	_, _, ready := x.TryGet(formatKey(100))
	require.False(t, ready)
	_, found, err := x.Get(formatKey(101))
	require.NoError(t, err)
	require.False(t, found)
	require.EqualValues(t, 1, store.callCount.Swap(0), "the first lookup of an absent key reads one summary")

	require.NoError(t, x.Preload())
	store.callCount.Store(0)
	for number := 1; number < 400; number += 2 {
		_, found, ready := x.TryGet(formatKey(number))
		require.True(t, ready && !found, "key %d", number)
	}
	_, _, err = x.Get(formatKey(100))
	require.NoError(t, err)
	value, _, ready := x.TryGet(formatKey(100))
	require.True(t, ready)
	require.Equal(t, "value", string(value))
	require.EqualValues(t, 1, store.callCount.Load(), "only the present key reads a block")
}

func TestMissingOrCorruptValueIsAnError(t *testing.T) {
	store := newHookedBackend()
	previous := openIndex(t, store, 1, "")
	flushRange(t, previous, 0, 40, "value", KindSet, 1)
	name := writeManifest(t, previous)
	requireReadError := func(expected error) {
		x, err := newTestStore(store, getTinyOptions()).Open(0, 2, name)
		if err == nil {
			_, err = scanSnapshot(x.NewSnapshot(), false)
			for number := range 40 {
				_, found, err := x.Get(formatKey(number))
				require.True(t, found || err != nil, "R2: key %d reads as absent", number)
			}
		}
		require.ErrorIs(t, err, expected)
	}
	for _, key := range store.listKeys(t) {
		original, err := backend.GetReferenced(store, testPartition, key, false)
		require.NoError(t, err)
		require.NoError(t, store.Delete(testPartition, key))
		requireReadError(backend.ErrMissing)
		corrupted := bytes.Clone(original)
		corrupted[len(corrupted)/2] ^= 1
		require.NoError(t, store.Memory.Put(testPartition, key, corrupted))
		requireReadError(envelope.ErrCorrupt)
		require.NoError(t, store.Memory.Put(testPartition, key, original))
	}
}

func TestExpiredEntryDoesNotRevealOlderValue(t *testing.T) {
	x := openIndex(t, newHookedBackend(), 1, "")
	flushRange(t, x, 0, 1000, "old", KindSet, 1)
	flushRange(t, x, 0, 1, "expired", KindSetExpiring, 9)
	flushRange(t, x, 1, 2, "retained", KindSetExpiring, 10)
	mergeUntilIdle(t, x, 10)
	require.Equal(t, 2, x.GetStatistics().RunCount)
	contents := readContents(t, x)
	require.NotContains(t, contents, string(formatKey(0)))
	require.Equal(t, "retained", contents[string(formatKey(1))])
}

func TestEntryCountIsBoundedUnderChurn(t *testing.T) {
	const liveCount, batchSize = 1000, 50
	workloads := map[string]func(x *Index, first int, now clustermap.ClusterTime){
		"overwrite": func(x *Index, first int, now clustermap.ClusterTime) {
			flushRange(t, x, first%liveCount, first%liveCount+batchSize, "value", KindSet, now)
		},
		"delete": func(x *Index, first int, now clustermap.ClusterTime) {
			flushRange(t, x, first+liveCount, first+liveCount+batchSize, "value", KindSet, now)
			flushRange(t, x, first, first+batchSize, "", KindDelete, now)
		},
		"expire": func(x *Index, first int, now clustermap.ClusterTime) {
			flushRange(t, x, first, first+batchSize, "value", KindSetExpiring, now)
		},
	}
	for name, writeBatch := range workloads {
		store := newHookedBackend()
		x, err := newTestStore(store, GetDefaultOptions()).Open(0, 1, "")
		require.NoError(t, err)
		for now := range clustermap.ClusterTime(300) {
			writeBatch(x, int(now)*batchSize, now)
			mergeUntilIdle(t, x, now-liveCount/batchSize)
			commitManifest(t, x)
			require.NoError(t, x.CollectGarbage())
			require.Less(t, x.GetStatistics().EntryCount, int64(2*liveCount), name)
			require.Less(t, store.GetKeyCount(), 20, name)
		}
	}
}

func TestDeletingEverythingLeavesNoRun(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	flushRange(t, x, 0, 100, "value", KindSet, 1)
	flushRange(t, x, 0, 100, "", KindDelete, 1)
	mergeUntilIdle(t, x, 0)
	require.Equal(t, Statistics{}, x.GetStatistics())
	require.Empty(t, readContents(t, openIndex(t, store, 2, writeManifest(t, x))))
}

func TestMergeStopsOnCancelAndClose(t *testing.T) {
	x := openIndex(t, newHookedBackend(), 1, "")
	flushRange(t, x, 0, 100, "first", KindSet, 1)
	flushRange(t, x, 0, 100, "second", KindSet, 1)
	expected := readContents(t, x)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	require.ErrorIs(t, x.Merge(ctx, 0), context.Canceled)
	require.Equal(t, expected, readContents(t, x))
	x.Close()
	require.ErrorIs(t, x.Merge(context.Background(), 0), ErrClosed)
}

func TestLargeValue(t *testing.T) {
	options := GetDefaultOptions()
	x, err := newTestStore(newHookedBackend(), options).Open(0, 1, "")
	require.NoError(t, err)
	for number := range 3000 {
		x.Apply(formatKey(number), []byte(strings.Repeat("s", 100)), KindSet)
	}
	expected := strings.Repeat("l", backend.MaxValueBytes-options.ChunkBytes-options.BlockBytes-len(formatKey(0)))
	flushRange(t, x, 500, 503, expected, KindSet, 1)
	value, _, err := x.Get(formatKey(501))
	require.NoError(t, err)
	require.True(t, expected == string(value))
}

func TestEqualHashes(t *testing.T) {
	table := newMemtable(0)
	for _, key := range []string{"a", "b", "c", "b"} {
		table.insertEntry([]byte(key), 7, []byte(key), KindSet)
	}
	for _, key := range []string{"a", "b", "c"} {
		value, _ := table.findEntry([]byte(key), 7)
		require.Equal(t, key, string(value))
	}
	_, kind := table.findEntry([]byte("d"), 7)
	require.Equal(t, kindAbsent, kind)

	filter, err := new(filterBuilder).buildFilter(slices.Repeat([]uint64{7, 8}, 500))
	require.NoError(t, err)
	require.True(t, filter.Contains(7) && filter.Contains(8))
}

func TestCacheEvictsUnusedItems(t *testing.T) {
	const capacityBytes = 1 << 20
	items, hotKey := newCache(capacityBytes), cacheKey{id: 1}
	items.putItem(hotKey, []byte("hot"))
	retained := items.getItem(hotKey)
	for number := range uint64(100_000) {
		items.putItem(cacheKey{id: 2, item: number}, formatKey(int(number)))
		require.Equal(t, "hot", string(items.getItem(hotKey)))
	}
	itemCount := 0
	for number := range uint64(100_000) {
		if item := items.getItem(cacheKey{id: 2, item: 99_999 - number}); item != nil {
			require.Equal(t, formatKey(int(99_999-number)), item)
			itemCount++
		}
	}
	require.Positive(t, itemCount)
	require.Less(t, itemCount, capacityBytes/cacheItemOverheadBytes)
	require.Equal(t, "hot", string(retained))
}
