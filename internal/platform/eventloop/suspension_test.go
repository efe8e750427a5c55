package eventloop

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuspendedClientIsNeitherServedNorIdle(t *testing.T) {
	pool, served := startPool(t), make(chan *Connection, 2)
	readCount := 0
	client := connectClient(t, pool, func(accepted *Connection) bool {
		if _, err := accepted.Read(make([]byte, 2)); err != nil {
			return false
		}
		if readCount++; readCount == 1 {
			accepted.SuspendClient()
		}
		served <- accepted
		return true
	})
	sendByte(t, client)
	suspended := <-served
	sendByte(t, client)
	// The loop serves input in order of arrival, so it has seen that byte once it has served a later client.
	later := make(chan struct{})
	sendByte(t, connectClient(t, pool, func(*Connection) bool {
		close(later)
		return false
	}))
	<-later
	require.Empty(t, served)
	require.Zero(t, pool.CloseIdleClients(0, math.MaxInt))

	suspended.loop.startTask(suspended.ResumeClient, priorityRunning, priorityRunning)
	require.Same(t, suspended, <-served)
}
