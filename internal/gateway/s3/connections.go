package s3

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
)

const (
	// pollInterval is the time between the checks of Shutdown, and between attempts to accept or to make room after one has failed.
	pollInterval = 20 * time.Millisecond
	// minIdleTime is the least time for which a connection is idle before it is closed. A busy
	// client would send its next request meanwhile, so it gets "Connection: close" instead.
	minIdleTime = time.Second
	// minSilentTime replaces it for a connection that has never sent a byte. silentShareDivisor is the ratio of MaxConnections to many of those.
	minSilentTime      = 250 * time.Millisecond
	silentShareDivisor = 4
	// evictionDivisor is the ratio of MaxConnections to the idle connections that are closed at a time to make room.
	evictionDivisor = 64

	// TCP does not distinguish a client that has left from one that has only closed its sending side. So after a hang-up,
	// input that has waited for halfCloseStartGrace is not executed. Any other request starts, and continues for halfCloseGrace.
	halfCloseStartGrace = 100 * time.Millisecond
	halfCloseGrace      = 2 * time.Second
)

// requestClient implements object.Client for one request. Its zero value is never gone.
type requestClient struct {
	object.MemoryHolder
	socket       *eventloop.Connection
	startedAt    time.Time
	isBulk       bool
	isBelowShare atomic.Bool
}

func (c *requestClient) IsGone() bool {
	return c.socket != nil && c.socket.IsHungUp() && time.Since(c.startedAt) >= halfCloseGrace
}

// markBulk makes the rest of the request yield to small ones while the loop is busy.
func (c *requestClient) markBulk() {
	if c.isBulk = true; c.socket != nil {
		c.socket.SetClass(eventloop.ClassBulk)
	}
}

// GetBacklogDelay implements object.QueuedClient.
func (c *requestClient) GetBacklogDelay() time.Duration {
	if c.socket == nil {
		return 0
	}
	return c.socket.GetBacklogDelay()
}

// RecordBelowShare implements object.QueuedClient.
func (c *requestClient) RecordBelowShare() { c.isBelowShare.Store(true) }

func (c *requestClient) GetInputDelay() time.Duration {
	if c.socket == nil {
		return 0
	}
	return c.socket.GetInputDelay()
}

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
			s.logFailure("accepting an S3 connection failed", "error", err)
			s.loops.Sleep(pollInterval)
			continue
		}
		for s.connectionCount.Load() >= int64(s.options.MaxConnections) {
			if now := s.loops.Now(); now >= nextEvictionTime && s.evictConnections() == 0 {
				nextEvictionTime = now + pollInterval
			}
			if s.connectionCount.Load() < int64(s.options.MaxConnections+s.options.SpareConnections) || s.isStopping.Load() {
				break
			}
			s.loops.Sleep(pollInterval)
		}
		socket.Serve(s.newConnection(socket))
	}
}

// evictConnections closes idle connections to make room, and returns their count. Those that have never
// sent a byte go first. While they are many, no other is closed, so that they cannot displace working clients.
// Those that have stalled in a handshake or a head go next.
func (s *Server) evictConnections() (closedCount int) {
	maxCount := 1 + s.options.MaxConnections/evictionDivisor
	if closedCount = s.loops.CloseSilentClients(minSilentTime, maxCount); closedCount > 0 || s.loops.CountSilentClients() > s.options.MaxConnections/silentShareDivisor {
		return closedCount
	}
	if closedCount = s.closeUnfinishedConnections(minIdleTime, maxCount); closedCount > 0 {
		return closedCount
	}
	return s.loops.CloseIdleClients(minIdleTime, maxCount)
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
	for ; (s.isAccepting.Load() || s.connectionCount.Load() > 0) && ctx.Err() == nil; time.Sleep(pollInterval) {
		s.loops.CloseIdleClients(minIdleTime, math.MaxInt)
	}
	return errors.Join(err, ctx.Err())
}
