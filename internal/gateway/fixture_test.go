package gateway_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/gateway"
	"tenure/internal/metadata"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

const (
	bucketName = "bucket"
	shardCount = 4
)

// memoryData stores each body in the first open volume of its watcher's map.
type memoryData struct {
	watcher clustermap.Watcher
	bodies  [][]byte
	// cached holds "<stored bytes>=<offered bytes>" for each call of CacheBody.
	cached []string
	// afterWrite, if set, runs before Write returns.
	afterWrite func()
	// beforeOpen, if set, runs at the start of the next Open.
	beforeOpen func()
	// writeErr, if set, fails each Write.
	writeErr error
	// Open calls waitForTimeout and fails for the body that equals unreachableBody.
	unreachableBody string
	waitForTimeout  func()
	// lostExtents holds the indexes of the bodies for which Open returns object.ErrDataLost.
	lostExtents []uint64
}

func (d *memoryData) IsReachable(pieces []object.Piece) bool {
	return len(pieces) == 0 || string(d.bodies[pieces[0].Extent]) != d.unreachableBody
}

func (*memoryData) FindIntactPieces(pieces []object.Piece) []bool { return make([]bool, len(pieces)) }

func (d *memoryData) Write(body io.Reader, size int64, _ clustermap.VolumeClass) ([]object.Piece, error) {
	content, err := io.ReadAll(body)
	if err = cmp.Or(err, d.writeErr); err != nil || size == 0 {
		return nil, err
	}
	piece := object.Piece{Extent: uint64(len(d.bodies)), Length: size}
	d.bodies = append(d.bodies, content)
	for volume := range d.watcher.GetMap().Volumes.IterateVolumes() {
		if volume.State == clustermap.VolumeOpen && piece.Volume == 0 {
			piece.Volume = volume.ID
		}
	}
	if afterWrite := d.afterWrite; afterWrite != nil {
		d.afterWrite = nil
		afterWrite()
	}
	return []object.Piece{piece}, nil
}

func (d *memoryData) StartWrite(body io.Reader, size int64, class clustermap.VolumeClass, _ time.Duration, receiver sched.Receiver[object.Piece]) {
	pieces, err := d.Write(body, size, class)
	receiver.HandleResult(append(pieces, object.Piece{})[0], err)
}

func (d *memoryData) Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error) {
	if beforeOpen := d.beforeOpen; beforeOpen != nil {
		d.beforeOpen = nil
		beforeOpen()
	}
	if !d.IsReachable(pieces) {
		d.waitForTimeout()
		return nil, object.ErrUnavailable
	}
	var content []byte
	for _, piece := range pieces {
		if d.watcher.GetMap().FindVolume(piece.Volume) == nil {
			return nil, errors.New("volume is deleted")
		}
		if slices.Contains(d.lostExtents, piece.Extent) {
			return nil, object.ErrDataLost
		}
		content = append(content, d.bodies[piece.Extent]...)
	}
	return io.NopCloser(io.LimitReader(bytes.NewReader(content[offset:]), length)), nil
}

func (d *memoryData) OpenLimited(pieces []object.Piece, offset, length int64, _ flow.TransferLimiter) (io.ReadCloser, error) {
	return d.Open(pieces, offset, length)
}

func (*memoryData) OpenCached([]object.Piece, int64, int64) io.ReadCloser { return nil }

func (*memoryData) CheckOutage(time.Duration) error { return nil }

func (d *memoryData) CacheBody(piece object.Piece, body []byte) {
	d.cached = append(d.cached, fmt.Sprintf("%s=%s", d.bodies[piece.Extent], body))
}

type stringBody struct {
	io.Reader
	content string
}

func (b stringBody) GetDigests() ([16]byte, object.Checksum) {
	return md5.Sum([]byte(b.content)), object.Checksum{}
}

func (b stringBody) GetFingerprint() uint64 { return xxh3.HashString(b.content) }

type testServer struct {
	*metadata.Server
	process *simulator.Process
	runtime *loopTracker
	store   *backendtest.Interceptor
	watcher *clustermaptest.Watcher
}

