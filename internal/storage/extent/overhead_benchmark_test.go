package extent_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/storagerpc"
)

// immediateTransport answers each append at once, and each read with the records of the first append.
// A benchmark on it measures only the client, whose share of a real transfer is within the noise of the network and the disk.
type immediateTransport struct {
	*rpc.HealthTable
	calls chan rpc.Call
}

func (*immediateTransport) Handle(rpc.MethodID, rpc.Handler) {}

func (*immediateTransport) GetClusterVersion() *clusterversion.Tracker { return nil }

func (t *immediateTransport) Send(call rpc.Call) {
	if call.Attachment != nil {
		call.Attachment.Retain()
	}
	t.calls <- call
}

func (t *immediateTransport) answerCalls() {
	appendReply, _ := (&storagerpc.AppendReply{}).MarshalMsg(nil)
	readReply, _ := (&storagerpc.ReadReply{}).MarshalMsg(nil)
	var stored *buffer.Buffer
	for call := range t.calls {
		if call.Attachment == nil {
			stored.Retain()
			call.Done(readReply, stored, nil)
			continue
		}
		if stored == nil {
			stored = call.Attachment
		} else {
			call.Attachment.Release()
		}
		call.Done(appendReply, nil, nil)
	}
}

// pooledRuntime reuses the goroutines of tasks, as an event loop does. A new goroutine would spend a quarter of the time on growing its stack.
type pooledRuntime struct {
	sched.Runtime
	tasks chan func()
}

func (r pooledRuntime) GoOnLoop(task func()) { r.tasks <- task }

func (r pooledRuntime) runTasks() {
	for task := range r.tasks {
		task()
	}
}

func newImmediateClient(b *testing.B, replicaCount int) *extent.Client {
	runtime := pooledRuntime{Runtime: sched.NewSystem(), tasks: make(chan func(), 64)}
	go runtime.runTasks()
	go runtime.runTasks() // The monitor of uploads occupies one.
	transport := &immediateTransport{calls: make(chan rpc.Call, 64)}
	transport.HealthTable = rpc.NewHealthTable(runtime, transport)
	go transport.answerCalls()
	current, names := &clustermap.Map{Version: 1, NextVolumeID: 2}, []string{"a", "b", "c"}[:replicaCount]
	for _, name := range names {
		current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: name}})
	}
	current.Volumes = clustermap.NewVolumeList(clustermap.Volume{ID: 1, Replicas: clustermaptest.NewReplicas(names...), CapacityBytes: 1 << 30})
	options := extent.GetDefaultOptions()
	options.CacheBytes = 0
	endpoint := rpc.Endpoint{Runtime: runtime, Transport: transport}
	return extent.NewClient(b.Context(), endpoint, clustermaptest.NewWatcher(runtime, current), options, slog.New(slog.DiscardHandler))
}

func BenchmarkClientOverhead(b *testing.B) {
	data, body := make([]byte, 1000), new(bytes.Reader)
	writeBody := func(b *testing.B, client *extent.Client) []object.Piece {
		body.Reset(data)
		pieces, err := client.Write(body, int64(len(data)), clustermap.ClassStable)
		if err != nil {
			b.Fatal(err)
		}
		return pieces
	}
	for replicaCount := clustermap.MinReplicaCount; replicaCount <= clustermap.MaxReplicaCount; replicaCount++ {
		b.Run(fmt.Sprintf("append/replicas=%d", replicaCount), func(b *testing.B) {
			client := newImmediateClient(b, replicaCount)
			b.ReportAllocs()
			for b.Loop() {
				writeBody(b, client)
			}
		})
		b.Run(fmt.Sprintf("read/replicas=%d", replicaCount), func(b *testing.B) {
			client := newImmediateClient(b, replicaCount)
			pieces := writeBody(b, client)
			b.ReportAllocs()
			for b.Loop() {
				reader, err := client.Open(pieces, 0, int64(len(data)))
				if err == nil {
					_, err = io.Copy(io.Discard, reader)
				}
				if err != nil {
					b.Fatal(err)
				}
				_ = reader.Close()
			}
			require.Zero(b, client.GetStatistics().CacheHitCount)
		})
	}
}

func (*immediateTransport) ProbeHost(_ rpc.Peer, _ time.Duration, done func(bool)) { go done(false) }
