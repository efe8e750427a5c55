package index

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/backend/diskstore"
	"tenure/internal/backend/replication"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/platform/sched"
)

const backendShardCount = 85

// startBackendCluster runs three backend servers on real files and TCP in this process, and returns a client.
func startBackendCluster(b *testing.B) backend.Backend {
	logger := slog.New(slog.DiscardHandler)
	newTransport := func(nodeName string) (*tcp.Transport, rpc.Endpoint) {
		options := tcp.GetDefaultOptions()
		options.NodeName, options.Secret = nodeName, []byte("benchmark secret")
		transport := tcp.New(eventlooptest.Start(b), options, logger)
		b.Cleanup(transport.Close)
		return transport, rpc.Endpoint{Runtime: sched.NewSystem(), Transport: transport}
	}
	topology := backend.Topology{Model: backend.ModelOrdered}
	var listeners []net.Listener
	for index := range 3 {
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners = append(listeners, listener)
		topology.Servers = append(topology.Servers, backend.Server{Name: fmt.Sprint("backend-", index), Address: listener.Addr().String()})
	}
	for index, listener := range listeners {
		runtime := sched.NewSystem()
		store, err := diskstore.Open(b.TempDir(), diskstore.Dependencies{Runtime: runtime, Queue: diskio.NewThreadQueue(runtime), Logger: logger}, diskstore.GetDefaultOptions())
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		transport, endpoint := newTransport(topology.Servers[index].Name)
		_, err = replication.Start(b.Context(), replication.Dependencies{
			Endpoint: endpoint, Topology: topology, Name: topology.Servers[index].Name, Store: store, Logger: logger, Exit: func(reason error) { b.Error(reason) },
		}, replication.GetDefaultOptions())
		require.NoError(b, err)
		go transport.Serve(listener)
	}
	_, endpoint := newTransport("")
	created, err := client.New(endpoint, topology, client.GetDefaultOptions())
	require.NoError(b, err)
	return created
}

// measureOperations calls operation count times from concurrency goroutines, and logs its cost in the whole process.
func measureOperations(b *testing.B, name string, count, concurrency int, operation func(number int) error) {
	histograms := make([]*hdrhistogram.Histogram, concurrency)
	start, startCPU := time.Now(), getProcessCPUTime(b)
	require.NoError(b, sched.RunParallel(sched.NewSystem(), concurrency, concurrency, func(worker int) error {
		histograms[worker] = hdrhistogram.New(1, int64(time.Minute), 2)
		for number := worker; number < count; number += concurrency {
			operationStart := time.Now()
			if err := operation(number); err != nil {
				return err
			}
			_ = histograms[worker].RecordValue(int64(time.Since(operationStart)))
		}
		return nil
	}))
	elapsed, cpuTime := time.Since(start), getProcessCPUTime(b)-startCPU
	for _, histogram := range histograms[1:] {
		histograms[0].Merge(histogram)
	}
	b.Logf("%s: %.1f us CPU each, %.0f/s, p50=%v p99=%v", name, float64(cpuTime)/1e3/float64(count), float64(count)/elapsed.Seconds(),
		time.Duration(histograms[0].ValueAtQuantile(50)), time.Duration(histograms[0].ValueAtQuantile(99)))
}

// BenchmarkBackendCluster measures creates and lookups with the backend's CPU included. Run it with -benchtime=1x -v.
func BenchmarkBackendCluster(b *testing.B) {
	const entryCount = 3_000_000
	values := startBackendCluster(b)
	manifests := fillShards(b, values, backendShardCount, entryCount, createsPerFlush)
	store, shards := newTestStore(values, GetDefaultOptions()), make([]*Index, backendShardCount)
	for shard, manifest := range manifests {
		var err error
		shards[shard], err = store.Open(clustermap.ShardID(shard), 2, manifest)
		require.NoError(b, err)
	}
	measureOperations(b, "uncached lookup", 200_000, 64, func(int) error {
		var item createEntry
		number := rand.IntN(entryCount)
		item.generateEntry(number)
		if value, _, err := shards[number%backendShardCount].Get(item.key[:]); string(value) != string(item.value[:]) {
			return fmt.Errorf("key %q has value %x: %w", item.key, value, err)
		}
		return nil
	})
}
