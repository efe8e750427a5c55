package client_test

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
)

func startEndpoint(b *testing.B) (endpoint rpc.Endpoint, address string) {
	loops, err := eventloop.Start(1)
	require.NoError(b, err)
	options := tcp.GetDefaultOptions()
	options.NodeName, options.Secret = "owner", []byte("secret")
	transport := tcp.New(loops, options, slog.New(slog.DiscardHandler))
	b.Cleanup(loops.Close)
	b.Cleanup(transport.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	go transport.Serve(listener)
	return rpc.Endpoint{Runtime: loops, Transport: transport}, listener.Addr().String()
}

// BenchmarkLookup measures the router and the transport, with 256 tasks and an owner that answers at once. Allocations cover both ends.
func BenchmarkLookup(b *testing.B) {
	owner, address := startEndpoint(b)
	reply := &metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusNoSuchKey}}
	metadatarpc.Execute.HandleInline(owner, func(_ *metadatarpc.Request, respond func(*metadatarpc.Reply, error)) { respond(reply, nil) })
	gateway, _ := startEndpoint(b)
	router := client.NewRouter(gateway, clustermaptest.NewWatcher(gateway.Runtime, &clustermap.Map{
		Members: []clustermap.Member{{Node: clustermap.Node{Name: "owner", Address: address}, Incarnation: 1}}, Shards: []clustermap.Shard{{Owner: 1}},
	}))
	var startedCount atomic.Int64
	var group sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for range 256 {
		group.Add(1)
		gateway.Runtime.GoOnLoop(func() {
			defer group.Done()
			request := &metadatarpc.Request{Bucket: 1, Key: "key", Lookup: &metadatarpc.Lookup{}}
			for startedCount.Add(1) <= int64(b.N) {
				if _, err := router.Call(0, request, gateway.Runtime.Now()+time.Minute); err != nil {
					b.Error(err)
				}
			}
		})
	}
	group.Wait()
}
