package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/sched"
)

const testRegion = "eu-west-3"

var rootCredentials = aws.Credentials{AccessKeyID: "ROOT", SecretAccessKey: "root-secret"}

// memoryStore stores unconditional puts. Its other operations succeed without effect.
type memoryStore struct {
	mutex      sync.Mutex
	versions   map[object.Name]*object.Object
	contents   map[object.Name][]byte
	accessKeys map[string]*clustermap.AccessKey
	role       *clustermap.Role
	lastWrite  object.Write
	// loops, if set, runs lookups and small puts in tasks of their own, so that their requests are suspended.
	loops *eventloop.Pool
	// intercept, if set, runs first in each object operation, and may fail it.
	intercept func(operation string, name object.Name) error
}

func newMemoryStore() *memoryStore {
	return &memoryStore{versions: map[object.Name]*object.Object{}, contents: map[object.Name][]byte{}, accessKeys: map[string]*clustermap.AccessKey{}}
}

func (m *memoryStore) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

func (m *memoryStore) setIntercept(intercept func(string, object.Name) error) {
	m.runLocked(func() { m.intercept = intercept })
}

func (m *memoryStore) runIntercept(operation string, name object.Name) error {
	var intercept func(string, object.Name) error
	if m.runLocked(func() { intercept = m.intercept }); intercept != nil {
		return intercept(operation, name)
	}
	return nil
}

func (m *memoryStore) recordWrite(operation string, write *object.Write) error {
	m.runLocked(func() { m.lastWrite = *write })
	return m.runIntercept(operation, write.Name)
}

func (m *memoryStore) getLastWrite() (write object.Write) {
	m.runLocked(func() { write = m.lastWrite })
	return write
}

func (m *memoryStore) FindAccessKey(id []byte) (key *clustermap.AccessKey, version clustermap.Version, err error) {
	m.runLocked(func() { key = m.accessKeys[string(id)] })
	return key, 1, nil
}

func (m *memoryStore) ReloadAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error) {
	return m.FindAccessKey([]byte(id))
}

func (m *memoryStore) FindRole(name string) (role *clustermap.Role, version clustermap.Version, err error) {
	if m.runLocked(func() { role = m.role }); role == nil || role.Name != name {
		return nil, 0, nil
	}
	return role, 1, nil
}

func (m *memoryStore) ReloadRole(name string) (*clustermap.Role, clustermap.Version, error) {
	return m.FindRole(name)
}

func (*memoryStore) FindPublicPrefix(name object.Name) (version clustermap.Version, err error) {
	if name.Bucket == "bucket" && strings.HasPrefix(name.Key, "public/") {
		version = 1
	}
	return version, nil
}

func (*memoryStore) FindKnownBucket(string) *clustermap.Bucket { return nil }

func (*memoryStore) GetClusterTime() clustermap.ClusterTime { return 0 }

func (*memoryStore) IsExpired(_ string, _ clustermap.Authorization, expiresAt int64) bool {
	return expiresAt != 0 && time.Now().UnixMilli() >= expiresAt
}

func (*memoryStore) IsRevoked(clustermap.Authorization, clustermap.Permission, object.Name) bool {
	return false
}

// readBody prefers ReadBuffered except for a replace, as the gateway does.
func readBody(input *object.PutInput) ([]byte, error) {
	if input.Conditions.IfMatch == "" {
		if content, err := input.Body.(*payload).ReadBuffered(); content != nil || err != nil {
			return bytes.Clone(content), cmp.Or(err, input.Body.(*payload).VerifyBuffered())
		}
	}
	return io.ReadAll(input.Body)
}

func (m *memoryStore) PutObject(input *object.PutInput) (object.WriteResult, error) {
	if err := m.recordWrite("put", &input.Write); err != nil {
		return object.WriteResult{}, err
	}
	content, err := readBody(input)
	if err != nil {
		return object.WriteResult{}, err
	}
	version := &object.Object{Size: int64(len(content)), ModifiedAt: 1e12, Attributes: object.Attributes{Headers: input.Headers}}
	version.ETag.Digest, version.Attributes.Checksum = input.Body.GetDigests()
	m.runLocked(func() { m.versions[input.Name], m.contents[input.Name] = version, content })
	return object.WriteResult{ETag: version.ETag, Checksum: version.Attributes.Checksum}, nil
}

func (m *memoryStore) StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult]) {
	m.runOperation(input.Size <= smallBodyBytes, func() { receiver.HandleResult(m.PutObject(input)) })
}

func (m *memoryStore) StartLookup(input object.LookupInput, receiver sched.Receiver[*object.Object]) {
	m.runOperation(true, func() { receiver.HandleResult(m.LookUpObject(input)) })
}

