// Package http1 is an HTTP/1.1 server on event loops: connections and their limits, TLS, the framing of heads and bodies, and
// the timeouts of transfers. A connection has a task and a buffer only while it has input. Its Handler parses the headers and writes the response.
package http1

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/logging"
	"tenure/internal/platform/sched"
)

const (
	// PollInterval is the time between the checks of Shutdown, and between attempts to accept or to make room after one has failed.
	PollInterval = 20 * time.Millisecond
	// MinIdleTime is the least time for which a connection is idle before it is closed. A busy
	// client would send its next request meanwhile, so it gets "Connection: close" instead.
	MinIdleTime = time.Second
	// MinSilentTime replaces it for a connection that has never sent a byte.
	MinSilentTime = 250 * time.Millisecond
	// SilentShareDivisor is the ratio of MaxConnections to many of those.
	SilentShareDivisor = 4
	// evictionDivisor is the ratio of MaxConnections to the idle connections that are closed at a time to make room.
	evictionDivisor = 64
)

// Handler is the protocol above HTTP. Its methods run in the task of a connection.
type Handler interface {
	// ServeRequest answers the request that head begins, or else answers with refusal: ErrMalformed, ErrHeadTooLarge or admission.ErrExhausted.
	// It calls ConsumeHead before it waits, and returns the result of FinishRequest or SuspendRequest unless the connection must close at once.
	// It passes the request to StartRequest, or else calls FinishEarlierRequests before it executes or refuses it.
	ServeRequest(c *Connection, head []byte, refusal error) (keepsOpen bool, err error)
	// RecordRefusedHandshake counts a TLS handshake that got no memory, or has lost it to another.
	RecordRefusedHandshake()
}

// Server accepts and keeps the connections of clients.
type Server struct {
	handler  Handler
	memory   *admission.Budget
	loops    *eventloop.Pool
	listener atomic.Pointer[eventloop.Listener]
	options  Options
	logger   *slog.Logger

	handshakes, heads unfinishedList
	// handshakeTurn is held by the first handshake that waits for memory.
	handshakeTurn *sched.Semaphore

	isAccepting, isDraining, isStopping   atomic.Bool
	connectionCount, queuedHandshakeCount atomic.Int64
	failureLog                            logging.Limiter
}

// NewServer returns a Server that is ready for Serve. It charges unfinished handshakes and heads to memory.
func NewServer(handler Handler, memory *admission.Budget, loops *eventloop.Pool, options Options, logger *slog.Logger) *Server {
	if options.TLS != nil { // Each record is a write and a segment, and the first ones of a connection would hold only 1 to 4 KiB.
		options.TLS = options.TLS.Clone()
		options.TLS.DynamicRecordSizingDisabled = true
	}
	return &Server{handler: handler, memory: memory, loops: loops, options: options, logger: logger, handshakeTurn: sched.NewSemaphore(loops, 1)}
}

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int64 { return s.connectionCount.Load() }

// CountUnfinished returns the number of connections that wait for the rest of a handshake or of a head.
func (s *Server) CountUnfinished() int { return s.handshakes.countEntries() + s.heads.countEntries() }

// CountQueuedHandshakes returns the number of connections that wait for the memory of their handshake.
func (s *Server) CountQueuedHandshakes() int64 { return s.queuedHandshakeCount.Load() }

// IsStopping reports whether Shutdown has been called.
func (s *Server) IsStopping() bool { return s.isStopping.Load() }

// Serve takes over listener, a *net.TCPListener. It accepts connections until Shutdown, and then returns nil. Call it once.
func (s *Server) Serve(listener net.Listener) error {
	adopted, err := s.loops.Listen(listener.(*net.TCPListener))
	if err != nil {
		return err
	}
	s.isAccepting.Store(true)
	defer s.isAccepting.Store(false)
	if s.listener.Store(adopted); s.isStopping.Load() {
		_ = adopted.Close()
	}
	stopped := s.loops.NewSignal()
	adopted.Start(func() {
		defer stopped.Notify()
		s.acceptConnections(adopted)
	})
	for !stopped.Wait(s.options.IdleTimeout / 8) {
		s.loops.CloseIdleClients(s.options.IdleTimeout, math.MaxInt)
	}
	return nil
}

func (s *Server) acceptConnections(listener *eventloop.Listener) {
	var nextEvictionTime time.Duration
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // Such as the limit of open files.
			s.failureLog.Log(s.logger, slog.LevelWarn, s.loops.Now(), "accepting a client connection failed", "error", err)
			s.loops.Sleep(PollInterval)
			continue
		}
		for s.connectionCount.Load() >= int64(s.options.MaxConnections) {
			if now := s.loops.Now(); now >= nextEvictionTime && s.evictConnections() == 0 {
				nextEvictionTime = now + PollInterval
			}
			if s.connectionCount.Load() < int64(s.options.MaxConnections+s.options.SpareConnections) || s.isStopping.Load() {
				break
			}
			s.loops.Sleep(PollInterval)
		}
		socket.Serve(s.newConnection(socket))
	}
}

// evictConnections closes idle connections to make room, and returns their count. Those that have never
// sent a byte go first. While they are many, no other is closed, so that they cannot displace working clients.
// Those that have stalled in a handshake or a head go next.
func (s *Server) evictConnections() (closedCount int) {
	maxCount := 1 + s.options.MaxConnections/evictionDivisor
	closedCount = s.loops.CloseSilentClients(MinSilentTime, maxCount)
	if closedCount > 0 || s.loops.CountSilentClients() > s.options.MaxConnections/SilentShareDivisor {
		return closedCount
	}
	if closedCount = s.closeUnfinishedConnections(MinIdleTime, maxCount); closedCount > 0 {
		return closedCount
	}
	return s.loops.CloseIdleClients(MinIdleTime, maxCount)
}

// Drain makes every later response close its connection, so that clients move to other gateways. New connections are still served.
func (s *Server) Drain() { s.isDraining.Store(true) }

// Shutdown closes the listener, and waits until every connection has finished its request or has
// become idle, or for ctx. Call it in a goroutine, never on a loop.
func (s *Server) Shutdown(ctx context.Context) (err error) {
	s.Drain()
	s.isStopping.Store(true)
	if listener := s.listener.Load(); listener != nil {
		err = listener.Close()
	}
	for ; (s.isAccepting.Load() || s.connectionCount.Load() > 0) && ctx.Err() == nil; time.Sleep(PollInterval) {
		s.loops.CloseIdleClients(MinIdleTime, math.MaxInt)
	}
	return errors.Join(err, ctx.Err())
}
