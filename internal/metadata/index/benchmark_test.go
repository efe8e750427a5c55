package index

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

const (
	// createsPerFlush is the number of creates in 32 MB of log.
	createsPerFlush = 160_000
	// networkDelay is added to each read in the latency measurements.
	networkDelay = 1500 * time.Microsecond
)

// fileBackend keeps values in unsynced files, so that they are not on the measured heap. It implements only Put and Get.
type fileBackend struct {
	backend.Backend
	directory string
	readDelay time.Duration
}

func (f *fileBackend) getPath(partition backend.Partition, key string) string {
	return filepath.Join(f.directory, partition.Name+"-"+url.PathEscape(key))
}

func (f *fileBackend) Put(partition backend.Partition, key string, value []byte) error {
	return os.WriteFile(f.getPath(partition, key), value, 0o600)
}

func (f *fileBackend) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	time.Sleep(f.readDelay)
	if options.Length == 0 {
		value, err := os.ReadFile(f.getPath(partition, key))
		return value, true, err
	}
	file, err := os.Open(f.getPath(partition, key))
	if err != nil {
		return nil, false, err
	}
	value := make([]byte, options.Length)
	_, err = file.ReadAt(value, int64(options.Offset))
	return value, true, errors.Join(err, file.Close())
}

func copyToFiles(b *testing.B, source backend.Backend) *fileBackend {
	files := &fileBackend{directory: b.TempDir()}
	keys, err := backend.ListAll(source, testPartition, "", "")
	require.NoError(b, err)
	for _, key := range keys {
		value, err := backend.GetReferenced(source, testPartition, key, true)
		require.NoError(b, err)
		require.NoError(b, files.Put(testPartition, key, value))
	}
	return files
}

// createEntry holds the 70-byte key, 86-byte outcome key and 100-byte value of one create.
type createEntry struct {
	key        [70]byte
	outcomeKey [86]byte
	value      [100]byte
}

func (c *createEntry) generateEntry(number int) {
	var digest [32]byte
	for offset := 0; offset < len(digest); offset += 8 {
		binary.LittleEndian.PutUint64(digest[offset:], uint64(number))
		binary.LittleEndian.PutUint64(digest[offset:], xxh3.Hash(digest[:offset+8]))
	}
	copy(c.key[:], "o\x00\x00\x00\x01/")
	hex.Encode(c.key[6:], digest[:])
	copy(c.outcomeKey[copy(c.outcomeKey[:], c.key[:]):], digest[:])
	c.outcomeKey[0] = 'r'
	copy(c.value[:], digest[:])
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readMebibytes(name string) float64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / (1 << 20)
}

func getLiveHeapMebibytes() float64 {
	debug.FreeOSMemory()
	return readMebibytes("/gc/heap/live:bytes")
}

// fillShards creates entryCount entries in shardCount shards while flushes and merges run, and returns the manifests.
func fillShards(b *testing.B, values backend.Backend, shardCount, entryCount, flushInterval int) []string {
	options := GetDefaultOptions()
	options.MergeBytesPerSecond = 1 << 40
	store, shards, manifests := newTestStore(values, options), make([]*Index, shardCount), make([]string, shardCount)
	for shard := range shards {
		var err error
		shards[shard], err = store.Open(clustermap.ShardID(shard), 1, "")
		require.NoError(b, err)
	}
	var flushes, merges sync.WaitGroup
	startFlush := func() {
		flushes.Wait()
		for shard, x := range shards {
			x.Freeze()
			flushes.Go(func() {
				require.NoError(b, x.Flush(1, nil))
				manifests[shard] = commitManifest(b, x)
				require.NoError(b, x.CollectGarbage())
				merges.Go(func() { mergeUntilIdle(b, x, 0) })
			})
		}
	}
	latencies, startCPU := hdrhistogram.New(1, int64(time.Minute), 2), getProcessCPUTime(b)
	var item createEntry
	blockedCount := 0
	for number := range entryCount {
		item.generateEntry(number)
		x, start := shards[number%shardCount], time.Now()
		_, _, isOutcomeReady := x.TryGet(item.outcomeKey[:])
		if _, _, ready := x.TryGet(item.key[:]); !ready || !isOutcomeReady {
			blockedCount++
		}
		x.Apply(item.key[:], item.value[:], KindSet)
		_ = latencies.RecordValue(int64(time.Since(start)))
		if (number+1)%flushInterval == 0 {
			// The generator is far faster than a real owner, so it waits for the merges that it has caused.
			flushes.Wait()
			merges.Wait()
			startFlush()
		}
	}
	for range 2 {
		flushes.Wait()
		merges.Wait()
		startFlush()
	}
	flushes.Wait()
	merges.Wait()
	statistics := store.GetStatistics()
	b.Logf("fill: %.2f us CPU/create, %.0f bytes written/create, %d runs/shard, %d false positives; foreground mean=%.2f p99=%.1f p99.99=%.0f max=%.0f us",
		float64(getProcessCPUTime(b)-startCPU)/1e3/float64(entryCount), float64(statistics.FlushedBytes+statistics.MergedBytes)/float64(entryCount),
		shards[0].GetStatistics().RunCount, blockedCount, latencies.Mean()/1e3,
		float64(latencies.ValueAtQuantile(99))/1e3, float64(latencies.ValueAtQuantile(99.99))/1e3, float64(latencies.Max())/1e3)
	return manifests
}

