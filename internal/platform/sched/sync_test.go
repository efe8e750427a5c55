package sched_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func runSimulated(t *testing.T, test func(runtime sched.Runtime)) {
	t.Helper()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) { test(s.StartProcess("process")) }))
}

func TestRunParallelLimitsConcurrencyAndReturnsFirstError(t *testing.T) {
	runSimulated(t, func(runtime sched.Runtime) {
		errs := []error{nil, errors.New("first"), nil, errors.New("second"), nil}
		var runningCount, peakCount, finishedCount int
		err := sched.RunParallel(runtime, len(errs), 2, func(index int) error {
			runningCount++
			peakCount = max(peakCount, runningCount)
			runtime.Sleep(time.Second)
			runningCount--
			finishedCount++
			return errs[index]
		})
		require.Equal(t, []any{errs[1], 2, 5}, []any{err, peakCount, finishedCount})
	})
}

func TestSemaphoreTimeoutUnblocksLaterWaiters(t *testing.T) {
	runSimulated(t, func(runtime sched.Runtime) {
		semaphore := sched.NewSemaphore(runtime, 2)
		require.True(t, semaphore.Acquire(1, 0))
		runtime.Go(func() { require.False(t, semaphore.Acquire(2, time.Second)) })
		runtime.Sleep(time.Millisecond)
		require.False(t, semaphore.Acquire(1, 0), "an earlier waiter has priority")
		require.True(t, semaphore.Acquire(1, 2*time.Second))
	})
}

func TestSystemSignalKeepsOneNotification(t *testing.T) {
	signal := sched.NewSystem().NewSignal()
	signal.Notify()
	signal.Notify()
	require.True(t, signal.Wait(time.Minute))
	require.False(t, signal.Wait(time.Millisecond))
}

func TestPeriodicTasksShareWakeUpsAndKeepTheirIntervals(t *testing.T) {
	runSimulated(t, func(runtime sched.Runtime) {
		wakeTimes := map[time.Duration]bool{}
		countedFrom := runtime.Now() + 10*time.Second
		for _, interval := range []time.Duration{100 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, time.Second} {
			runtime.Sleep(17 * time.Millisecond)
			previous := runtime.Now() - interval
			sched.RunPeriodically(t.Context(), runtime, interval, func() {
				now := runtime.Now()
				require.InDelta(t, 7*interval/8, now-previous, float64(interval/8+time.Millisecond))
				if previous = now; now >= countedFrom {
					wakeTimes[now.Round(5*time.Millisecond)] = true
				}
			})
		}
		runtime.Sleep(countedFrom + time.Second - runtime.Now())
		require.Len(t, wakeTimes, 10)
	})
}
