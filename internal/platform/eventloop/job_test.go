package eventloop

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startEcho returns the peer of a connection that sends its input back after a delay, and reports the task of each run of its reader.
func startEcho(t *testing.T, pool *Pool, readerTasks chan<- *task) (peer net.Conn, echo *Connection) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	echo, err = pool.GetLoop().Adopt(accepted.(*net.TCPConn))
	require.NoError(t, err)
	var pending []byte
	var writeTime time.Duration
	echo.Start(func() bool {
		for data := make([]byte, 16); !echo.IsDrained(); {
			count, err := echo.Read(data)
			if err != nil {
				return echo.Close() == nil
			}
			pending, writeTime = append(pending, data[:count]...), pool.Now()+time.Millisecond
			readerTasks <- pool.findCurrentTask()
			echo.RequestWrite()
		}
		return false
	}, func() bool {
		if delay := writeTime - pool.Now(); delay > 0 {
			echo.RequestWriteAfter(delay)
		} else {
			_, _ = echo.Write(pending)
			pending = nil
		}
		return echo.isClosed.Load()
	})
	return peer, echo
}

func TestIdleConnectionsShareTheirTasksAndEndOnClose(t *testing.T) {
	const connectionCount = 50
	pool, err := Start(1)
	require.NoError(t, err)
	defer pool.Close()
	readerTasks, usedTasks, echoes := make(chan *task, 1), map[*task]bool{}, map[net.Conn]*Connection{}
	for range connectionCount {
		peer, echo := startEcho(t, pool, readerTasks)
		echoes[peer] = echo
		for range 2 {
			_, err := peer.Write([]byte("a"))
			require.NoError(t, err)
			usedTasks[<-readerTasks] = true
			_, err = peer.Read(make([]byte, 1))
			require.NoError(t, err)
		}
	}
	require.LessOrEqual(t, len(usedTasks), 2, "one reader and one writer run at a time")
	for peer, echo := range echoes {
		require.NoError(t, echo.Close())
		_, err := peer.Read(make([]byte, 1))
		require.ErrorContains(t, err, "EOF")
	}
}