// openCopies opens one manifest of shard 0 copyCount times. The copies share only the cache, like different shards.
func openCopies(b *testing.B, store *Store, manifest string, copyCount int) []*Index {
	copies := make([]*Index, copyCount)
	require.NoError(b, sched.RunParallel(store.runtime, copyCount, copyCount, func(index int) (err error) {
		copies[index], err = store.Open(0, 2, manifest)
		return err
	}))
	return copies
}

func measureTakeover(b *testing.B, values *fileBackend, manifest string, copyCount int) []*Index {
	values.readDelay = networkDelay
	defer func() { values.readDelay = 0 }()
	store := newTestStore(values, GetDefaultOptions())
	startHeap, start := getLiveHeapMebibytes(), time.Now()
	copies := openCopies(b, store, manifest, copyCount)
	openTime := time.Since(start)
	require.NoError(b, sched.RunParallel(store.runtime, copyCount, copyCount, func(index int) error {
		var item createEntry
		item.generateEntry(index)
		_, _, err := copies[index].Get(item.key[:])
		return err
	}))
	lookupTime := time.Since(start)
	require.NoError(b, sched.RunParallel(store.runtime, copyCount, copyCount, func(index int) error { return copies[index].Preload() }))
	preloadTime, entryCount := time.Since(start), int64(copyCount)*copies[0].GetStatistics().EntryCount
	b.Logf("takeover of %d shards, %d entries: open=%v first lookup=%v preload=%v, %.2f bytes of heap/entry",
		copyCount, entryCount, openTime, lookupTime, preloadTime, (getLiveHeapMebibytes()-startHeap)*(1<<20)/float64(entryCount))
	return copies
}

// measureLookups checks lookups of present keys. drawNumber returns an entry number.
func measureLookups(b *testing.B, name string, shards []*Index, drawNumber func() int) {
	const lookupCount = 1_500_000
	var item createEntry
	latencies := hdrhistogram.New(1, int64(time.Minute), 2)
	startCPU, startReadCount := getProcessCPUTime(b), shards[0].store.GetStatistics().ReadCount
	for iteration := range lookupCount {
		item.generateEntry(drawNumber())
		start := time.Now()
		value, _, err := shards[iteration%len(shards)].Get(item.key[:])
		_ = latencies.RecordValue(int64(time.Since(start)))
		if string(value) != string(item.value[:]) {
			b.Fatalf("key %q has value %x, error %v", item.key, value, err)
		}
	}
	b.Logf("%s lookups: %.2f us CPU each, %.3f reads each, p50=%.1f p99=%.1f us", name,
		float64(getProcessCPUTime(b)-startCPU)/1e3/lookupCount, float64(shards[0].store.GetStatistics().ReadCount-startReadCount)/lookupCount,
		float64(latencies.ValueAtQuantile(50))/1e3, float64(latencies.ValueAtQuantile(99))/1e3)
}

