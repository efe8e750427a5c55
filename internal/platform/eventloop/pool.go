// Package eventloop serves client connections from a few threads, each with its
// own epoll set. A connection's handler is ordinary blocking code that runs as a
// coroutine of one loop. So a request stays in one core's cache, and its waits
// cost no thread wake-up. journal/event-loops.md has the measurements.
//
// A handler may block only on its connection, through the Pool's sched.Runtime,
// or briefly on a mutex. Any other wait stalls all connections of its loop.
package eventloop

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

// Pool is a set of loops. It is also a sched.Runtime whose waits suspend only
// the calling coroutine if it runs on a loop, and otherwise block as usual.
type Pool struct {
	*sched.System
	loops []*loop
}

// Start starts loopCount loops. Each occupies one of GOMAXPROCS, which must be greater.
func Start(loopCount int) (*Pool, error) {
	pool := &Pool{System: sched.NewSystem()}
	for range loopCount {
		started, err := startLoop(pool.System)
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start an event loop: %w", err)
		}
		pool.loops = append(pool.loops, started)
	}
	return pool, nil
}

// Close makes each loop end once its connections have. Serve must not be called afterwards.
func (p *Pool) Close() {
	for _, running := range p.loops {
		running.stopping.Store(true)
	}
}

// Serve takes over accepted, a *net.TCPConn, and runs handler with it on the
// loop that has the fewest connections. The connection closes when handler
// returns. Other goroutines may call only its deadline methods.
func (p *Pool) Serve(accepted net.Conn, handler func(net.Conn)) error {
	defer accepted.Close()
	raw, err := accepted.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	selected := p.loops[0]
	for _, candidate := range p.loops {
		if candidate.connectionCount.Load() < selected.connectionCount.Load() {
			selected = candidate
		}
	}
	served := &connection{loop: selected, handler: handler, local: accepted.LocalAddr(), remote: accepted.RemoteAddr()}
	// The duplicate is unknown to Go's poller, which would wake a thread for each of its events.
	controlErr := raw.Control(func(descriptor uintptr) { served.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if controlErr != nil {
		return controlErr
	}
	if err != nil {
		return fmt.Errorf("duplicate the socket of %s: %w", served.remote, err)
	}
	selected.connectionCount.Add(1)
	served.Notify()
	return nil
}

// findCurrentConnection returns the connection whose handler is the caller, or
// nil. A loop's thread is locked, so it runs nothing but that loop's coroutines.
func (p *Pool) findCurrentConnection() *connection {
	threadID := int32(unix.Gettid())
	for _, candidate := range p.loops {
		if candidate.threadID.Load() == threadID {
			return candidate.current
		}
	}
	return nil
}

// Sleep implements sched.Runtime.
func (p *Pool) Sleep(duration time.Duration) {
	if p.findCurrentConnection() == nil {
		time.Sleep(duration)
		return
	}
	p.NewSignal().Wait(duration)
}

// NewSignal implements sched.Runtime.
func (p *Pool) NewSignal() sched.Signal { return &signal{pool: p} }

// signal keeps its notification in pending, so that a waiter tolerates spurious wake-ups.
type signal struct {
	pool    *Pool
	pending atomic.Bool
	// waiter points to the waiting connection's waker, or to goroutineWaker.
	waiter         atomic.Pointer[sched.Signal]
	goroutineWaker sched.Signal
}

func (s *signal) Notify() {
	s.pending.Store(true)
	if waiter := s.waiter.Load(); waiter != nil {
		(*waiter).Notify()
	}
}

func (s *signal) Wait(timeout time.Duration) bool {
	if s.pending.Swap(false) {
		return true
	}
	waiter := &s.goroutineWaker
	if current := s.pool.findCurrentConnection(); current != nil {
		waiter = &current.waker
	} else if s.goroutineWaker == nil {
		s.goroutineWaker = s.pool.System.NewSignal()
	}
	s.waiter.Store(waiter)
	defer s.waiter.Store(nil)
	var start time.Duration
	if timeout != sched.Forever {
		start = s.pool.Now()
	}
	for remaining := timeout; !s.pending.Swap(false); {
		if remaining <= 0 {
			return false
		}
		(*waiter).Wait(remaining)
		if timeout != sched.Forever {
			remaining = timeout - (s.pool.Now() - start)
		}
	}
	return true
}
