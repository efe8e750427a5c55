// Package s3 serves the S3 protocol over a Store: HTTP, authentication, grants,
// payload verification, XML and limits. It keeps no state that outlives a request.
//
// A header or query parameter that could change a request's meaning is either
// implemented or answered with 501. A Store error that is not a definite refusal
// is answered with 503, never with 404, 409 or 412.
package s3

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"tenure/internal/platform/eventloop"
)

const (
	// maxPooledBytes is the largest buffer that a pooled request keeps.
	maxPooledBytes = 64 << 10
	// failureLogInterval is the minimum time between two log records of Store failures.
	failureLogInterval = time.Second
)

// Server is an S3 endpoint.
type Server struct {
	operations    []operation
	authenticator *authenticator
	memory        memoryBudget
	loops         *eventloop.Pool
	open          connectionSet
	stopping      atomic.Bool
	options       Options
	logger        *slog.Logger
	transport     *fasthttp.Server
	requestPool   sync.Pool

	connectionCount, requestCount atomic.Int64
	counters                      counters
	// failureLoggedAt is in Unix nanoseconds.
	failureLoggedAt atomic.Int64
}

// NewServer returns a Server that is ready for Serve. options starts from GetDefaultOptions.
// Requests run on loops, so store must block only through loops as its sched.Runtime.
func NewServer(store Store, loops *eventloop.Pool, options Options, logger *slog.Logger) *Server {
	server := &Server{loops: loops, options: options, logger: logger}
	server.open.connections = map[*trackedConnection]struct{}{}
	server.memory.limitBytes = options.MaxBufferedBytes
	server.authenticator = newAuthenticator(store, &options)
	server.operations = newOperations(store, loops, &options)
	server.transport = server.newTransport()
	return server
}

// logRarely logs at most one warning per failureLogInterval.
func (s *Server) logRarely(message string, attributes ...any) {
	now, previous := time.Now().UnixNano(), s.failureLoggedAt.Load()
	if time.Duration(now-previous).Abs() >= failureLogInterval && s.failureLoggedAt.CompareAndSwap(previous, now) {
		s.logger.Warn(message, attributes...)
	}
}
