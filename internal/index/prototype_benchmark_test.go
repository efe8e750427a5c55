package index

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
)

// BenchmarkRowPerObject is a prototype of the rejected layout: one backend row for each object
// version. It is a lower bound, since it does not look up outcomes or later versions.
func BenchmarkRowPerObject(b *testing.B) {
	const entryCount = 500_000
	values := startBackendCluster(b)
	getRow := func(number int) (backend.Partition, string, []byte) {
		var item createEntry
		item.generateEntry(number)
		partition := backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(number % backendShardCount)}
		return partition, hex.EncodeToString(item.key[:3]) + string(item.key[6:]) + backend.EncodeDescending(1), item.value[:]
	}
	measureOperations(b, "create", entryCount, 256, func(number int) error {
		partition, key, value := getRow(number)
		if _, found, err := values.Get(partition, key, backend.GetOptions{}); found || err != nil {
			return fmt.Errorf("key %q: found=%t: %w", key, found, err)
		}
		return values.Put(partition, key, value)
	})
	measureOperations(b, "uncached lookup", 200_000, 64, func(number int) error {
		partition, key, expected := getRow(number * 7919 % entryCount)
		if value, _, err := values.Get(partition, key, backend.GetOptions{}); !bytes.Equal(value, expected) {
			return fmt.Errorf("key %q has value %x: %w", key, value, err)
		}
		return nil
	})
}

// BenchmarkRunFormat compares the run format with pebble/sstable on one segment of 32,768 entries.
func BenchmarkRunFormat(b *testing.B) {
	const entryCount, absentCount, repeatCount = 32 << 10, 1_000_000, 30
	items := make([]createEntry, entryCount)
	for number := range items {
		items[number].generateEntry(number)
	}
	slices.SortFunc(items, func(left, right createEntry) int { return bytes.Compare(left.key[:], right.key[:]) })
	measureWrites := func(name string, write func()) {
		startCPU := getProcessCPUTime(b)
		for range repeatCount {
			write()
		}
		b.Logf("%s: write %v CPU/entry", name, (getProcessCPUTime(b)-startCPU)/(entryCount*repeatCount))
	}
	measureAbsentKeys := func(name string, mayContain func(key []byte) bool) {
		var item createEntry
		start, positiveCount := time.Now(), 0
		for number := range absentCount {
			if item.generateEntry(entryCount + number); mayContain(item.key[:]) {
				positiveCount++
			}
		}
		b.Logf("%s: %v/key, %d positives in %d", name, time.Since(start)/absentCount, positiveCount, absentCount)
	}

	var written []*run
	measureWrites("run", func() {
		x, err := newTestStore(backendtest.NewMemory(), GetDefaultOptions()).Open(0, 1, "")
		require.NoError(b, err)
		writer := &runWriter{index: x, beforePut: func(int) error { return nil }}
		for index := range items {
			_ = writer.addEntry(&entry{key: items[index].key[:], value: items[index].value[:]}, hashKey(items[index].key[:]))
		}
		written, err = writer.finishRun()
		require.NoError(b, err)
	})
	measureAbsentKeys("run filter", func(key []byte) bool { return written[0].findSegment(key).mayContain(hashKey(key)) })

	for _, policy := range []bloom.FilterPolicy{10, 20} {
		var table *objstorage.MemObj
		name := fmt.Sprintf("sstable with %d-bit Bloom filter", policy)
		measureWrites(name, func() {
			table = &objstorage.MemObj{}
			writer := sstable.NewWriter(table, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4, Compression: sstable.NoCompression, FilterPolicy: policy})
			for index := range items {
				_ = writer.Set(items[index].key[:], items[index].value[:])
			}
			require.NoError(b, writer.Close())
		})
		builder := policy.NewWriter(sstable.TableFilter)
		for index := range items {
			builder.AddKey(items[index].key[:])
		}
		filter := builder.Finish(nil)
		measureAbsentKeys(name, func(key []byte) bool { return policy.MayContain(sstable.TableFilter, filter, key) })
		reader, err := sstable.NewReader(context.Background(), table, sstable.ReaderOptions{})
		require.NoError(b, err)
		require.NoError(b, reader.Close())
	}
}