// fixture is two metadata servers and a gateway. The test acts as the controller.
type fixture struct {
	*simulator.Simulator
	*gateway.Gateway
	t       *testing.T
	process *simulator.Process
	memory  *backendtest.Memory
	// watcher is the gateway's. publishMap also updates the servers' watchers.
	watcher *clustermaptest.Watcher
	servers []*testServer
	data    *memoryData
	buckets creationCounter
}

func runFixture(t *testing.T, test func(*fixture), edits ...func(*metadata.Options)) {
	t.Helper()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		test(newFixture(t, s, s.StartProcess("gateway"), edits...))
	}))
}

func newFixture(t *testing.T, s *simulator.Simulator, process *simulator.Process, edits ...func(*metadata.Options)) *fixture {
	f := &fixture{Simulator: s, t: t, process: process, memory: backendtest.NewMemory()}
	f.watcher = clustermaptest.NewWatcher(f.process, &clustermap.Map{
		Version: 1, Shards: make([]clustermap.Shard, shardCount),
		Volumes: clustermap.NewVolumeList(clustermap.Volume{ID: 1}, clustermap.Volume{ID: 2}),
		Buckets: []clustermap.Bucket{{ID: 1, Name: bucketName, ETagHistoryStart: clustermap.CompleteETagHistory}},
	})
	f.data, f.buckets.fixture = &memoryData{watcher: f.watcher}, f
	f.Gateway = f.newGateway(f.watcher)
	f.startServer("metadata-0", edits...)
	f.startServer("metadata-1", edits...)
	f.publishMap(func(next *clustermap.Map) {
		for _, server := range f.servers {
			next.Members = append(next.Members, clustermap.Member{Node: clustermap.Node{Name: server.process.GetName(), Address: server.process.GetName()}, Incarnation: server.GetReport().Incarnation})
		}
		for id := range next.Shards {
			next.Shards[id] = clustermap.Shard{Owner: next.Members[id%2].Incarnation, Epoch: next.Version}
		}
	})
	s.Sleep(10 * time.Millisecond)
	return f
}

func (f *fixture) newGateway(watcher clustermap.Watcher) *gateway.Gateway {
	return gateway.New(gateway.Dependencies{Endpoint: f.process.GetEndpoint(), Watcher: watcher, Data: f.data, Buckets: &f.buckets}, gateway.GetDefaultOptions())
}

func (f *fixture) startServer(name string, edits ...func(*metadata.Options)) {
	server := &testServer{process: f.StartProcess(name), store: &backendtest.Interceptor{Backend: f.memory}}
	server.watcher = clustermaptest.NewWatcher(server.process, f.watcher.GetMap())
	options := metadata.GetDefaultOptions()
	options.FlushInterval = time.Second
	options.Index.CacheBytes = 1
	for _, edit := range edits {
		edit(&options)
	}
	server.runtime = &loopTracker{server.process, map[int64]bool{}}
	server.Server = metadata.Start(f.t.Context(), metadata.Dependencies{
		Endpoint: rpc.Endpoint{Runtime: server.runtime, Transport: server.process},
		Backend:  server.store, Watcher: server.watcher, Data: f.data, Logger: slog.New(slog.DiscardHandler),
	}, options)
	f.servers = append(f.servers, server)
}

// publishMap gives the edited map to the gateway and to every server that is not paused.
func (f *fixture) publishMap(edit func(next *clustermap.Map)) {
	next := f.watcher.UpdateMap(edit)
	for _, server := range f.servers {
		if !server.process.IsPaused() {
			server.watcher.SetMap(next)
		}
	}
}

// findOwner returns the owner of key, and the other server.
func (f *fixture) findOwner(key string) (owner, other *testServer) {
	current := f.watcher.GetMap()
	if current.Shards[current.GetShardID(1, key)].Owner == f.servers[0].GetReport().Incarnation {
		return f.servers[0], f.servers[1]
	}
	return f.servers[1], f.servers[0]
}

