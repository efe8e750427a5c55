package extent_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/platform/sched"
	"tenure/internal/storage"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/filedisk"
)

// The benchmarks run two clients and three servers in one process, over TCP and on real files.
// Give them a count, such as -benchtime=50000x, to bound the disk space that they take.

type benchmarkCluster struct {
	runtime sched.Runtime
	clients [2]*extent.Client
	data    []byte
}

func startBenchmarkCluster(b testing.TB, configure func(*extent.Options)) *benchmarkCluster {
	c := &benchmarkCluster{runtime: sched.NewSystem(), data: make([]byte, 64<<20)}
	_, _ = rand.Read(c.data)
	logger, watcher := slog.New(slog.DiscardHandler), clustermaptest.NewWatcher(c.runtime, &clustermap.Map{Version: 1, NextVolumeID: 1})
	createTransport := func(loops *eventloop.Pool, nodeName string) *tcp.Transport {
		options := tcp.GetDefaultOptions()
		options.NodeName, options.Secret = nodeName, c.data[:32]
		options.ClusterVersion = clusterversion.NewTracker(loops, clusterversion.Options{Supported: clusterversion.GetSupported(), Active: clusterversion.Latest})
		transport := tcp.New(loops, options, logger)
		b.Cleanup(transport.Close)
		return transport
	}
	var servers []clustermap.StorageServer
	for index := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		loops := eventlooptest.Start(b)
		queue := diskio.NewQueue(loops)
		b.Cleanup(queue.Close)
		disk, err := filedisk.Open(loops, queue, b.TempDir())
		require.NoError(b, err)
		transport, name := createTransport(loops, fmt.Sprint(index)), fmt.Sprint(index)
		storage.Start(b.Context(), storage.Dependencies{
			Endpoint: rpc.Endpoint{Runtime: loops, Transport: transport}, Watcher: watcher, Disk: disk, Name: name, Logger: logger,
		}, storage.GetDefaultOptions())
		go transport.Serve(listener)
		servers = append(servers, clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: listener.Addr().String()}})
	}
	watcher.UpdateMap(func(next *clustermap.Map) {
		for next.StorageServers = servers; next.NextVolumeID <= 3; next.NextVolumeID++ {
			id := next.NextVolumeID
			replicas := clustermaptest.NewReplicas(servers[id%3].Name, servers[(id+1)%3].Name)
			next.Volumes = next.Volumes.PutVolume(clustermap.Volume{ID: id, Replicas: replicas, CapacityBytes: 1 << 30})
		}
	})
	for index := range c.clients {
		options := extent.GetDefaultOptions()
		configure(&options)
		c.clients[index] = extent.NewClient(b.Context(), rpc.Endpoint{Runtime: c.runtime, Transport: createTransport(eventlooptest.Start(b), "")}, watcher, options, logger)
	}
	return c
}

// getData returns the body with the given index. A size of 0 selects log-normal sizes with a mean of 8 KB.
func (c *benchmarkCluster) getData(index, size int) []byte {
	random := mathrand.New(mathrand.NewPCG(uint64(index), 1))
	if size == 0 {
		size = min(int(3900*math.Exp(1.2*random.NormFloat64()))+1, len(c.data))
	}
	return c.data[random.IntN(len(c.data)-size+1):][:size]
}

func (c *benchmarkCluster) writeBody(index, size int) ([]object.Piece, error) {
	data := c.getData(index, size)
	return c.clients[index%2].Write(bytes.NewReader(data), int64(len(data)), clustermap.ClassStable)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureOperations runs b.N operations in a closed loop.
func (c *benchmarkCluster) measureOperations(b *testing.B, concurrency int, operation func(index int) error) {
	latencies := make([]time.Duration, b.N)
	b.ResetTimer()
	cpuTime := getCPUTime(b)
	require.NoError(b, sched.RunParallel(c.runtime, b.N, concurrency, func(index int) error {
		startedAt := time.Now()
		err := operation(index)
		latencies[index] = time.Since(startedAt)
		return err
	}))
	b.StopTimer()
	b.ReportMetric(float64((getCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func BenchmarkWrite(b *testing.B) {
	for _, concurrency := range []int{1, 16, 128, 1024} {
		b.Run(fmt.Sprintf("writers=%d", concurrency), func(b *testing.B) {
			c := startBenchmarkCluster(b, func(*extent.Options) {})
			c.measureOperations(b, concurrency, func(index int) error { _, err := c.writeBody(index, 0); return err })
			statistics := c.clients[0].GetStatistics()
			b.ReportMetric(float64(statistics.WriteCount)/float64(statistics.AppendCount), "bodies/append")
			b.ReportMetric(100*(float64(statistics.AppendBytes)/float64(statistics.WriteBytes)-1), "overhead-%")
		})
	}
}

func BenchmarkWriteLarge(b *testing.B) {
	for _, concurrency := range []int{1, 8} {
		b.Run(fmt.Sprintf("writers=%d", concurrency), func(b *testing.B) {
			c := startBenchmarkCluster(b, func(*extent.Options) {})
			b.SetBytes(int64(len(c.data)))
			c.measureOperations(b, concurrency, func(index int) error { _, err := c.writeBody(index, len(c.data)); return err })
		})
	}
}

// comparingWriter fails unless it receives exactly the bytes of expected.
type comparingWriter struct{ expected []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	rest, matched := bytes.CutPrefix(w.expected, data)
	if w.expected = rest; !matched {
		return 0, fmt.Errorf("%d bytes differ from those written", len(data))
	}
	return len(data), nil
}

func (c *benchmarkCluster) readBody(clientIndex int, pieces []object.Piece, expected []byte) error {
	reader, err := c.clients[clientIndex%2].Open(pieces, 0, int64(len(expected)))
	if err != nil {
		return err
	}
	if _, err := io.Copy(&comparingWriter{expected}, reader); err != nil {
		return err
	}
	return reader.Close()
}

func BenchmarkReadZipf(b *testing.B) {
	const bodyCount = 100000
	for _, cacheBytes := range []int64{0, 64 << 20, 256 << 20} {
		b.Run(fmt.Sprintf("cache=%dMiB", cacheBytes>>20), func(b *testing.B) {
			if b.N == 1 {
				return // The probe run would repeat the fill.
			}
			c := startBenchmarkCluster(b, func(options *extent.Options) { options.CacheBytes = cacheBytes })
			pieces, keys := make([][]object.Piece, bodyCount), make([]int, b.N)
			require.NoError(b, sched.RunParallel(c.runtime, bodyCount, 512, func(index int) (err error) {
				pieces[index], err = c.writeBody(index, 0)
				return err
			}))
			zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.01, 1, bodyCount-1)
			for index := range keys {
				keys[index] = int(zipf.Uint64())
			}
			c.measureOperations(b, 256, func(index int) error { return c.readBody(index, pieces[keys[index]], c.getData(keys[index], 0)) })
			b.ReportMetric(100*float64(c.clients[0].GetStatistics().CacheHitCount)*2/float64(b.N), "hit-%")
		})
	}
}

func BenchmarkReadLarge(b *testing.B) {
	c := startBenchmarkCluster(b, func(*extent.Options) {})
	pieces := make([][]object.Piece, b.N)
	require.NoError(b, sched.RunParallel(c.runtime, b.N, 4, func(index int) (err error) {
		pieces[index], err = c.writeBody(index, len(c.data))
		return err
	}))
	b.SetBytes(int64(len(c.data)))
	c.measureOperations(b, 4, func(index int) error { return c.readBody(index, pieces[index], c.data) })
}
