package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/sched"
)

// pollInterval is the time between the checks of Shutdown, and between attempts to accept after a failure or at the limit.
const pollInterval = 20 * time.Millisecond

// halfCloseGrace is the age below which a request continues although its client has hung up. TCP
// does not distinguish a client that has left from one that has only closed its sending side.
const halfCloseGrace = 2 * time.Second

// requestClient implements object.Client for one request. Its zero value is never gone.
type requestClient struct {
	socket    *eventloop.Connection
	startedAt time.Time
}

func (c *requestClient) IsGone() bool {
	return c.socket != nil && c.socket.IsHungUp() && time.Since(c.startedAt) >= halfCloseGrace
}

func (c *requestClient) GetInputDelay() time.Duration {
	if c.socket == nil {
		return 0
	}
	return c.socket.GetInputDelay()
}

// connectionSet holds what Shutdown must close.
type connectionSet struct {
	mutex       sync.Mutex
	listeners   []*eventloop.Listener
	connections map[*clientConnection]struct{}
}

// Serve takes over listener, a *net.TCPListener. It accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	adopted, err := s.loops.Listen(listener.(*net.TCPListener))
	if err != nil {
		return err
	}
	s.open.mutex.Lock()
	s.open.listeners = append(s.open.listeners, adopted)
	s.open.mutex.Unlock()
	stopped := s.loops.NewSignal()
	adopted.Start(func() {
		defer stopped.Notify()
		for !s.stopping.Load() {
			if !s.acceptConnection(adopted) {
				s.loops.Sleep(pollInterval)
			}
		}
	})
	stopped.Wait(sched.Forever)
	return nil
}

// acceptConnection returns false at the limit of connections, and after a failure.
func (s *Server) acceptConnection(listener *eventloop.Listener) bool {
	if s.connectionCount.Load() >= int64(s.options.MaxConnections+s.options.SpareConnections) {
		return false
	}
	accepted, err := listener.Accept()
	if err != nil {
		if !s.stopping.Load() { // Such as the limit of open files.
			s.logFailure("accepting an S3 connection failed", "error", err)
		}
		return s.stopping.Load()
	}
	s.connectionCount.Add(1)
	accepted.Start(func() { s.serveConnection(accepted) }, nil)
	return true
}

func (s *Server) serveConnection(socket *eventloop.Connection) {
	defer s.connectionCount.Add(-1)
	tracked := &clientConnection{Conn: socket, socket: socket, server: s, peer: describePeer(socket, s.options.TLS != nil), input: connectionInput{source: socket}}
	if s.options.TLS != nil {
		tracked.Conn = tls.Server(socket, s.options.TLS)
		tracked.input.source = &lookaheadReader{source: tracked.Conn}
	}
	defer tracked.Close()
	s.open.mutex.Lock()
	s.open.connections[tracked] = struct{}{}
	s.open.mutex.Unlock()
	if err := tracked.serveRequests(); err != nil && !errors.Is(err, io.EOF) {
		s.logger.Debug("S3 connection failed", "error", err)
	}
	s.open.mutex.Lock()
	delete(s.open.connections, tracked)
	s.open.mutex.Unlock()
}

// Shutdown closes the listeners and idle connections, and waits for the requests in flight or for ctx.
func (s *Server) Shutdown(ctx context.Context) (err error) {
	s.stopping.Store(true)
	s.open.mutex.Lock()
	for _, listener := range s.open.listeners {
		err = errors.Join(err, listener.Close())
	}
	s.open.listeners = nil
	s.open.mutex.Unlock()
	for ; s.connectionCount.Load() > 0 && ctx.Err() == nil; time.Sleep(pollInterval) {
		s.expireIdleConnections()
	}
	return errors.Join(err, ctx.Err())
}

func (s *Server) expireIdleConnections() {
	s.open.mutex.Lock()
	defer s.open.mutex.Unlock()
	for connection := range s.open.connections {
		if !connection.isActive.Load() {
			_ = connection.SetReadDeadline(time.Now()) // A connection that fails this is closing already.
		}
	}
}