func (m *memoryStore) runOperation(isSmall bool, operation func()) {
	if isSmall && m.loops != nil {
		m.loops.GoOnLoop(operation)
	} else {
		operation()
	}
}

func (m *memoryStore) CopyObject(input *object.CopyInput) (object.WriteResult, error) {
	return object.WriteResult{}, cmp.Or(simulateCopy(&input.Source), m.recordWrite("put", &input.Write))
}

func (m *memoryStore) UploadPart(input *object.PartInput) (object.WriteResult, error) {
	return m.PutObject(&object.PutInput{Write: input.Write, Body: input.Body, Size: input.Size})
}

func (m *memoryStore) UploadPartCopy(input *object.PartCopyInput) (object.WriteResult, error) {
	return object.WriteResult{}, cmp.Or(simulateCopy(&input.Source), m.recordWrite("put", &input.Write))
}

func (m *memoryStore) HeadObject(name object.Name) (version *object.Object, err error) {
	if err := m.runIntercept("head", name); err != nil {
		return nil, err
	}
	if m.runLocked(func() { version = m.versions[name] }); version == nil {
		return nil, object.ErrNoSuchKey
	}
	return version, nil
}

func (m *memoryStore) LookUpObject(input object.LookupInput) (*object.Object, error) {
	return m.HeadObject(input.Name)
}

func (m *memoryStore) DownloadObject(input object.LookupInput, version *object.Object, offset, length int64) (io.ReadCloser, error) {
	defer runtime.KeepAlive(version) // The reader of a gateway refers to it.
	name := input.Name
	var content []byte
	m.runLocked(func() { content = m.contents[name] })
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(content), offset, length)), m.runIntercept("open", name)
}

func (m *memoryStore) DeleteObject(input *object.Write) error { return m.recordWrite("delete", input) }
func (*memoryStore) CreateBucket(object.Caller, string) error { return nil }
func (*memoryStore) DeleteBucket(object.Caller, string) error { return nil }
func (*memoryStore) AbortUpload(*object.Write, string) error  { return nil }

func (m *memoryStore) DeleteBatchEntry(input *object.Write, _ object.BatchEntry) error {
	return cmp.Or(input.Denial, m.recordWrite("delete", input))
}

func (*memoryStore) CheckOutcome(write *object.Write, _ object.OperationName, _ object.PartName) error {
	return write.Denial
}

func (*memoryStore) GetBucket(name string) (*clustermap.Bucket, error) {
	return &clustermap.Bucket{Name: name}, nil
}

func (*memoryStore) ListBuckets() ([]clustermap.Bucket, error) {
	return []clustermap.Bucket{{Name: "other"}, {Name: "bucket"}}, nil
}

func (*memoryStore) SetLifecycleRules(object.Caller, string, []clustermap.LifecycleRule) error {
	return nil
}

func (*memoryStore) ListEntries(*object.ListInput) (object.ListPage, error) {
	return object.ListPage{Entries: []object.ListEntry{{Key: "a"}, {Key: "b/", IsPrefix: true}}, IsTruncated: true}, nil
}

func (*memoryStore) CreateUpload(*object.Write, object.Attributes) (string, error) {
	return "upload", nil
}

func (m *memoryStore) CompleteUpload(input *object.CompleteInput) (object.WriteResult, error) {
	return object.WriteResult{}, m.recordWrite("complete", &input.Write)
}

func (*memoryStore) ListParts(object.LookupInput, string, int32, int) (*object.Upload, []object.Part, bool, error) {
	return &object.Upload{}, nil, false, nil
}

// fixture is a Server on a loopback port. Its requests are signed by the AWS SDK's signer.
type fixture struct {
	t           testing.TB
	store       *memoryStore
	server      *Server
	options     testOptions
	memory      *admission.Budget
	address     string
	client      *http.Client
	credentials aws.Credentials
}

type apiOptions = api.Options

type testOptions struct {
	Options
	apiOptions
}

func newTestServer(store api.Store, loops *eventloop.Pool, options testOptions) *Server {
	return NewServer(api.NewService(store, loops, options.apiOptions), loops, options.Options, slog.New(slog.DiscardHandler))
}

func newServerWithoutLoops(store api.Store, options testOptions) *Server {
	return newTestServer(store, &eventloop.Pool{System: sched.NewSystem()}, options)
}

// takeMemory takes byteCount of the budget for no sender, until it is released or the test ends.
func (f *fixture) takeMemory(byteCount int64) *admission.Reservation {
	taken := new(f.memory.NewReservation())
	require.True(f.t, taken.ReserveMemory(byteCount, 0))
	f.t.Cleanup(taken.Release)
	return taken
}

