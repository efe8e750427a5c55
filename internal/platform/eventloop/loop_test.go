package eventloop

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

func TestStartedTaskFollowsTheRunnableOnes(t *testing.T) {
	pool := startPool(t)
	var order []string
	waiting, done := pool.NewSignal(), pool.NewSignal()
	pool.GoOnLoop(func() {
		pool.GoOnLoop(func() {
			pool.GoOnLoop(func() {
				order = append(order, "started")
				done.Notify()
			})
			waiting.Notify()
			order = append(order, "notifier")
		})
		waiting.Wait(sched.Forever)
		order = append(order, "notified")
	})
	require.True(t, done.Wait(time.Minute))
	require.Equal(t, []string{"notifier", "notified", "started"}, order)
}

// Tasks and goroutines pass notifications to each other, with timeouts that race with them.
func TestNoNotificationIsLost(t *testing.T) {
	for _, processorCount := range []int{1, 4} {
		previousCount := runtime.GOMAXPROCS(processorCount)
		pool := startPool(t)
		var group errgroup.Group
		for pairIndex := range 8 {
			request, reply := pool.NewSignal(), pool.NewSignal()
			const roundCount = 300
			pool.GoOnLoop(func() {
				for range roundCount {
					for !request.Wait(time.Duration(pairIndex+1) * 20 * time.Microsecond) {
						continue
					}
					reply.Notify()
				}
			})
			group.Go(func() error {
				for round := range roundCount {
					if round%100 == 99 {
						time.Sleep(maxCredit + maxRawWait)
					}
					if request.Notify(); !reply.Wait(time.Minute) {
						return io.ErrNoProgress
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait(), "GOMAXPROCS=%d", processorCount)
		runtime.GOMAXPROCS(previousCount)
	}
}

func TestParkedLoopWakesForADescriptor(t *testing.T) {
	pool := startPool(t)
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	handled := pool.NewSignal()
	require.NoError(t, pool.GetLoop().WatchDescriptor(descriptor, handled.Notify))
	for range 3 {
		time.Sleep(maxCredit + maxRawWait)
		_, err = unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		require.NoError(t, err)
		require.True(t, handled.Wait(time.Minute))
	}
}

func TestInputDelayIsTheWaitForOtherClients(t *testing.T) {
	const workTime = 20 * time.Millisecond
	pool := startPool(t)
	started, delays := make(chan struct{}, 3), make(chan time.Duration, 2)
	var clients []*net.TCPConn
	for range cap(delays) {
		clients = append(clients, connectHandler(t, pool, func(connection net.Conn) {
			started <- struct{}{}
			connection.(*Connection).ResetInputDelay()
			_, _ = connection.Read(make([]byte, 1))
			delays <- connection.(*Connection).GetInputDelay()
			time.Sleep(workTime)
		}))
		<-started
	}
	pool.GoOnLoop(func() { // Both inputs arrive in one turn.
		for _, client := range clients {
			_, _ = client.Write([]byte{1})
		}
	})
	require.GreaterOrEqual(t, max(<-delays, <-delays), workTime)
}

func TestClientsFollowTheLoopCountWithoutLosingBytes(t *testing.T) {
	pool, err := Start(3)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	var clients []*net.TCPConn
	for range 6 {
		clients = append(clients, connectClient(t, pool, func(connection *Connection) bool {
			data := make([]byte, 2)
			connection.SetPolling(true)
			if _, err := connection.Read(data); err != nil {
				return errors.Is(err, ErrNoInput)
			}
			data[1] = byte(pool.GetLoopIndex())
			_, err := connection.Write(data)
			return err == nil
		}))
	}
	for round, loopCount := range []int{3, 1, 3, 2, 1} {
		pool.SetClientLoopCount(loopCount)
		var usedLoops int
		for range 2 { // A client moves after a request.
			usedLoops = 0
			for _, client := range clients {
				data := []byte{byte(round), 0}
				_, err := client.Write(data[:1])
				require.NoError(t, err)
				_, err = io.ReadFull(client, data)
				require.NoError(t, err)
				require.EqualValues(t, round, data[0])
				usedLoops |= 1 << data[1]
			}
		}
		require.Equal(t, 1<<loopCount-1, usedLoops)
	}
}

// It reads the poller from a task, so on the loop's own thread.
func TestLoopKeepsItsProcessorOnlyWhileTurnsAreFrequent(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	pool := startPool(t)
	loop, holdsProcessor := pool.GetLoop(), make(chan bool, 2)
	pool.GoOnLoop(func() {
		for _, turnCount := range []int{4, 1600} {
			pool.Sleep(maxCredit)
			hasHeld := false
			for range turnCount {
				loop.current.Load().endTurn()
				hasHeld = hasHeld || loop.poller.holdsProcessor
			}
			holdsProcessor <- hasHeld
		}
	})
	require.Equal(t, []bool{false, true}, []bool{<-holdsProcessor, <-holdsProcessor})
}
