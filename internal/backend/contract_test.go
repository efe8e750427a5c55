package backend_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/backendtest"
	"tenure/internal/backend/client"
	"tenure/internal/backend/diskstore"
	"tenure/internal/backend/replication"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/platform/sched"
)

func newTransport(t testing.TB, loops *eventloop.Pool, nodeName string) *tcp.Transport {
	options := tcp.GetDefaultOptions()
	options.NodeName, options.Secret = nodeName, bytes.Repeat([]byte("test"), 8)
	transport := tcp.New(loops, options, slog.New(slog.DiscardHandler))
	t.Cleanup(transport.Close)
	return transport
}

// startDiskCluster runs three servers in this process, over TCP and real files.
func startDiskCluster(t testing.TB, model backend.Model) *client.Client {
	topology, logger, runtime := buildTopology(model, 3), slog.New(slog.DiscardHandler), sched.NewSystem()
	transports := make([]*tcp.Transport, len(topology.Servers))
	loops := make([]*eventloop.Pool, len(topology.Servers))
	for index := range transports {
		loops[index] = eventlooptest.Start(t)
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		topology.Servers[index].Address, transports[index] = listener.Addr().String(), newTransport(t, loops[index], topology.Servers[index].Name)
		go transports[index].Serve(listener)
	}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	for index, server := range topology.Servers {
		options, queue := diskstore.GetDefaultOptions(), diskio.NewQueue(loops[index])
		t.Cleanup(queue.Close)
		options.ReservedBytes = 0
		store, err := diskstore.Open(t.TempDir(), diskstore.Dependencies{Runtime: loops[index], Queue: queue, Logger: logger}, options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		_, err = replication.Start(ctx, replication.Dependencies{
			Endpoint: rpc.Endpoint{Runtime: loops[index], Transport: transports[index]}, Topology: topology, Name: server.Name,
			Store: store, Logger: logger, Exit: func(reason error) { t.Error(reason) },
		}, replication.GetDefaultOptions())
		require.NoError(t, err)
	}
	options := client.GetDefaultOptions()
	options.Timeout = options.BulkTimeout
	store, err := client.New(rpc.Endpoint{Runtime: runtime, Transport: newTransport(t, eventlooptest.Start(t), "")}, topology, options)
	require.NoError(t, err)
	return store
}

func TestContract(t *testing.T) {
	t.Run("memory", func(t *testing.T) { checkContract(t, backendtest.NewMemory(), sched.NewSystem()) })
	for _, model := range models {
		t.Run(string(model)+"/disk", func(t *testing.T) {
			t.Parallel()
			checkContract(t, startDiskCluster(t, model), sched.NewSystem())
		})
		t.Run(string(model)+"/twelve_servers_one_dead", func(t *testing.T) {
			t.Parallel()
			runCluster(t, model, 12, 1, func(c *testCluster) {
				c.crashServer(4)
				checkContract(t, c.client, c.clientProcess)
			})
		})
	}
}

func checkContract(t *testing.T, store backend.Backend, runtime sched.Runtime) {
	for _, partition := range allPartitions {
		checkValues(t, store, partition)
		checkListBounds(t, store, backend.Partition{Class: partition.Class, Name: partition.Name + "0"})
		checkPagingAndDeletion(t, store, runtime, backend.Partition{Class: partition.Class, Name: "1" + partition.Name})
	}
	require.Error(t, store.Put(logPartition, "oversized", make([]byte, backend.MaxValueBytes+1)))
	largest := strings.Repeat("x", backend.MaxValueBytes)
	require.NoError(t, store.Put(indexPartition, "largest", []byte(largest)))
	value, err := backend.GetReferenced(store, indexPartition, "largest", true)
	require.NoError(t, err)
	require.True(t, string(value) == largest)
}

func checkValues(t *testing.T, store backend.Backend, partition backend.Partition) {
	requireAbsent(t, store, partition, "key")
	_, err := backend.GetReferenced(store, partition, "key", false)
	require.ErrorIs(t, err, backend.ErrMissing)
	for range 2 {
		require.NoError(t, store.Put(partition, "key", []byte("0123456789")))
		requireValue(t, store, partition, "key", "0123456789")
	}
	for expected, options := range map[string]backend.GetOptions{
		"234": {Offset: 2, Length: 3}, "89": {Offset: 8, Length: 5}, "6789": {Offset: 6}, "": {Offset: 11, Length: 1},
	} {
		options.KnownToExist = true
		value, found, err := store.Get(partition, "key", options)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, expected, string(value))
	}
	require.NoError(t, store.Put(partition, "empty", nil))
	requireValue(t, store, partition, "empty", "")
	require.NoError(t, store.Delete(partition, "key", "never written", "key"))
	require.NoError(t, store.Delete(partition))
	requireAbsent(t, store, partition, "key")
}

func checkListBounds(t *testing.T, store backend.Backend, partition backend.Partition) {
	keys := []string{"a", "a\x00", "a/1", "a/2", "a\xff", "a\xff\xff", "b", "\xff"}
	putKeys(t, store, partition, keys...)
	for _, test := range []struct {
		prefix, after string
		limit         int
		expected      []string
	}{
		{"", "", 100, keys},
		{"", "", 1, keys[:1]},
		{"", "", 0, nil},
		{"a", "", 100, keys[:6]},
		{"a", "a", 2, keys[1:3]},
		{"a/", "a", 100, keys[2:4]},
		{"a/", "a/2", 100, nil},
		{"a/", "b", 100, nil},
		{"a\xff", "", 100, keys[4:6]},
		{"\xff", "", 100, keys[7:]},
		{"c", "", 100, nil},
	} {
		actual, err := store.List(partition, test.prefix, test.after, test.limit)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, "prefix=%q after=%q limit=%d", test.prefix, test.after, test.limit)
	}
}

// checkPagingAndDeletion lists across more values, and then more tombstones, than one reply holds.
func checkPagingAndDeletion(t *testing.T, store backend.Backend, runtime sched.Runtime, partition backend.Partition) {
	keys := formatKeys("log/", backendrpc.MaxPageEntries+100)
	require.NoError(t, sched.RunParallel(runtime, len(keys), 64, func(index int) error { return store.Put(partition, keys[index], nil) }))
	actual, err := store.List(partition, "log/", "", len(keys)+1)
	require.NoError(t, err)
	require.Equal(t, keys, actual)
	deletedCount := len(keys) - 10
	require.NoError(t, store.Delete(partition, keys[:deletedCount]...))
	actual, err = store.List(partition, "log/", "", 2)
	require.NoError(t, err)
	require.Equal(t, keys[deletedCount:deletedCount+2], actual)
}
