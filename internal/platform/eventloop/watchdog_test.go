package eventloop

import (
	"crypto/sha256"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogReportsATaskThatStallsItsLoop(t *testing.T) {
	for expectedCause, step := range map[string]func(){
		"state sleep": func() { time.Sleep(50 * time.Millisecond) },
		"CPU time":    func() { _ = strings.ToUpper(strings.Repeat("text", 1000)) },
	} {
		pool := startPool(t)
		var reported atomic.Value
		pool.StartWatchdog(func(cause, stack string) { reported.Store(cause + stack) })
		done := pool.NewSignal()
		pool.GoOnLoop(func() {
			for reported.Load() == nil {
				step()
			}
			done.Notify()
		})
		require.True(t, done.Wait(time.Minute))
		require.Contains(t, reported.Load(), expectedCause)
		require.Contains(t, reported.Load(), t.Name())
	}
}

func TestWatchdogAcceptsABusyLoopWithShortTasks(t *testing.T) {
	pool := startPool(t)
	pool.StartWatchdog(func(cause, stack string) { t.Error(cause, stack) })
	done := pool.NewSignal()
	pool.GoOnLoop(func() {
		for data := make([]byte, 1<<20); pool.GetLoop().GetBusyTime() < 3*stallSampleCount*sampleInterval; pool.GetLoop().current.Load().endTurn() {
			sha256.Sum256(data)
		}
		done.Notify()
	})
	require.True(t, done.Wait(time.Minute))
	statistics := pool.GetStatistics()
	require.GreaterOrEqual(t, statistics.TurnSum, 3*stallSampleCount*sampleInterval)
	require.NotEqual(t, make([]uint64, turnBoundCount+1), statistics.TurnCounts)
}
