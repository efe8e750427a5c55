// Package s3 serves the S3 protocol over a Store: HTTP, authentication, grants,
// payload verification, XML and limits. It keeps no state that outlives a request.
//
// A header or query parameter that could change a request's meaning is either
// implemented or answered with 501. A Store error that is not a definite refusal
// is answered with 503, never with 404, 409 or 412.
package s3

import (
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/sigv4"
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
	store       Store
	loops       *eventloop.Pool
	open        connectionSet
	stopping    atomic.Bool
	options     Options
	logger      *slog.Logger
	rootKey     clustermap.AccessKey
	signingKeys sigv4.KeyCache
	transport   *fasthttp.Server
	requestPool sync.Pool

	connectionCount, requestCount, bufferedBytes atomic.Int64
	counters                                     counters
	// failureLoggedAt is in Unix nanoseconds.
	failureLoggedAt atomic.Int64
}

// NewServer returns a Server that is ready for Serve. options starts from GetDefaultOptions.
// Requests run on loops, so store must block only through loops as its sched.Runtime.
func NewServer(store Store, loops *eventloop.Pool, options Options, logger *slog.Logger) *Server {
	server := &Server{store: store, loops: loops, options: options, logger: logger}
	server.open.connections = map[*trackedConnection]struct{}{}
	server.rootKey = clustermap.AccessKey{ID: options.RootAccessKeyID, Administrator: true}
	server.counters.operations = make([]operationCounters, len(operations))
	server.transport = server.newTransport()
	return server
}

func (s *Server) acquireRequest(connection deadlineSetter) *request {
	r, _ := s.requestPool.Get().(*request)
	if r == nil {
		r = &request{server: s}
	}
	r.response.reset()
	r.startedAt = time.Now()
	r.pacer = pacer{connection: connection, options: &s.options, expiresAt: r.startedAt.Add(s.options.RequestTimeout)}
	return r
}

func (r *request) release() {
	r.releaseMemory()
	if r.isAdmitted {
		r.server.requestCount.Add(-1)
	}
	r.requestState, r.payload.payloadState = requestState{}, payloadState{}
	r.headers, r.parameters, r.userMetadata, r.signedHeaders = r.headers[:0], r.parameters[:0], r.userMetadata[:0], r.signedHeaders[:0]
	r.arena = r.arena[:0]
	if max(cap(r.arena), cap(r.response.document.text)) <= maxPooledBytes {
		r.server.requestPool.Put(r)
	}
}

// execute serves a request whose headers are parsed.
func (r *request) execute() error {
	if err := r.prepare(); err != nil {
		return err
	}
	if err := r.admit(); err != nil {
		return err
	}
	return operations[r.operation].serve(r)
}

// finishResponse turns err, if any, into the response, and records the request.
func (r *request) finishResponse(err error) {
	var random [8]byte
	var requestID [2 * len(random)]byte
	binary.LittleEndian.PutUint64(random[:], rand.Uint64())
	hex.Encode(requestID[:], random[:])
	if err != nil {
		failure := convertError(err)
		switch {
		case failure == errPrecondition && r.hasField(fieldIfMatch):
			failure = errIfMatch
		case failure == errPrecondition:
			failure = errIfNoneMatch
		case failure == errOverloaded:
			r.server.counters.rejectedRequests.Add(1)
		case failure == errUnavailable:
			r.server.logRarely("S3 request failed", "operation", operations[r.operation].name,
				"bucket", r.name.Bucket, "key", r.name.Key, "request_id", string(requestID[:]), "error", err)
		}
		r.response.setError(failure, requestID[:])
	}
	r.response.addAppended("x-amz-request-id", append(r.response.values, requestID[:]...))
	r.server.counters.operations[r.operation].recordRequest(r.response.status, time.Since(r.startedAt))
}

// logRarely logs at most one warning per failureLogInterval.
func (s *Server) logRarely(message string, attributes ...any) {
	now, previous := time.Now().UnixNano(), s.failureLoggedAt.Load()
	if time.Duration(now-previous).Abs() >= failureLogInterval && s.failureLoggedAt.CompareAndSwap(previous, now) {
		s.logger.Warn(message, attributes...)
	}
}
