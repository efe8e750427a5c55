package eventloop

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startReader returns the peer of a connection that calls handleInput for each byte.
func startReader(t *testing.T, pool *Pool, listener net.Listener, isUrgent bool, handleInput func()) net.Conn {
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	connection, err := pool.GetLoop().Adopt(accepted.(*net.TCPConn))
	require.NoError(t, err)
	connection.Start(func() bool {
		if isUrgent {
			assert.NoError(t, connection.SetUrgent())
			isUrgent = false
		}
		for data := make([]byte, 2); !connection.IsDrained(); handleInput() {
			if _, err := connection.Read(data); err != nil {
				return connection.Close() == nil
			}
		}
		return false
	}, connection.isClosed.Load)
	return peer
}

// The urgent input arrives last, and behind more events than one poll returns.
func TestUrgentInputOvertakesABacklogOfOtherConnections(t *testing.T) {
	const busyCount = maxEventsPerPoll + 50
	pool, served := startPool(t), make(chan int, busyCount+1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var peers []net.Conn
	var serviceTime time.Duration
	for index := range busyCount + 1 {
		peers = append(peers, startReader(t, pool, listener, index == busyCount, func() {
			time.Sleep(serviceTime)
			served <- index
		}))
		sendByte(t, peers[index])
		<-served
	}
	blocked, resume := make(chan struct{}), make(chan struct{})
	pool.GoOnLoop(func() {
		serviceTime = time.Millisecond
		close(blocked)
		<-resume
	})
	<-blocked
	for _, peer := range peers {
		sendByte(t, peer)
	}
	close(resume)
	for position := range peers {
		if <-served == busyCount {
			require.LessOrEqual(t, position, int(maxUrgentDelay/time.Millisecond)+tasksPerUrgentCheck)
		}
	}
}
