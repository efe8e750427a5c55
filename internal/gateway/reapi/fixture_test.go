package reapi

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/gateway/traffic"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	rootAuthorization = "Bearer root:secret"
	waitTimeout       = time.Minute
)

// memoryStore is one bucket under a bazel-cache rule. A method that it does not define panics.
type memoryStore struct {
	api.Store
	mutex    sync.Mutex
	contents map[string][]byte
	// lifetime applies to every object, all of which are written at time 0.
	lifetime time.Duration
	now      clustermap.ClusterTime
	// lostSize is the size of the objects that are lost.
	lostSize int64
	// failPut, if set, runs under mutex in place of each write.
	failPut func() error
	// editLookup, if set, runs under mutex with the result of each lookup.
	editLookup func(input object.LookupInput, version *object.Object) error
}

func (m *memoryStore) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

func (*memoryStore) FindKnownBucket(string) *clustermap.Bucket {
	return &clustermap.Bucket{WriteRules: []clustermap.WriteRule{{Kind: clustermap.RuleBazelCache}}}
}

func (*memoryStore) IsExpired(_ string, _ clustermap.Authorization, expiresAt int64) bool {
	return expiresAt != 0 && time.Now().UnixMilli() >= expiresAt
}

func (*memoryStore) FindPublicPrefix(object.Name) (clustermap.Version, error) { return 0, nil }

func (m *memoryStore) GetClusterTime() (now clustermap.ClusterTime) {
	m.runLocked(func() { now = m.now })
	return now
}

func (m *memoryStore) FindLifetime(object.Name, bool) (lifetime object.Lifetime) {
	m.runLocked(func() { lifetime.Milliseconds = m.lifetime.Milliseconds() })
	return lifetime
}

func (m *memoryStore) MayBeLost(version *object.Object) (isLost bool) {
	m.runLocked(func() { isLost = version.Size > 0 && version.Size == m.lostSize })
	return isLost
}

func (m *memoryStore) PutObject(input *object.PutInput) (object.WriteResult, error) {
	data, err := io.ReadAll(input.Body)
	if err == nil {
		m.runLocked(func() {
			if m.failPut != nil {
				err = m.failPut()
			} else {
				m.contents[input.Key] = data
			}
		})
	}
	return object.WriteResult{}, err
}

func (m *memoryStore) StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult]) {
	receiver.HandleResult(m.PutObject(input))
}

func (m *memoryStore) StartLookup(input object.LookupInput, receiver sched.Receiver[*object.Object]) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, exists := m.contents[input.Key]
	version, err := &object.Object{Size: int64(len(data))}, error(nil)
	if m.editLookup != nil {
		err = m.editLookup(input, version)
	}
	if err == nil && !exists {
		err = object.ErrNoSuchKey
	}
	receiver.HandleResult(version, err)
}

func (m *memoryStore) DownloadObject(input object.LookupInput, _ *object.Object, offset, length int64) (content io.ReadCloser, err error) {
	m.runLocked(func() { content = io.NopCloser(bytes.NewReader(m.contents[input.Key][offset : offset+length])) })
	return content, nil
}

// fixture is a Server above a memoryStore. Its test fails if memory is still charged at its end.
type fixture struct {
	*reapitest.Client
	t       *testing.T
	server  *Server
	store   *memoryStore
	address string
}

func startFixture(t *testing.T, edit func(*api.Options, *Options)) *fixture {
	t.Parallel()
	apiOptions := api.GetDefaultOptions()
	apiOptions.RootAccessKeyID, apiOptions.RootSecretKey = "root", "secret"
	options := Options{Options: http1.GetDefaultOptions(), RecordRefusal: func(string, string) {}}
	if edit != nil {
		edit(&apiOptions, &options)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{t: t, store: &memoryStore{contents: map[string][]byte{}}, address: listener.Addr().String()}
	f.server = NewServer(api.NewService(f.store, sched.NewSystem(), apiOptions), traffic.NewCounters(), options, slog.New(slog.DiscardHandler))
	go func() { _ = f.server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, f.server.Shutdown(context.Background()))
		f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
		require.Zero(t, f.server.counters.GetStatistics().RequestsInFlight)
	})
	f.Client = f.dialServer(rootAuthorization)
	return f
}

func (f *fixture) dialServer(authorization string, options ...grpc.DialOption) *reapitest.Client {
	return reapitest.Dial(f.t, f.address, "cache", authorization, options...)
}

func (f *fixture) waitForMemory(predicate func(usedBytes int64) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return predicate(f.server.service.GetMemoryBudget().GetUsedBytes()) }, waitTimeout, time.Millisecond)
}

func getError[Value any](_ Value, err error) error { return err }

func requireCode(t *testing.T, code codes.Code, text string, err error) {
	t.Helper()
	require.Equal(t, code, status.Code(err), "%v", err)
	require.Contains(t, status.Convert(err).Message(), text)
}
