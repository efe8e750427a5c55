package rpc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

type echoMessage struct {
	rpc.Empty
	rpc.Attachment
	rpc.Deadline
}

var echoMethod = rpc.NewMethod[echoMessage, echoMessage]("test.echo", rpc.LaneData)

// fixture has a client, a server that answers after delay, and two relays.
type fixture struct {
	*simulator.Simulator
	client, server *simulator.Process
	relaying       rpc.Endpoint
	health         *rpc.Health
	delay          time.Duration
	requests       []*echoMessage
}

func runFixture(t *testing.T, test func(f *fixture)) {
	for seed := range uint64(20) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			f := &fixture{Simulator: s, client: s.StartProcess("client"), server: s.StartProcess("server")}
			s.StartProcess("relay-0")
			s.StartProcess("relay-1")
			f.relaying = f.client.GetEndpoint().WithRelays(func() []rpc.Peer {
				return []rpc.Peer{simulator.GetDefaultPeer("relay-0"), simulator.GetDefaultPeer("relay-1"), f.server.GetPeer()}
			})
			f.health = f.client.GetHealth(f.server.GetPeer())
			echoMethod.Handle(f.server.GetEndpoint(), func(request *echoMessage) (*echoMessage, error) {
				f.requests = append(f.requests, request)
				f.server.Sleep(f.delay)
				return request, nil
			})
			test(f)
		}), "seed=%d", seed)
	}
}

// startCall returns a function that waits for the call's result.
func (f *fixture) startCall(endpoint rpc.Endpoint, timeout time.Duration) (waitForResult func() (string, error)) {
	done, text, result := f.NewSignal(), "", error(nil)
	request := &echoMessage{Attachment: rpc.Attachment{Data: buffer.Wrap([]byte("attached"))}}
	echoMethod.Send(endpoint, f.server.GetPeer(), timeout, request, func(reply *echoMessage, err error) {
		if result = err; err == nil {
			text = string(reply.Data.GetBytes())
		}
		done.Notify()
	})
	return func() (string, error) {
		done.Wait(time.Hour)
		return text, result
	}
}

func (f *fixture) countChanges() *int {
	changeCount := new(int)
	f.health.Subscribe(&rpc.Subscription{}, notifierFunc(func() { *changeCount++ }))
	return changeCount
}

func requireEcho(t *testing.T, waitForResult func() (string, error)) {
	text, err := waitForResult()
	require.NoError(t, err)
	require.Equal(t, "attached", text)
}

func TestBusyPeerStaysResponsive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		changeCount := f.countChanges()
		f.delay = 3 * time.Second
		f.DegradeLinks(simulator.Degradation{Source: "server", Delay: 350 * time.Millisecond})
		requireEcho(t, f.startCall(f.relaying, time.Minute))
		require.Zero(t, *changeCount)
		require.Len(t, f.requests, 1)
	})
}

func TestPausedPeerIsSilentAndGetsNoCopy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		changeCount := f.countChanges()
		f.server.Pause()
		waitForResult := f.startCall(f.relaying, time.Minute)
		f.Sleep(510 * time.Millisecond)
		require.Equal(t, rpc.PeerSilent, f.health.GetState())
		require.Equal(t, 1, *changeCount)
		f.Sleep(5 * time.Second)
		require.InDelta(t, 5*time.Second, f.health.GetFailureDuration(), float64(100*time.Millisecond))
		f.server.Resume()
		requireEcho(t, waitForResult)
		require.True(t, f.health.IsResponsive())
		require.Len(t, f.requests, 1)
	})
}

func TestOwnPauseMakesNoPeerSilent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		changeCount := f.countChanges()
		f.delay = 10 * time.Second
		waitForResult := f.startCall(f.relaying, time.Minute)
		f.Sleep(f.DrawDuration(0, time.Second))
		f.client.Pause()
		f.Sleep(5 * time.Second)
		f.client.Resume()
		requireEcho(t, waitForResult)
		require.Zero(t, *changeCount)
	})
}

