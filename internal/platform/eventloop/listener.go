package eventloop

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Listener accepts clients on the first loop, so that a new connection wakes no other thread.
type Listener struct{ socket *Connection }

// Listen closes listener, and returns a Listener on the same socket. The caller must call Start.
func (p *Pool) Listen(listener *net.TCPListener) (*Listener, error) {
	defer listener.Close()
	descriptor, err := duplicateDescriptor(listener)
	if err != nil {
		return nil, fmt.Errorf("duplicate the listener on %s: %w", listener.Addr(), err)
	}
	return &Listener{p.loops[0].newConnection(descriptor, listener.Addr().(*net.TCPAddr).AddrPort(), netip.AddrPort{}).createJobs()}, nil
}

// Start runs acceptor as the only task that may call Accept. The socket closes when it returns.
func (l *Listener) Start(acceptor func()) {
	l.socket.Start(func() bool {
		acceptor()
		return true
	}, func() bool { return true })
}

// Close makes Accept return net.ErrClosed. Any goroutine may call it.
func (l *Listener) Close() error { return l.socket.Close() }

// Accept returns a client's Connection. The caller must call its Serve.
func (l *Listener) Accept() (*Connection, error) {
	for pool, input := l.socket.pool, &l.socket.reading; ; {
		if err := l.socket.waitUntilReady(input); err != nil {
			return nil, err
		}
		descriptor, remote, err := unix.Accept4(l.socket.descriptor, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		input.turnBytes += minTransferCost
		if errors.Is(err, unix.EAGAIN) {
			input.isReady = false
			continue
		} else if errors.Is(err, unix.ECONNABORTED) || errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return nil, os.NewSyscallError("accept4", err)
		}
		// Neither call fails for a TCP socket.
		local, _ := unix.Getsockname(descriptor)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		loopCount := pool.clientLoopCount.Load()
		accepted := pool.selectClientLoop().newConnection(descriptor, convertAddress(local), convertAddress(remote))
		accepted.loopCount, accepted.arrival.unreadSince = loopCount, l.socket.arrival.unreadSince
		accepted.reading.isReady = false // The first event also tells whether the client has hung up.
		// The first request may have waited in the listener's backlog.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_received > 0 {
			accepted.inputDelay.Store(int64(time.Duration(info.Last_data_recv) * time.Millisecond))
		}
		return accepted, nil
	}
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch typed := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(typed.Addr), uint16(typed.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(typed.Addr).Unmap(), uint16(typed.Port))
	}
	return netip.AddrPort{}
}
