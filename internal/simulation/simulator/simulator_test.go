package simulator

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

var ping = rpc.NewMethod[rpc.Empty, rpc.Empty]("simulator.ping", rpc.LaneInteractive)

func startServer(s *Simulator, delay time.Duration, callCount *int) *Process {
	server := s.StartProcess("server")
	ping.Handle(server.GetEndpoint(), func(*rpc.Empty) (*rpc.Empty, error) {
		*callCount++
		server.Sleep(delay)
		return &rpc.Empty{}, nil
	})
	return server
}

func callServer(client *Process) error {
	_, err := ping.Call(client.GetEndpoint(), GetDefaultPeer("server"), time.Second, &rpc.Empty{})
	return err
}

func TestCallReportsEachFault(t *testing.T) {
	require.NoError(t, Run(1, GetDefaultOptions(), func(s *Simulator) {
		client, callCount := s.StartProcess("client"), 0
		require.ErrorIs(t, callServer(client), rpc.ErrRefused)
		server := startServer(s, 100*time.Millisecond, &callCount)
		require.NoError(t, callServer(client))

		s.BlockLink("server", "client")
		require.ErrorIs(t, callServer(client), rpc.ErrTimeout)
		require.Equal(t, 2, callCount, "a one-way partition still delivers the request")
		s.UnblockLink("server", "client")

		server.Pause()
		require.ErrorIs(t, callServer(client), rpc.ErrTimeout)
		require.Equal(t, 2, callCount)
		server.Resume()
		require.True(t, s.WaitUntil(time.Second, func() bool { return callCount == 3 }))

		s.Schedule(50*time.Millisecond, server.Crash)
		require.ErrorIs(t, callServer(client), rpc.ErrDisconnected)
		require.ErrorIs(t, callServer(client), rpc.ErrRefused)
		startServer(s, 0, &callCount).LosePower()
		require.ErrorIs(t, callServer(client), rpc.ErrTimeout)
	}))
}

func computeTraceHash(t *testing.T, seed uint64) (hash uint64) {
	options := GetDefaultOptions()
	options.Conditions.LossProbability = 0.1
	options.Conditions.StallProbability, options.Conditions.MaxStall = 0.1, time.Second
	require.NoError(t, Run(seed, options, func(s *Simulator) {
		client, callCount := s.StartProcess("client"), 0
		startServer(s, time.Millisecond, &callCount)
		require.Error(t, sched.RunParallel(client, 200, 8, func(int) error { return callServer(client) }))
		hash = s.GetTraceHash()
	}))
	return hash
}

func TestSeedReplaysExactly(t *testing.T) {
	first, second := computeTraceHash(t, 1), computeTraceHash(t, 1)
	require.Equal(t, first, second)
	require.NotEqual(t, first, computeTraceHash(t, 2))
}

func TestRunUnwindsEveryTask(t *testing.T) {
	initialCount, unwoundCount := runtime.NumGoroutine(), 0
	require.NoError(t, Run(1, GetDefaultOptions(), func(s *Simulator) {
		crashed, running := s.StartProcess("crashed"), s.StartProcess("running")
		for _, process := range []*Process{crashed, running} {
			process.Go(func() {
				defer func() { unwoundCount++ }()
				defer process.Sleep(time.Second)
				process.NewSignal().Wait(sched.Forever)
			})
		}
		s.Sleep(time.Second)
		crashed.Crash()
		s.Sleep(time.Second)
		require.Equal(t, 1, unwoundCount)
		running.Go(func() {})
	}))
	require.Equal(t, 2, unwoundCount)
	require.LessOrEqual(t, runtime.NumGoroutine(), initialCount)
}

func TestRunReportsFailures(t *testing.T) {
	options := GetDefaultOptions()
	options.StepsPerInstantLimit = 100
	require.ErrorIs(t, Run(1, options, func(s *Simulator) { s.StartProcess("a").NewSignal().Wait(sched.Forever) }), ErrDeadlock)
	require.ErrorIs(t, Run(1, options, func(s *Simulator) { s.Sleep(2 * options.TimeLimit) }), ErrTimeLimit)
	require.ErrorIs(t, Run(1, options, func(s *Simulator) {
		for {
			s.Sleep(0)
		}
	}), ErrLivelock)
	require.ErrorContains(t, Run(1, options, func(*Simulator) { panic("expected") }), "expected")
}

func TestClocksSkewIndependently(t *testing.T) {
	require.NoError(t, Run(1, GetDefaultOptions(), func(s *Simulator) {
		process := s.StartProcess("fast")
		initialWallTime := process.GetWallTime()
		process.SetClockRate(2)
		process.SetWallClockOffset(-time.Hour)
		process.Sleep(10 * time.Second)
		require.InDelta(t, 5*time.Second, s.Now(), 10)
		require.GreaterOrEqual(t, process.Now(), 10*time.Second)
		require.Equal(t, s.Now()-time.Hour, process.GetWallTime().Sub(initialWallTime))
	}))
}
