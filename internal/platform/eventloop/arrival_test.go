package eventloop

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// arrivalServer reports the arrival time of each byte that its clients send.
type arrivalServer struct {
	t            *testing.T
	pool         *Pool
	listener     *Listener
	arrivalTimes chan int64
}

func startArrivalServer(t *testing.T, loopCount int) *arrivalServer {
	pool, err := Start(loopCount)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	s := &arrivalServer{t: t, pool: pool, arrivalTimes: make(chan int64, 4*maxEventsPerPoll)}
	s.listener, err = pool.Listen(socket)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.listener.Close() })
	s.listener.Start(func() {
		for connection, err := s.listener.Accept(); err == nil; connection, err = s.listener.Accept() {
			connection.Serve(handlerFunc(func() bool {
				connection.SetPolling(true)
				count, _ := connection.Read(make([]byte, 1))
				if count > 0 {
					s.arrivalTimes <- connection.GetArrivalTime()
				}
				return !connection.IsHungUp()
			}))
		}
	})
	return s
}

func (s *arrivalServer) dialClient() *net.TCPConn {
	client, err := net.DialTCP("tcp", nil, s.listener.socket.LocalAddr().(*net.TCPAddr))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

// sendBytes returns once the bytes have left the client's socket.
func (s *arrivalServer) sendBytes(client *net.TCPConn, count int) {
	_, err := client.Write(make([]byte, count))
	require.NoError(s.t, err)
	raw, err := client.SyscallConn()
	require.NoError(s.t, err)
	for pendingCount := 1; pendingCount > 0; {
		require.NoError(s.t, raw.Control(func(descriptor uintptr) { pendingCount, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) }))
		require.NoError(s.t, err)
	}
}

// runOnLoops runs function as a task of each loop, and returns once all have begun.
func (s *arrivalServer) runOnLoops(function func(*Loop)) {
	begun := make(chan struct{})
	for _, running := range s.pool.loops {
		running.startTask(func() {
			begun <- struct{}{}
			function(running)
		}, priorityRunning, priorityRunning)
		<-begun
	}
}

// advanceTime returns once every loop has polled at now.
func (s *arrivalServer) advanceTime(now int64) {
	s.pool.SetLogicalTime(now)
	require.Eventually(s.t, func() bool {
		polledTimes := make(chan int64, len(s.pool.loops))
		s.runOnLoops(func(running *Loop) { polledTimes <- running.polledTime })
		for range s.pool.loops {
			if <-polledTimes != now {
				return false
			}
		}
		return true
	}, time.Minute, time.Millisecond)
}

func TestInputThatWaitsThroughAPauseKeepsItsArrivalTime(t *testing.T) {
	// One poll cannot report all of the clients.
	const clientCount, pipelinedCount = maxEventsPerPoll + 8, 2
	for _, loopCount := range []int{1, 2} {
		s := startArrivalServer(t, loopCount)
		s.advanceTime(1)
		var clients []*net.TCPConn
		for range clientCount {
			clients = append(clients, s.dialClient())
			s.sendBytes(clients[len(clients)-1], 1)
			require.LessOrEqual(t, <-s.arrivalTimes, int64(1))
		}
		s.advanceTime(2)
		resumed := make(chan struct{})
		s.runOnLoops(func(*Loop) { <-resumed })
		clients = append(clients, s.dialClient(), s.dialClient()) // These wait in the accept backlog.
		for _, client := range clients {
			s.sendBytes(client, pipelinedCount)
		}
		s.pool.SetLogicalTime(3)
		close(resumed)
		for range pipelinedCount * len(clients) {
			require.LessOrEqual(t, <-s.arrivalTimes, int64(2))
		}

		// The time for which a connection was idle does not count.
		s.advanceTime(4)
		for _, client := range []*net.TCPConn{clients[0], clients[clientCount], s.dialClient()} {
			s.sendBytes(client, 1)
			require.EqualValues(t, 4, <-s.arrivalTimes)
		}
	}
}

func TestFirstConnectionOfAListenerIsNotOld(t *testing.T) {
	s := startArrivalServer(t, 1)
	s.advanceTime(1)
	s.advanceTime(2) // A poll at this time follows the listener's start.
	resumed := make(chan struct{})
	s.runOnLoops(func(*Loop) { <-resumed })
	s.sendBytes(s.dialClient(), 1)
	close(resumed)
	require.EqualValues(t, 2, <-s.arrivalTimes)
}
