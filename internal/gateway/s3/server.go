// Package s3 serves the S3 protocol over an api.Service and an http1.Server: signatures,
// payload verification, XML and limits. It keeps no state that outlives a request.
//
// A header or query parameter that could change a request's meaning is either
// implemented or answered with 501. An error that is not a definite refusal
// is answered with 503, never with 404, 409 or 412.
package s3

import (
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/sts"
	"tenure/internal/gateway/traffic"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/hashbatch"
	"tenure/internal/platform/logging"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/sched"
)

const (
	// maxPooledBytes is the largest buffer that a pooled request keeps.
	maxPooledBytes = 64 << 10
)

// Server is an S3 endpoint.
type Server struct {
	*http1.Server
	operations    []operation
	authenticator authenticator
	service       *api.Service
	sts           *sts.Server
	loops         *eventloop.Pool
	options       Options
	logger        *slog.Logger
	requestPool   prefetch.Pool[request]
	hashQueues    [sched.MaxLoopCount]hashQueues

	// tokenExchanges has the requests to STS that wait for their bodies.
	tokenExchanges admission.AnonymousRequests

	// pipelineCount counts the hashPipelines, and hashingCount their goroutines.
	pipelineCount, hashingCount atomic.Int64
	counters                    *traffic.Counters
	startedAt                   time.Time
	failureLog                  logging.Limiter
}

// NewServer returns a Server that is ready for Serve. options starts from GetDefaultOptions.
// Requests run on loops, so service must block only through loops as its sched.Runtime.
func NewServer(service *api.Service, loops *eventloop.Pool, options Options, logger *slog.Logger) *Server {
	server := &Server{service: service, loops: loops, options: options, logger: logger, counters: traffic.NewCounters(), startedAt: time.Now()}
	for index := range server.hashQueues {
		server.hashQueues[index] = hashQueues{md5: hashbatch.NewQueue(hashbatch.MD5), sha256: hashbatch.NewQueue(hashbatch.SHA256)}
	}
	server.Server = http1.NewServer(server, service.GetMemoryBudget(), loops, options.Options, logger)
	server.authenticator.proxyTerminatesTLS, server.operations = options.ProxyTerminatesTLS, newOperations()
	for index := range server.operations {
		server.operations[index].counters = server.counters.AddOperation(server.operations[index].name)
	}
	server.sts = sts.NewServer(service, loops, logger)
	service.SubscribeClusterTime(func(now clustermap.ClusterTime) { loops.SetLogicalTime(int64(now)) })
	return server
}

// GetCounters returns the counters of the server's requests, to which another front end may add its operations before Serve.
func (s *Server) GetCounters() *traffic.Counters { return s.counters }

// GetStatistics returns a snapshot of the counters.
func (s *Server) GetStatistics() traffic.Statistics {
	statistics := s.counters.GetStatistics()
	statistics.OpenConnections += s.CountConnections()
	return statistics
}

// logFailure logs at most one warning per second.
func (s *Server) logFailure(message string, attributes ...any) {
	s.failureLog.Log(s.logger, slog.LevelWarn, time.Since(s.startedAt), message, attributes...)
}