// measureListing reads 64 keys from each of 32 shards, which is twice their share of a page of 1,000 keys.
func measureListing(b *testing.B, values *fileBackend, shards []*Index) {
	const pageCount, shardCount = 20, 32
	values.readDelay = networkDelay
	defer func() { values.readDelay = 0 }()
	start, startCPU := time.Now(), getProcessCPUTime(b)
	for page := range pageCount {
		require.NoError(b, sched.RunParallel(shards[0].store.runtime, shardCount, shardCount, func(shard int) error {
			var item createEntry
			item.generateEntry(page*shardCount + shard)
			snapshot := shards[shard%len(shards)].NewSnapshot()
			defer snapshot.Close()
			iterator := snapshot.NewIterator(nil, false)
			for keyCount, valid := 1, iterator.SeekGE(item.key[:]); valid && keyCount < 64; keyCount++ {
				valid = iterator.Next()
			}
			return iterator.Err()
		}))
	}
	b.Logf("uncached listing page: %v, %v CPU", time.Since(start)/pageCount, (getProcessCPUTime(b)-startCPU)/pageCount)
}

// measureFullMerge merges every run of x at the default rate limit, while creates arrive at 20,000 per second.
func measureFullMerge(b *testing.B, x *Index) {
	x.store.options.MaxGarbagePercent = 0
	var merge sync.WaitGroup
	var finished atomic.Bool
	merge.Go(func() {
		defer finished.Store(true)
		require.NoError(b, x.Merge(context.Background(), 0))
	})
	var item createEntry
	latencies, mergeStart, peakMebibytes := hdrhistogram.New(1, int64(time.Minute), 2), time.Now(), 0.0
	for number := 1 << 40; !finished.Load(); number++ {
		item.generateEntry(number)
		start := time.Now()
		x.TryGet(item.key[:])
		x.Apply(item.key[:], item.value[:], KindSet)
		_ = latencies.RecordValue(int64(time.Since(start)))
		if number%20 == 0 {
			peakMebibytes = max(peakMebibytes, readMebibytes("/memory/classes/total:bytes")-readMebibytes("/memory/classes/heap/released:bytes"))
			time.Sleep(time.Millisecond)
		}
	}
	merge.Wait()
	b.Logf("full merge: %v, peak process memory %.0f MiB, live heap afterwards %.0f MiB; foreground p99=%.1f p99.99=%.0f max=%.0f us",
		time.Since(mergeStart), peakMebibytes, getLiveHeapMebibytes(),
		float64(latencies.ValueAtQuantile(99))/1e3, float64(latencies.ValueAtQuantile(99.99))/1e3, float64(latencies.Max())/1e3)
}

// BenchmarkDepth measures one shard of an owner that has ten. Run it with -benchtime=1x -v; it needs 4 GB of disk.
func BenchmarkDepth(b *testing.B) {
	for _, scale := range []struct{ entryCount, copyCount int }{{1_000_000, 50}, {12_000_000, 10}} {
		b.Run(fmt.Sprintf("entries=%d", scale.entryCount), func(b *testing.B) {
			filled := backendtest.NewMemory()
			manifest := fillShards(b, filled, 1, scale.entryCount, createsPerFlush/10)[0]
			values := copyToFiles(b, filled)
			shards := measureTakeover(b, values, manifest, scale.copyCount)
			random := rand.New(rand.NewPCG(1, 2))
			zipf := rand.NewZipf(random, 1.01, 1, uint64(scale.entryCount-1))
			measureLookups(b, "Zipf", shards[:1], func() int { return int(zipf.Uint64()) })
			measureLookups(b, "uniform", shards, func() int { return random.IntN(scale.entryCount) })
			measureListing(b, values, shards)
			measureFullMerge(b, shards[0])
			runtime.KeepAlive(shards)
		})
	}
}

// BenchmarkCreate measures the write cost of an owner with many shards. Run it with -benchtime=1x -v.
func BenchmarkCreate(b *testing.B) {
	for _, shardCount := range []int{10, 256} {
		b.Run(fmt.Sprintf("shards=%d", shardCount), func(b *testing.B) {
			fillShards(b, backendtest.NewMemory(), shardCount, 10_000_000, createsPerFlush)
		})
	}
}
