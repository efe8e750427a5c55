package extent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Each attempt has started at time 0.
func TestRetryPolicy(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	policy := retryPolicy{hedgeDelay: sched.Forever, stallDuration: 400 * millisecond, lossTimeout: 5 * second}
	newCall := func(phase callPhase, progressAt time.Duration) callObservation {
		return callObservation{callState: callState{phase: phase, progressAt: progressAt}, isReachable: true}
	}
	sent, queued, advancing := newCall(phaseSent, 0), newCall(phaseQueued, 2*second), newCall(phaseSent, 2*second)
	fast, late, failed := newCall(phaseSucceeded, millisecond), newCall(phaseSucceeded, 2*second), newCall(phaseFailed, 0)
	silent, busy, fastInQueue := sent, sent, fast
	silent.isReachable, busy.acknowledgedAt, fastInQueue.needsPermit = false, 5*second-millisecond, true
	wait, failover := retryDecision{}, retryDecision{isDue: true, worstRank: rankFallback, isFailover: true}
	anywhere := retryDecision{isDue: true, worstRank: rankFailing}
	for name, test := range map[string]struct {
		calls    []callObservation
		now      time.Duration
		expected retryDecision
	}{
		"a young attempt waits":                      {[]callObservation{sent, sent, sent}, 399 * millisecond, wait},
		"one stalled replica of three is left":       {[]callObservation{fast, fast, sent}, 400 * millisecond, failover},
		"a silent server is left at once":            {[]callObservation{sent, silent}, millisecond, failover},
		"a server that acknowledges others is busy":  {[]callObservation{fast, busy}, 5*second - millisecond, wait},
		"a call without any progress is lost":        {[]callObservation{fast, busy}, 5 * second, anywhere},
		"an error leads to a healthy volume at once": {[]callObservation{sent, failed}, millisecond, retryDecision{isDue: true}},
		"and to any volume after retryInterval":      {[]callObservation{sent, failed}, retryInterval, anywhere},
		"a slow link is no stall":                    {[]callObservation{advancing, advancing, fast}, 2 * second, wait},
		"a link that stops advancing is left":        {[]callObservation{advancing, advancing}, 7 * second, anywhere},
		"queues on all servers are waited for":       {[]callObservation{queued, fastInQueue}, 3 * second, wait},
		"so is a queue beside a slow server":         {[]callObservation{queued, late}, 3 * second, wait},
		"the only queue is left":                     {[]callObservation{queued, fast}, 3 * second, failover},
	} {
		require.Equal(t, test.expected, policy.decideRetry(attemptHistory{count: 1}, test.calls, test.now), name)
	}
	require.Equal(t, anywhere, policy.decideRetry(attemptHistory{}, nil, 0), "the first attempt may go anywhere")

	third := attemptHistory{count: 3, firstAt: -second}
	require.Equal(t, wait, policy.decideRetry(third, []callObservation{silent}, second-millisecond), "the waits double")
	require.Equal(t, failover, policy.decideRetry(third, []callObservation{silent}, second))

	policy.hedgeDelay = 50 * millisecond
	require.Equal(t, wait, policy.decideRetry(attemptHistory{count: 1}, []callObservation{sent}, 49*millisecond))
	require.Equal(t, retryDecision{isDue: true, isHedge: true}, policy.decideRetry(attemptHistory{count: 1}, []callObservation{sent}, 50*millisecond))

	policy.lagHedgeDelay = 10 * millisecond
	require.Equal(t, wait, policy.decideRetry(attemptHistory{count: 1}, []callObservation{fast, sent}, 9*millisecond))
	require.Equal(t, retryDecision{isDue: true, isHedge: true}, policy.decideRetry(attemptHistory{count: 1}, []callObservation{fast, sent}, 10*millisecond))
	require.Equal(t, wait, policy.decideRetry(attemptHistory{count: 1}, []callObservation{sent, sent}, 49*millisecond), "the gateway may be the cause")
}

func TestDeadlineIsExtendedOnlyByProgressAndCountsNoTimeTwice(t *testing.T) {
	const timeout = 10 * time.Second
	rapid.Check(t, func(t *rapid.T) {
		deadline, now, restartedAt := newProgressDeadline(0, timeout), time.Duration(0), time.Duration(0)
		for range 100 {
			previous := deadline.expiry
			now += time.Duration(rapid.Int64Range(0, int64(5*time.Second)).Draw(t, "elapsed"))
			start := time.Duration(rapid.Int64Range(0, int64(now)).Draw(t, "start"))
			if rapid.IntRange(0, 20).Draw(t, "kind") > 0 {
				deadline.addTransitTime(start, now)
				require.LessOrEqual(t, deadline.expiry-previous, now-start)
			} else if deadline.restartTimeout(start, now); start <= rpc.MaxTransitTime {
				restartedAt = now
			}
			require.GreaterOrEqual(t, deadline.expiry, max(previous, restartedAt+timeout))
			require.LessOrEqual(t, deadline.expiry, min(now, restartedAt+rpc.MaxTransitTime)+timeout)
		}
	})
}
