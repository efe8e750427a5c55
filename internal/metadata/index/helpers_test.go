package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

var (
	errInjected   = errors.New("injected backend failure")
	testPartition = backend.Partition{Class: backend.ClassIndex, Name: "0"}
)

// hookedBackend counts calls, checks R1, and lets a test delay or fail each call.
type hookedBackend struct {
	*backendtest.Memory
	// hook, if set, is called before each call with "put", "get", "delete" or
	// "list". A put that it fails is applied nevertheless.
	hook      func(operation string) error
	callCount atomic.Int64
	putValues sync.Map
}

func newHookedBackend() *hookedBackend { return &hookedBackend{Memory: backendtest.NewMemory()} }

func (b *hookedBackend) callHook(operation string) error {
	b.callCount.Add(1)
	if b.hook == nil {
		return nil
	}
	return b.hook(operation)
}

func (b *hookedBackend) Put(partition backend.Partition, key string, value []byte) error {
	if previous, found := b.putValues.Swap(partition.Name+"/"+key, value); found && !bytes.Equal(previous.([]byte), value) {
		panic(fmt.Sprintf("R1 violation: key %q was put with two values", key))
	}
	return errors.Join(b.callHook("put"), b.Memory.Put(partition, key, value))
}

func (b *hookedBackend) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	if err := b.callHook("get"); err != nil {
		return nil, false, err
	}
	return b.Memory.Get(partition, key, options)
}

func (b *hookedBackend) Delete(partition backend.Partition, keys ...string) error {
	if err := b.callHook("delete"); err != nil {
		return err
	}
	return b.Memory.Delete(partition, keys...)
}

func (b *hookedBackend) List(partition backend.Partition, prefix, after string, limit int) ([]string, error) {
	if err := b.callHook("list"); err != nil {
		return nil, err
	}
	return b.Memory.List(partition, prefix, after, limit)
}

func (b *hookedBackend) listKeys(t require.TestingT) []string {
	keys, err := backend.ListAll(b.Memory, testPartition, "", "")
	require.NoError(t, err)
	return keys
}

// getTinyOptions returns options with which a few dozen entries fill several segments.
func getTinyOptions() Options {
	options := GetDefaultOptions()
	options.CacheBytes, options.BlockBytes, options.ChunkBytes, options.SegmentEntryCount = 128<<10, 24, 80, 12
	options.MergeRatio, options.MinRunBytes, options.MaxRunCount, options.OrphanScanInterval = 2, 256, 5, 0
	options.MergeBytesPerSecond, options.MaxDirectoryBytes = 1<<40, 48
	return options
}

func newTestStore(store backend.Backend, options Options) *Store {
	return NewStore(sched.NewSystem(), store, options, slog.New(slog.DiscardHandler))
}

// openIndex opens shard 0 in a new Store, as another process would.
func openIndex(t require.TestingT, store backend.Backend, epoch clustermap.Version, manifest string) *Index {
	opened, err := newTestStore(store, getTinyOptions()).Open(0, epoch, manifest)
	require.NoError(t, err)
	return opened
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "key/%06d", number) }

// flushRange applies one mutation to the keys numbered first through end-1, and flushes at the time now.
func flushRange(t require.TestingT, x *Index, first, end int, value string, kind Kind, now clustermap.ClusterTime) {
	for number := first; number < end; number++ {
		x.Apply(formatKey(number), []byte(value), kind)
	}
	require.True(t, x.Freeze())
	require.NoError(t, x.Flush(now, nil))
}

func mergeUntilIdle(t require.TestingT, x *Index, expireBefore clustermap.ClusterTime) {
	for x.NeedsMerge(expireBefore) {
		require.NoError(t, x.Merge(context.Background(), expireBefore))
	}
}

func writeManifest(t require.TestingT, x *Index) string {
	name, err := x.WriteManifest()
	require.NoError(t, err)
	return name
}

func commitManifest(t require.TestingT, x *Index) string {
	name := writeManifest(t, x)
	x.MarkCommitted(name)
	return name
}

func scanSnapshot(snapshot *Snapshot, background bool) (map[string]string, error) {
	iterator := snapshot.NewIterator(nil, background)
	defer iterator.Close()
	contents := map[string]string{}
	for valid := iterator.SeekGE(nil); valid; valid = iterator.Next() {
		contents[string(iterator.Key())] = string(iterator.Value())
	}
	return contents, iterator.Err()
}

func readContents(t require.TestingT, x *Index) map[string]string {
	snapshot := x.NewSnapshot()
	defer snapshot.Close()
	contents, err := scanSnapshot(snapshot, true)
	require.NoError(t, err)
	return contents
}
