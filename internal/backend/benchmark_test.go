package backend_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
)

const indexValueBytes = 64 << 10

func getProcessUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// measureCalls reports latency, and the CPU time and disk writes of the client and all three replicas.
func measureCalls(b *testing.B, concurrency int, call func(index int) error) {
	latencies := make([]time.Duration, b.N)
	startCPUTime, startWrittenBytes := getProcessUsage(b)
	b.ResetTimer()
	require.NoError(b, sched.RunParallel(sched.NewSystem(), b.N, concurrency, func(index int) error {
		start := time.Now()
		err := call(index)
		latencies[index] = time.Since(start)
		return err
	}))
	b.StopTimer()
	cpuTime, writtenBytes := getProcessUsage(b)
	slices.Sort(latencies)
	b.ReportMetric(float64((cpuTime-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(writtenBytes-startWrittenBytes)/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func startBenchmarkCluster(b *testing.B) backend.Backend {
	store := startDiskCluster(b, backend.ModelOrdered)
	putKeys(b, store, logPartition, "first")
	return store
}

func BenchmarkFenceGet(b *testing.B) {
	for _, concurrency := range []int{1, 16} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			store := startBenchmarkCluster(b)
			measureCalls(b, concurrency, func(int) error {
				_, _, err := store.Get(logPartition, "fence", backend.GetOptions{})
				return err
			})
		})
	}
}

func BenchmarkLogPut(b *testing.B) {
	for _, load := range []struct{ concurrency, valueBytes int }{{1, 300}, {8, 4 << 10}} {
		b.Run(fmt.Sprintf("concurrency=%d/bytes=%d", load.concurrency, load.valueBytes), func(b *testing.B) {
			store, value := startBenchmarkCluster(b), make([]byte, load.valueBytes)
			measureCalls(b, load.concurrency, func(index int) error {
				return store.Put(logPartition, "log/"+backend.EncodeDescending(uint64(index)), value)
			})
		})
	}
}

func getIndexLocation(index int) (backend.Partition, string) {
	return backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(index / 16 % 256)}, fmt.Sprintf("run/%08d", index)
}

func newIndexWriter(store backend.Backend) func(index int) error {
	value := make([]byte, indexValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return func(index int) error {
		partition, key := getIndexLocation(index)
		return store.Put(partition, key, value)
	}
}

func BenchmarkIndexPut(b *testing.B) { measureCalls(b, 16, newIndexWriter(startBenchmarkCluster(b))) }

// BenchmarkIndexGet reads 4 KiB ranges of 768 MiB of values.
func BenchmarkIndexGet(b *testing.B) {
	const valueCount, rangeBytes = 12 << 10, 4 << 10
	store := startBenchmarkCluster(b)
	require.NoError(b, sched.RunParallel(sched.NewSystem(), valueCount, 16, newIndexWriter(store)))
	b.Run("concurrency=16", func(b *testing.B) {
		measureCalls(b, 16, func(int) error {
			partition, key := getIndexLocation(rand.IntN(valueCount))
			_, _, err := store.Get(partition, key, backend.GetOptions{KnownToExist: true, Offset: rand.IntN(indexValueBytes - rangeBytes), Length: rangeBytes})
			return err
		})
	})
}

// BenchmarkCommitBesideIndexReads makes a log put and a fence get while 1,000 reads of the index are pending.
func BenchmarkCommitBesideIndexReads(b *testing.B) {
	const valueCount, readerCount = 1 << 10, 1000
	store, value := startBenchmarkCluster(b), make([]byte, 4<<10)
	require.NoError(b, sched.RunParallel(sched.NewSystem(), valueCount, 16, newIndexWriter(store)))
	var readers sync.WaitGroup
	var readCount atomic.Int64
	var isDone atomic.Bool
	for range readerCount {
		readers.Go(func() {
			for !isDone.Load() {
				partition, key := getIndexLocation(rand.IntN(valueCount))
				if _, _, err := store.Get(partition, key, backend.GetOptions{KnownToExist: true, Length: 1 << 10}); err == nil {
					readCount.Add(1)
				}
			}
		})
	}
	measureCalls(b, 1, func(index int) error {
		if err := store.Put(logPartition, "log/"+backend.EncodeDescending(uint64(index)), value); err != nil {
			return err
		}
		_, _, err := store.Get(logPartition, "fence", backend.GetOptions{})
		return err
	})
	b.ReportMetric(float64(readCount.Load())/b.Elapsed().Seconds(), "reads/s")
	isDone.Store(true)
	readers.Wait()
}
