package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/platform/sched"
)

// startPool returns a pool with one loop, so that all connections of a test share a thread.
func startPool(t *testing.T) *Pool {
	t.Helper()
	pool, err := Start(1)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

type handlerFunc func() (keepsOpen bool)

func (f handlerFunc) ServeInput() bool { return f() }
func (handlerFunc) HandleClose()       {}

// connectHandler returns the client's side of a connection that handler serves from its start.
func connectHandler(t *testing.T, pool *Pool, handler func(net.Conn)) *net.TCPConn {
	t.Helper()
	client := connectClient(t, pool, func(accepted *Connection) bool {
		if _, err := accepted.Read(make([]byte, 1)); err == nil {
			handler(accepted)
		}
		return false
	})
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	return client
}

// connectClient returns the client's side of a connection whose input serveInput serves.
func connectClient(t *testing.T, pool *Pool, serveInput func(*Connection) bool) *net.TCPConn {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	adopted, err := pool.Listen(listener)
	require.NoError(t, err)
	adopted.Start(func() {
		if accepted, err := adopted.Accept(); err == nil {
			accepted.Serve(handlerFunc(func() bool { return serveInput(accepted) }))
		}
	})
	return client
}

func echoBytes(connection net.Conn) { _, _ = io.Copy(connection, connection) }

func TestConcurrentStreamsAreEchoedWhole(t *testing.T) {
	pool := startPool(t)
	var clients errgroup.Group
	for seed := range 16 {
		sent := make([]byte, 1<<(seed+8)+seed)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
		client := connectHandler(t, pool, echoBytes)
		clients.Go(func() error {
			if _, err := client.Write(sent); err != nil {
				return err
			}
			return client.CloseWrite()
		})
		clients.Go(func() error {
			received, err := io.ReadAll(client)
			if !bytes.Equal(sent, received) {
				t.Errorf("seed %d: sent %d bytes, and received %d other bytes", seed, len(sent), len(received))
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
}

func TestWaitingHandlerDoesNotBlockItsLoop(t *testing.T) {
	pool := startPool(t)
	release := pool.NewSignal()
	waiting := connectHandler(t, pool, func(connection net.Conn) {
		pool.Sleep(time.Millisecond)
		if !pool.NewSignal().Wait(time.Millisecond) && release.Wait(sched.Forever) {
			_, _ = connection.Write([]byte("released"))
		}
	})
	other := connectHandler(t, pool, echoBytes)
	for range 5000 { // Enough requests to reach the paced mode on a fast machine.
		_, err := other.Write([]byte{1})
		require.NoError(t, err)
		_, err = other.Read([]byte{0})
		require.NoError(t, err)
	}
	release.Notify()
	received, err := io.ReadAll(waiting)
	require.NoError(t, err)
	require.Equal(t, "released", string(received))
}

func TestDeadlinesEndBlockedTransfers(t *testing.T) {
	pool := startPool(t)
	results, served := make(chan error, 2), make(chan net.Conn, 1)
	connectHandler(t, pool, func(connection net.Conn) {
		served <- connection
		_, err := connection.Read(make([]byte, 1))
		results <- err
		_, err = connection.Write(make([]byte, 64<<20))
		results <- err
	})
	require.NoError(t, (<-served).SetDeadline(time.Now()))
	require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
	require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
}

func TestSignalWorksOutsideLoops(t *testing.T) {
	pool := startPool(t)
	signal := pool.NewSignal()
	require.False(t, signal.Wait(time.Millisecond))
	connectHandler(t, pool, func(net.Conn) { signal.Notify() })
	require.True(t, signal.Wait(time.Minute))
	require.False(t, signal.Wait(0))
}