// takeOver pauses the owner of key, seals its log, and gives its shards to the other server.
func (f *fixture) takeOver(key string) (paused *testServer) {
	owner, other := f.findOwner(key)
	incarnation := owner.GetReport().Incarnation
	owner.process.Pause()
	sealed, err := commitlog.Seal(f.process, f.memory, nil, incarnation)
	require.NoError(f.t, err)
	f.publishMap(func(next *clustermap.Map) {
		next.Members = []clustermap.Member{*next.FindMember(other.GetReport().Incarnation)}
		for _, checkpoint := range sealed.Checkpoints {
			next.Shards[checkpoint.Shard] = clustermap.Shard{
				Owner: next.Members[0].Incarnation, Epoch: next.Version,
				Source: clustermap.Source{Kind: clustermap.SourceLog, Incarnation: incarnation, End: sealed.End},
			}
		}
	})
	return owner
}

// releaseShard waits until the owner of key has released its shard, and returns the map edit that moves it.
func (f *fixture) releaseShard(key string) (move func(*clustermap.Map)) {
	owner, other := f.findOwner(key)
	f.publishMap(func(next *clustermap.Map) { next.Shards[next.GetShardID(1, key)].Releasing = true })
	require.True(f.t, f.WaitUntil(10*time.Second, func() bool { return len(owner.GetReport().Released) == 1 }))
	released := owner.GetReport().Released[0]
	return func(next *clustermap.Map) {
		next.Shards[released.Shard] = clustermap.Shard{
			Owner: other.GetReport().Incarnation, Epoch: next.Version,
			Source: clustermap.Source{Kind: clustermap.SourceManifest, Manifest: released.Manifest},
		}
	}
}

var ifAbsent = object.Conditions{IfNoneMatch: "*"}

func ifMatch(result object.WriteResult) object.Conditions {
	return object.Conditions{IfMatch: fmt.Sprintf("%q", result.ETag)}
}

func getName(key string) object.Name { return object.Name{Bucket: bucketName, Key: key} }

func newWrite(key, requestID string, conditions object.Conditions) *object.Write {
	return &object.Write{Caller: object.Caller{IdempotencyKey: requestID}, Name: getName(key), Conditions: conditions}
}

func newPut(key, content, requestID string, conditions object.Conditions) *object.PutInput {
	return &object.PutInput{Write: *newWrite(key, requestID, conditions), Body: stringBody{strings.NewReader(content), content}, Size: int64(len(content))}
}

func newPart(key, content, requestID, uploadID string, number int32) *object.PartInput {
	put := newPut(key, content, requestID, object.Conditions{})
	return &object.PartInput{Write: put.Write, PartName: object.PartName{UploadID: uploadID, PartNumber: number}, Body: put.Body, Size: put.Size}
}

// requireResult takes the results of a write, and fails the test on an error.
func (f *fixture) requireResult(result object.WriteResult, err error) object.WriteResult {
	f.t.Helper()
	require.NoError(f.t, err)
	return result
}

func getError[Result any](_ Result, err error) error { return err }

func (f *fixture) requirePut(input *object.PutInput) object.WriteResult {
	f.t.Helper()
	return f.requireResult(f.PutObject(input))
}

func (f *fixture) requirePutError(expected error, input *object.PutInput) {
	f.t.Helper()
	_, err := f.PutObject(input)
	require.ErrorIs(f.t, err, expected)
}

func (f *fixture) requireContent(key, expected string) *object.Object {
	f.t.Helper()
	version, err := f.HeadObject(getName(key))
	require.NoError(f.t, err)
	f.requireVersionContent(key, version, expected)
	return version
}

func (f *fixture) requireVersionContent(key string, version *object.Object, expected string) {
	f.t.Helper()
	reader, err := f.OpenObject(getName(key), version, 0, version.Size)
	require.NoError(f.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(content))
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	_, err := f.HeadObject(getName(key))
	require.ErrorIs(f.t, err, object.ErrNoSuchKey)
}
