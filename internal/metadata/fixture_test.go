package metadata

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

const testShardCount = 4

// fixture is one simulated server that owns every shard, and a client that sends each request once.
type fixture struct {
	*simulator.Simulator
	t       *testing.T
	server  *Server
	client  *simulator.Process
	store   *backendtest.Interceptor
	bodies  [][]byte
	timeout time.Duration
	// beforeTransfer, if set, runs before each read or write of a body.
	beforeTransfer       func(isRead bool)
	isStorageUnreachable bool
	requestCount         int
	// intactExtents selects the pieces that FindIntactPieces reports, and readLengths has the length of the last Open of each extent.
	intactExtents []uint64
	readLengths   map[uint64]int64
}

func runFixture(t *testing.T, edit func(*Options), test func(*fixture)) {
	t.Helper()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &fixture{Simulator: s, t: t, client: s.StartProcess("client"), store: &backendtest.Interceptor{Backend: backendtest.NewMemory()}, timeout: time.Minute, readLengths: map[uint64]int64{}}
		process, options := s.StartProcess("owner"), GetDefaultOptions()
		options.FlushInterval, options.Index.CacheBytes = time.Second, 1
		edit(&options)
		watcher := clustermaptest.NewWatcher(process, &clustermap.Map{
			Version: 1, Shards: make([]clustermap.Shard, testShardCount),
			Volumes: clustermap.NewVolumeList(clustermap.Volume{ID: 1}), Buckets: []clustermap.Bucket{{ID: 1}},
		})
		f.server = Start(t.Context(), Dependencies{Endpoint: process.GetEndpoint(), Backend: f.store, Watcher: watcher, Data: f, Logger: slog.New(slog.DiscardHandler)}, options)
		watcher.UpdateMap(func(next *clustermap.Map) {
			next.Members = []clustermap.Member{{Node: clustermap.Node{Name: "owner", Address: "owner"}, Incarnation: f.server.GetReport().Incarnation}}
			for id := range next.Shards {
				next.Shards[id] = clustermap.Shard{Owner: next.Members[0].Incarnation, Epoch: next.Version}
			}
		})
		require.True(t, s.WaitUntil(time.Second, func() bool { return len(f.server.ListShards()) == testShardCount }))
		test(f)
	}))
}

// Write implements DataStore.
func (f *fixture) Write(body io.Reader, size int64, _ clustermap.VolumeClass) ([]object.Piece, error) {
	if f.beforeTransfer != nil {
		f.beforeTransfer(false)
	}
	content, err := io.ReadAll(body)
	f.bodies = append(f.bodies, content)
	return []object.Piece{{Volume: 1, Extent: uint64(len(f.bodies) - 1), Length: size}}, err
}

// Open implements DataStore.
func (f *fixture) Open(pieces []object.Piece, _, length int64) (io.ReadCloser, error) {
	f.readLengths[pieces[0].Extent] = length
	if f.beforeTransfer != nil {
		f.beforeTransfer(true)
	}
	return io.NopCloser(bytes.NewReader(f.bodies[pieces[0].Extent])), nil
}

// IsReachable implements DataStore.
func (f *fixture) IsReachable([]object.Piece) bool { return !f.isStorageUnreachable }

// FindIntactPieces implements DataStore.
func (f *fixture) FindIntactPieces(pieces []object.Piece) (isIntact []bool) {
	for _, piece := range pieces {
		isIntact = append(isIntact, slices.Contains(f.intactExtents, piece.Extent))
	}
	return isIntact
}

// findKey returns the key with the given number among those of shard.
func findKey(shard, number int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint(number, "-", suffix); clustermap.HashKey(1, key)%testShardCount == uint64(shard) {
			return key
		}
	}
}

func newLookup(key string) *metadatarpc.Request {
	return &metadatarpc.Request{Bucket: 1, Key: key, Lookup: &metadatarpc.Lookup{}}
}

// newWrite returns a write with a new request ID.
func (f *fixture) newWrite(key string, operation metadatarpc.Operation) *metadatarpc.Request {
	f.requestCount++
	write := &metadatarpc.Write{Operation: operation, Object: object.Object{Creator: object.Request{ID: xxh3.HashString128(fmt.Sprint(f.requestCount)).Bytes()}}}
	return &metadatarpc.Request{Bucket: 1, Key: key, Write: write}
}

func (f *fixture) newPut(key, content string) *metadatarpc.Request {
	request := f.newWrite(key, metadatarpc.OperationPut)
	f.bodies = append(f.bodies, []byte(content))
	request.Write.Object.Size = int64(len(content))
	request.Write.Object.Pieces = []object.Piece{{Volume: 1, Extent: uint64(len(f.bodies) - 1), Length: int64(len(content))}}
	return request
}

func (f *fixture) newPatch(key, patch string) *metadatarpc.Request {
	request := f.newWrite(key, metadatarpc.OperationPatch)
	request.Write.Details = &metadatarpc.WriteDetails{Patch: []byte(patch)}
	return request
}

// statusCounts counts replies by status. A call that timed out has the status 0.
type statusCounts map[metadatarpc.Status]int

// sendRequests sends count requests without waiting, and returns the counts that their replies will update.
func (f *fixture) sendRequests(count int, build func(number int) *metadatarpc.Request) statusCounts {
	counts := statusCounts{}
	for number := range count {
		metadatarpc.Execute.Send(f.client.GetEndpoint(), f.server.Watcher.GetMap().Members[0].GetPeer(), f.timeout, build(number), func(reply *metadatarpc.Reply, err error) {
			if err != nil {
				reply = &metadatarpc.Reply{}
			}
			counts[reply.Status]++
		})
	}
	return counts
}

// requireStatus requires that request gets expected within 50 ms.
func (f *fixture) requireStatus(expected metadatarpc.Status, request *metadatarpc.Request) {
	f.t.Helper()
	counts := f.sendRequests(1, func(int) *metadatarpc.Request { return request })
	f.Sleep(50 * time.Millisecond)
	require.Equal(f.t, statusCounts{expected: 1}, counts)
}

// heldCalls describes the backend calls that holdCalls delays.
type heldCalls struct {
	count      int
	isReleased bool
}

// holdCalls delays each backend call that isHeld selects, until isReleased is set.
func (f *fixture) holdCalls(isHeld func(backendtest.Call) bool) *heldCalls {
	held := &heldCalls{}
	f.store.Intercept = func(call backendtest.Call, execute func() error) error {
		if isHeld(call) {
			held.count++
			f.WaitUntil(time.Minute, func() bool { return held.isReleased })
		}
		return execute()
	}
	return held
}
