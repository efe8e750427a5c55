package eventloop

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/sched"
)

// The socket of a client that pipelines is never empty, although each of its requests waits only briefly.
func TestInputBehindABacklogHasARecentArrivalTime(t *testing.T) {
	const lastTime, maxAge = 10, 3
	pool, err := Start(1)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	s, mayRead := &arrivalServer{t: t, pool: pool, arrivalTimes: make(chan int64, lastTime)}, pool.NewSignal()
	s.advanceTime(1)
	client := connectHandler(t, pool, func(connection net.Conn) {
		for range lastTime {
			mayRead.Wait(sched.Forever)
			_, _ = connection.Read(make([]byte, 1))
			s.arrivalTimes <- connection.(*Connection).GetArrivalTime()
		}
	})
	s.sendBytes(client, 1)
	var arrivalTime int64
	for now := int64(1); now <= lastTime; now++ {
		s.advanceTime(now)
		s.sendBytes(client, 1)
		mayRead.Notify()
		arrivalTime = <-s.arrivalTimes
		require.LessOrEqual(t, arrivalTime, max(now-1, 1))
	}
	var violation error
	if arrivalTime < lastTime-maxAge {
		violation = fmt.Errorf("a byte that was sent at time %d has the arrival time %d", lastTime-1, arrivalTime)
	}
	knownissue.Check(t, 1401, violation)
}
