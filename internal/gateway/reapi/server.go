// Package reapi serves the cache of Bazel's Remote Execution API over gRPC: Capabilities, ActionCache, ContentAddressableStorage and ByteStream.
//
// Each call runs in a goroutine, which authenticates it, charges each message to the gateway's memory budget before it reads it,
// and calls package bazel. What the transport holds is charged to a stream, which outlives the call. Only the batches of package api run on the event loops.
package reapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"tenure/internal/gateway/accesslog"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/traffic"
	"tenure/internal/platform/logging"
)

const (
	// ConnectionBytes estimates the memory of an idle connection: its buffers and its three goroutines.
	ConnectionBytes = 128 << 10
	// streamWindowBytes is the input that a call can hold before it has read it. gRPC would otherwise grow that to 16 MiB.
	streamWindowBytes     = 256 << 10
	connectionWindowBytes = 16 << 20
	// writeBufferBytes is the output of one system call. Only a connection that is sending has such a buffer.
	writeBufferBytes = 128 << 10
	// maxStreamCount is ten times what Bazel opens on one connection.
	maxStreamCount = 1000
	// workerCount goroutines keep their stacks between calls. Further calls start their own.
	workerCount    = 256
	maxHeaderBytes = 64 << 10
	// maxIdleTime is short beside that of HTTP: GOAWAY tells a client before the connection closes.
	maxIdleTime = 10 * time.Minute
	// minPingInterval is below the shortest --grpc_keepalive_time that gRPC's clients accept.
	minPingInterval = 5 * time.Second
)

// Options configures a Server.
type Options struct {
	// Options has TLS, MaxConnections and the timeouts.
	http1.Options
	// The remaining fields are those of s3.Options.
	ProxyTerminatesTLS bool
	AccessLog          *accesslog.Log
	RecordRefusal      func(accessKey, bucket string)
}

// method is one gRPC method.
type method struct {
	// name is the operation in metrics and in the access log.
	name     string
	serve    func(*call) error
	counters *traffic.Operation
}

// Server is a gRPC endpoint.
type Server struct {
	server   *grpc.Server
	service  *api.Service
	options  Options
	counters *traffic.Counters
	// methods is keyed by full name. The entry "" is for all that are not implemented.
	methods    map[string]*method
	logger     *slog.Logger
	failureLog logging.Limiter
	// anonymousCalls has the calls without credentials that wait for a message.
	anonymousCalls admission.AnonymousRequests
}

// NewServer returns a Server that is ready for Serve, and adds its operations to counters.
func NewServer(service *api.Service, counters *traffic.Counters, options Options, logger *slog.Logger) *Server {
	s := &Server{service: service, options: options, counters: counters, logger: logger, methods: map[string]*method{}}
	for _, entry := range []struct {
		fullName string
		method
	}{
		{"", method{name: "UnknownGRPCMethod", serve: (*call).refuseMethod}},
		{remote.Capabilities_GetCapabilities_FullMethodName, method{name: "GetCapabilities", serve: (*call).getCapabilities}},
		{remote.ActionCache_GetActionResult_FullMethodName, method{name: "GetActionResult", serve: (*call).getActionResult}},
		{remote.ActionCache_UpdateActionResult_FullMethodName, method{name: "UpdateActionResult", serve: (*call).updateActionResult}},
		{remote.ContentAddressableStorage_FindMissingBlobs_FullMethodName, method{name: "FindMissingBlobs", serve: (*call).findMissingBlobs}},
		{remote.ContentAddressableStorage_BatchReadBlobs_FullMethodName, method{name: "BatchReadBlobs", serve: (*call).readBatch}},
		{remote.ContentAddressableStorage_BatchUpdateBlobs_FullMethodName, method{name: "BatchUpdateBlobs", serve: (*call).updateBatch}},
		{remote.ContentAddressableStorage_GetTree_FullMethodName, method{name: "GetTree", serve: (*call).getTree}},
		{"/google.bytestream.ByteStream/Read", method{name: "ByteStreamRead", serve: (*call).readStream}},
		{"/google.bytestream.ByteStream/Write", method{name: "ByteStreamWrite", serve: (*call).writeStream}},
		{"/google.bytestream.ByteStream/QueryWriteStatus", method{name: "QueryWriteStatus", serve: (*call).queryWriteStatus}},
	} {
		entry.counters, s.methods[entry.fullName] = counters.AddOperation(entry.name), &entry.method
	}
	serverOptions := []grpc.ServerOption{
		// A generated service would read a whole request before anything could authenticate it or charge its memory.
		grpc.UnknownServiceHandler(s.serveCall), grpc.ForceServerCodecV2(encodedCodec{}), grpc.InTapHandle(s.openStream),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes), grpc.NumStreamWorkers(workerCount),
		grpc.MaxConcurrentStreams(maxStreamCount), grpc.MaxHeaderListSize(maxHeaderBytes), grpc.ConnectionTimeout(options.HeaderTimeout),
		experimental.BufferPool(new(framePool)), grpc.WriteBufferSize(writeBufferBytes), grpc.ReadBufferSize(0),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: maxIdleTime, Time: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
	}
	security := insecure.NewCredentials()
	if options.TLS != nil {
		security = credentials.NewTLS(options.TLS)
	}
	s.server = grpc.NewServer(append(serverOptions, grpc.Creds(monitoringCredentials{security, service.GetMemoryBudget()}))...)
	return s
}

// openStream runs in the transport's reader, before the goroutine of the call starts. It must not wait.
func (s *Server) openStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	ctx, err := client.AuthInfo.(*frameMonitor).openStream(ctx, info.FullMethodName, info.Header, &s.options.Options)
	if err != nil {
		return nil, s.newCall(info.FullMethodName, client).refuseStream(err)
	}
	return ctx, nil
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	err := s.server.Serve(&limitedListener{Listener: listener, table: &connectionTable{maxCount: s.options.MaxConnections, counters: s.counters}})
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// Shutdown closes the listener, tells the clients to start no further call, and waits for the calls in progress or for ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	defer context.AfterFunc(ctx, s.server.Stop)()
	s.server.GracefulStop()
	return ctx.Err()
}
