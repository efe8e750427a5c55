package extent

import "time"

// retryInterval is the minimum interval between attempts that have no healthy server to go to. It is below minAppendHedgeDelay.
const retryInterval = 40 * time.Millisecond

// callPhase is the stage of one call of an attempt.
type callPhase uint8

const (
	phaseQueued callPhase = iota // Waits for a transfer permit.
	phaseSent
	phaseSucceeded
	phaseFailed
)

// callState is the history of one call. Invariant: sentAt <= progressAt once the call is sent.
type callState struct {
	phase callPhase
	// sentAt is when the request was sent, or else when its attempt started.
	sentAt time.Duration
	// progressAt is when the server last reported progress of its queue, the bytes last advanced on a slow link, or the call ended.
	progressAt time.Duration
}

func (c callState) isPending() bool { return c.phase <= phaseSent }

// isInTransit reports whether the call is pending, and has advanced on a slow link.
func (c callState) isInTransit() bool { return c.phase == phaseSent && c.progressAt > c.sentAt }

// callObservation is a call, and what is known of its server.
type callObservation struct {
	callState
	isReachable bool
	// needsPermit is set if a new call to the server would wait for a transfer permit.
	needsPermit bool
	// acknowledgedAt and lastLatency are those of the server's last success in another transfer, or 0.
	acknowledgedAt, lastLatency time.Duration
}

// attemptHistory counts the attempts of one transfer.
type attemptHistory struct {
	count int
	// firstAt is the start of the transfer, and latestAt that of its latest attempt.
	firstAt, latestAt time.Duration
}

// diagnosis is what a pending call suggests about its server, in ascending order of severity.
type diagnosis uint8

const (
	diagnosisWorking diagnosis = iota
	diagnosisStalled           // The server is unreachable, or completes nothing.
	diagnosisLost              // The request or its reply is lost.
)

// retryDecision says whether a transfer needs another attempt.
type retryDecision struct {
	isDue bool
	// worstRank is the worst rank that the destination of that attempt may have.
	worstRank rank
	// isHedge is set if the attempt needs the budget of rpc.Health.TryHedge, and isFailover if it needs that of TryFailover.
	isHedge, isFailover bool
}

// retryPolicy decides when a transfer makes another attempt. It has no state, and reads no clock.
type retryPolicy struct {
	// hedgeDelay is the age at which a working attempt gets a hedge. It may be sched.Forever.
	hedgeDelay time.Duration
	// lagHedgeDelay, unless it is 0, replaces hedgeDelay once another call of the attempt has succeeded.
	lagHedgeDelay time.Duration
	// stallDuration is the time without a success after which a server counts as stalled.
	stallDuration time.Duration
	// lossTimeout is the time without progress after which a call counts as lost. It is sched.Forever if the call's own timeout is no longer.
	lossTimeout time.Duration
}

// decideRetry judges the latest attempt, which has calls.
func (p retryPolicy) decideRetry(history attemptHistory, calls []callObservation, now time.Duration) retryDecision {
	age, worst := now-history.latestAt, diagnosisWorking
	var fastCall *callObservation
	for index := range calls {
		switch observed := &calls[index]; {
		case observed.phase == phaseFailed && age < retryInterval:
			return retryDecision{isDue: true, worstRank: rankHealthy}
		case observed.phase == phaseFailed:
			return retryDecision{isDue: true, worstRank: rankFailing}
		case observed.phase == phaseSucceeded && observed.progressAt-history.latestAt < congestedLatency:
			fastCall = observed
		}
	}
	for index := range calls {
		worst = max(worst, p.diagnoseCall(&calls[index], fastCall, now))
	}
	switch {
	case history.count == 0 || worst == diagnosisLost:
		return retryDecision{isDue: true, worstRank: rankFailing}
	case history.count > 2 && age < history.latestAt-history.firstAt:
		return retryDecision{} // Three slow volumes suggest that all are slow. Each further one may need new connections, so the waits double.
	case worst == diagnosisStalled:
		return retryDecision{isDue: true, worstRank: rankFallback, isFailover: true}
	case age >= p.hedgeDelay, fastCall != nil && p.lagHedgeDelay > 0 && age >= p.lagHedgeDelay:
		return retryDecision{isDue: true, worstRank: rankHealthy, isHedge: true}
	}
	return retryDecision{}
}

// diagnoseCall judges observed. fastCall is nil, or a call of the same attempt that has succeeded within congestedLatency.
func (p retryPolicy) diagnoseCall(observed, fastCall *callObservation, now time.Duration) diagnosis {
	switch {
	case !observed.isPending():
		return diagnosisWorking
	case now-observed.progressAt >= max(p.lossTimeout, 2*observed.lastLatency):
		return diagnosisLost
	case observed.isInTransit():
		return diagnosisWorking // Another attempt may share the slow link, or meet another. Only linkProber can tell.
	case !observed.isReachable:
		return diagnosisStalled
	case observed.phase == phaseQueued && (fastCall == nil || fastCall.needsPermit):
		return diagnosisWorking // Other servers may have such a queue too, and this one fails its waiters in a stall.
	case now-max(observed.sentAt, observed.acknowledgedAt) >= p.stallDuration:
		return diagnosisStalled
	}
	return diagnosisWorking
}

// getCheckDelay returns how long a transfer whose latest attempt has age may wait for its next decision.
func (p retryPolicy) getCheckDelay(age time.Duration) time.Duration {
	if age < p.lagHedgeDelay && p.lagHedgeDelay < p.hedgeDelay {
		return min(p.lagHedgeDelay-age, retryInterval)
	}
	if remaining := min(p.hedgeDelay, p.stallDuration) - age; remaining > 0 {
		return min(remaining, retryInterval)
	}
	return retryInterval
}