// fillShare takes byteCount of one share of sender, until it is released or the test ends.
func (f *fixture) fillShare(sender string, kind admission.Kind, byteCount int64) *admission.Reservation {
	taken := f.takeMemory(0)
	require.NoError(f.t, taken.IdentifySender(sender, kind, kind))
	require.True(f.t, taken.ReserveMemory(byteCount, 0))
	return taken
}

func getTestOptions() testOptions {
	options := testOptions{GetDefaultOptions(), api.GetDefaultOptions()}
	options.RootAccessKeyID, options.RootSecretKey = rootCredentials.AccessKeyID, rootCredentials.SecretAccessKey
	options.ClusterSecret, options.Domain = []byte("cluster secret"), "s3.test"
	return options
}

func startFixture(t testing.TB, edits ...func(*testOptions)) *fixture {
	options := getTestOptions()
	for _, edit := range edits {
		edit(&options)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{t: t, options: options, store: newMemoryStore(), address: listener.Addr().String(), credentials: rootCredentials}
	f.client = &http.Client{Transport: &http.Transport{DisableCompression: true}}
	f.store.loops = eventlooptest.StartLoops(t, 2)
	f.server = newTestServer(f.store, f.store.loops, options)
	f.memory = f.server.service.GetMemoryBudget()
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		f.client.CloseIdleConnections()
		require.NoError(t, f.server.Shutdown(context.Background()))
		_ = listener.Close()
		require.NoError(t, <-served)
		require.Zero(t, f.server.counters.RequestsInFlight.Load())
		require.Zero(t, f.memory.GetUsedBytes())
	})
	return f
}

func hashPayload(body string) string {
	digest := sha256.Sum256([]byte(body))
	return hex.EncodeToString(digest[:])
}

func newSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

// buildRequest returns an unsigned request. Each header has the form "name: value".
func (f *fixture) buildRequest(method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequest(method, "http://"+f.address+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		request.Header.Add(name, strings.TrimSpace(value))
	}
	if request.Header.Get("x-amz-content-sha256") == "" {
		request.Header.Set("x-amz-content-sha256", hashPayload(body))
	}
	return request
}

func (f *fixture) signRequest(request *http.Request, now time.Time) *http.Request {
	require.NoError(f.t, newSigner().SignHTTP(context.Background(), f.credentials, request, request.Header.Get("x-amz-content-sha256"), "s3", testRegion, now))
	return request
}

type reply struct {
	status int
	// code is the S3 error code, if any.
	code   string
	header http.Header
	body   string
}

func (f *fixture) readReply(response *http.Response, err error) reply {
	f.t.Helper()
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	var failure struct{ Code string }
	if response.StatusCode >= 400 && len(body) > 0 {
		require.NoError(f.t, xml.Unmarshal(body, &failure), "%s", body)
	}
	return reply{status: response.StatusCode, code: failure.Code, header: response.Header, body: string(body)}
}

func (f *fixture) sendRequest(request *http.Request) reply {
	f.t.Helper()
	return f.readReply(f.client.Do(request))
}

func (f *fixture) sendSigned(method, target, body string, headers ...string) reply {
	f.t.Helper()
	return f.sendRequest(f.signRequest(f.buildRequest(method, target, body, headers...), time.Now()))
}

func (r reply) requireStatus(t testing.TB, status int, code string) reply {
	t.Helper()
	require.Equal(t, status, r.status, r.body)
	require.Equal(t, code, r.code, r.body)
	return r
}

// rawConnection lets a test control when each byte of a request is sent.
type rawConnection struct {
	*net.TCPConn
	fixture *fixture
	reader  *bufio.Reader
}

func (f *fixture) openConnection() *rawConnection {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return &rawConnection{TCPConn: connection.(*net.TCPConn), fixture: f, reader: bufio.NewReader(connection)}
}

// encodeSigned returns the bytes of a signed request.
func (f *fixture) encodeSigned(method, target, body string, headers ...string) string {
	var text strings.Builder
	require.NoError(f.t, f.signRequest(f.buildRequest(method, target, body, headers...), time.Now()).Write(&text))
	return text.String()
}

func (c *rawConnection) sendText(text string) *rawConnection {
	_, err := io.WriteString(c, text)
	require.NoError(c.fixture.t, err)
	return c
}

func (c *rawConnection) readReply() reply {
	c.fixture.t.Helper()
	return c.fixture.readReply(http.ReadResponse(c.reader, nil))
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, time.Millisecond)
}