func TestProbesFollowQueriesAndThenEnd(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.Crash()
		_, err := f.startCall(f.relaying, time.Second)()
		require.ErrorIs(t, err, rpc.ErrRefused)
		require.False(t, f.WaitUntil(time.Minute, func() bool { return f.health.GetState() != rpc.PeerRefused }))
		f.server = f.StartProcess("server")
		require.True(t, f.WaitUntil(250*time.Millisecond, f.health.IsResponsive), "a peer that gets no call must be seen to recover")

		f.server.LosePower()
		_, err = f.startCall(f.relaying, time.Second)()
		require.ErrorIs(t, err, rpc.ErrTimeout)
		f.Sleep(15 * time.Second)
		stepCount := f.GetStepCount()
		f.Sleep(time.Minute)
		require.Equal(t, stepCount+1, f.GetStepCount(), "a peer that nobody uses must cost nothing")
	})
}

func TestCallsCrossCutLinkThroughWorkingRelay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.BlockLink("client", "server")
		f.BlockLink("relay-0", "server")
		requireEcho(t, f.startCall(f.relaying, 600*time.Millisecond))
		require.Equal(t, rpc.PeerRelayed, f.health.GetState())
		requireEcho(t, f.startCall(f.relaying, 10*time.Millisecond))
		require.Len(t, f.requests, 2)
		_, err := f.startCall(f.client.GetEndpoint(), time.Second)()
		require.ErrorIs(t, err, rpc.ErrTimeout, "an Endpoint without relays calls directly")

		f.UnblockLink("relay-0", "server")
		f.BlockLink("relay-1", "server")
		requireEcho(t, f.startCall(f.relaying, time.Second))
		f.UnblockLink("client", "server")
		require.True(t, f.WaitUntil(250*time.Millisecond, f.health.IsResponsive))
	})
}

func TestSearchForRelayBacksOff(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.LosePower()
		relayedProbeCount := 0
		f.SetRequestObserver(func(message simulator.Message) {
			if message.Source == f.client && message.Destination == "relay-0" {
				relayedProbeCount++
			}
		})
		_, err := f.startCall(f.relaying, 10*time.Second)()
		require.ErrorIs(t, err, rpc.ErrTimeout)
		f.Sleep(time.Minute)
		require.InDelta(t, 9, relayedProbeCount, 1)
	})
}

func TestRelayChecksDestination(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.BlockLink("client", "server")
		requireEcho(t, f.startCall(f.relaying, time.Second))
		f.server.Crash()
		successor := f.StartPeer(rpc.Peer{Name: "successor", Address: "server"})
		echoMethod.Handle(successor.GetEndpoint(), func(request *echoMessage) (*echoMessage, error) {
			t.Error("the process executed a call for another node")
			return request, nil
		})
		_, err := f.startCall(f.relaying, time.Second)()
		require.ErrorIs(t, err, rpc.ErrDisconnected)
		require.NotErrorIs(t, err, rpc.ErrRefused)
	})
}

func TestExpiredRequestIsDropped(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.Pause()
		f.startCall(f.relaying, time.Second)
		waitForResult := f.startCall(f.relaying, 3*time.Second)
		f.Sleep(2 * time.Second)
		f.server.Resume()
		requireEcho(t, waitForResult)
		require.Len(t, f.requests, 1)
		require.False(t, f.requests[0].HasExpired(f.server.Now()))
		require.True(t, f.requests[0].HasExpired(f.server.Now()+1100*time.Millisecond))
	})
}

func TestHedgeBudgetGrowsWithCalls(t *testing.T) {
	runFixture(t, func(f *fixture) {
		countHedges := func() (count int) {
			for f.health.TryHedge() {
				count++
			}
			return count
		}
		require.Equal(t, 16, countHedges())
		for range 100 {
			f.startCall(f.client.GetEndpoint(), time.Second)
		}
		require.Equal(t, 10, countHedges())
		f.Sleep(time.Minute)
		require.Equal(t, 16, countHedges())
	})
}

type notifierFunc func()

func (f notifierFunc) Notify() { f() }

func TestProbesDoNotGrowWithTheNumberOfSilentPeers(t *testing.T) {
	const silentCount, duration = 200, 4 * time.Second
	runFixture(t, func(f *fixture) {
		for index := range silentCount {
			silent := f.StartProcess(fmt.Sprint("silent-", index))
			silent.Pause()
			echoMethod.Send(f.relaying, silent.GetPeer(), time.Minute, &echoMessage{}, func(*echoMessage, error) {})
		}
		f.Sleep(time.Second)
		requestCount := 0
		f.SetRequestObserver(func(message simulator.Message) {
			if message.Source == f.client {
				requestCount++
			}
		})
		f.Sleep(duration)
		require.InDelta(t, 60, float64(requestCount)/duration.Seconds(), 35, "requests per second")
	})
}
