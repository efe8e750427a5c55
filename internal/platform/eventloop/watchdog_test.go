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

func TestWatchdogDefersTheStackDumpOfATaskThatGetsNoCPUTime(t *testing.T) {
	const goroutineCount = 3000
	pool, started, released := startPool(t), make(chan *Loop), make(chan struct{})
	defer close(released)
	for range goroutineCount {
		go func() { <-released }()
	}
	pool.GoOnLoop(func() {
		started <- pool.GetLoop()
		<-released
	})
	watched := <-started
	countDumps := func(age, usedTime time.Duration) int {
		run := observedRun{number: watched.runCount.Load(), startTime: time.Now().Add(-age), startCPUTime: readProcessCPUTime() - usedTime}
		run.takeSample(watched, stallSampleCount)
		return run.sampleCount
	}
	require.Eventually(t, func() bool { return countDumps(2*sampleInterval, 0) == 1 }, 20*time.Second, sampleInterval, "a task that blocks in an idle process")
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	go func() {
		for !isStopped.Load() {
			sha256.Sum256(nil)
		}
	}()
	require.Eventually(t, func() bool { return countDumps(2*sampleInterval, 0) == 0 }, 20*time.Second, sampleInterval, "a task that may wait for the CPU")
	require.Equal(t, 1, countDumps(2*sampleInterval, time.Hour), "a task that computes")
	require.Equal(t, 1, countDumps(time.Minute, 0), "a task that blocks")
}
