package extent

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// errSuperseded ends a call that has become needless while it waited for its transfer permit.
var errSuperseded = errors.New("another call has completed the transfer")

// transfer is one append or read of a run of records. It makes attempts until one succeeds, or deadline expires. An attempt
// succeeds once all of its calls have: that of an append calls every replica of a volume, and that of a read calls one.
type transfer struct {
	permits     *permitClient
	recordCount int64
	// isLarge is set for a part of a large body that satisfies isLargeTransfer. Only such a transfer needs permits.
	isLarge bool
	// gatePermit is the transfer's step in the gateway's gate, or nil.
	gatePermit *flow.Permit

	// mutex guards the remaining fields, and the attempts.
	mutex    *sync.Mutex
	deadline progressDeadline
	history  attemptHistory
	// latest is nil before the first attempt.
	latest *attempt
	// mayBeRefused is set for the first chunk of an upload, until a call has spent time on a slow link, which a refusal would waste.
	mayBeRefused bool
	isFinished   bool
}

// attemptHandler is the part of an attempt that differs between appends and reads. Its methods are called without transfer.mutex.
type attemptHandler interface {
	// sendRequest sends the request of sent with onProgress, which may be nil. It passes the reply to handleResult.
	sendRequest(sent *call, onProgress func())
	// handleResult is called once for each call. It calls releasePermit, and then recordResult under transfer.mutex.
	handleResult(ended *call, hasPermitWaiters bool, err error)
}

// attempt is one try of a transfer.
type attempt struct {
	transfer *transfer
	handler  attemptHandler
	calls    []call
	// forwarder is nil, or the one of calls whose request and reply stand for all of them.
	forwarder *call
	// data is the attachment of the request, or nil. Each call retains it while it waits for a permit.
	data *buffer.Buffer
	// callTimeout is the time without progress after which the transport ends a call.
	callTimeout time.Duration
	startedAt   time.Duration
	hasFailed   bool
}

// call is the request of an attempt to one server.
type call struct {
	callState
	attempt *attempt
	server  *peer
	// permitID is 0 unless the call needs a transfer permit.
	permitID uint64
	// isOverdue is set while the call counts in server.overdueCount.
	isOverdue bool
	// replyDelay is how long a forwarder has held the result for that of a slower replica.
	replyDelay time.Duration
}

func (t *transfer) needsPermit(server *peer, now time.Duration) bool {
	return t.isLarge && t.permits.isRequired(server, now)
}

// startAttempt makes started the latest attempt, with one of calls for each of servers. It requires t.mutex. The caller then calls sendCalls.
func (t *transfer) startAttempt(started *attempt, handler attemptHandler, calls []call, servers []*peer, now time.Duration) {
	*started = attempt{transfer: t, handler: handler, calls: calls[:len(servers)], startedAt: now}
	for index, server := range servers {
		calls[index] = call{callState: callState{phase: phaseSent, sentAt: now, progressAt: now}, attempt: started, server: server}
		if t.needsPermit(server, now) {
			calls[index].phase, calls[index].permitID = phaseQueued, t.permits.drawPermitID()
		}
	}
	t.latest, t.history.count, t.history.latestAt = started, t.history.count+1, now
}

// decideRetry applies policy to the latest attempt. It requires t.mutex. getLastSuccess returns the fields of a callObservation.
func (t *transfer) decideRetry(policy retryPolicy, getLastSuccess func(*peer) (acknowledgedAt, latency time.Duration), now time.Duration) retryDecision {
	observations := make([]callObservation, 0, clustermap.MaxReplicaCount)
	for index := 0; t.latest != nil && index < len(t.latest.calls); index++ {
		made := &t.latest.calls[index]
		observed := callObservation{callState: made.callState, needsPermit: t.needsPermit(made.server, now)}
		if made.isPending() {
			observed.isReachable = made.server.health.IsReachable()
		}
		if made.isPending() && t.latest.forwarder == nil { // Direct calls show nothing of the links between the servers.
			observed.acknowledgedAt, observed.lastLatency = getLastSuccess(made.server)
		}
		observations = append(observations, observed)
	}
	return policy.decideRetry(t.history, observations, now)
}

// takeRetryBudget reports whether the attempt that decision asks for may start. It requires t.mutex.
func (t *transfer) takeRetryBudget(decision retryDecision) bool {
	switch {
	case decision.isHedge:
		return t.latest.findPendingCall().server.health.TryHedge()
	case decision.isFailover:
		isCutOff := slices.ContainsFunc(t.latest.calls, func(made call) bool { return made.isPending() && made.server.health.IsCutOff() })
		return isCutOff || t.latest.findPendingCall().server.health.TryFailover()
	}
	return true
}

// sendCalls must be called without transfer.mutex.
func (a *attempt) sendCalls() {
	for index := range a.calls {
		if sent := &a.calls[index]; sent.permitID == 0 {
			sent.sendRequest()
		} else {
			a.data.Retain()
			sent.requestPermit()
		}
	}
}

// The remaining methods of attempt require transfer.mutex.

func (a *attempt) isNeeded() bool { return !a.hasFailed && !a.transfer.isFinished }

// findPendingCall returns nil if all calls have ended.
func (a *attempt) findPendingCall() *call {
	for index := range a.calls {
		if a.calls[index].isPending() {
			return &a.calls[index]
		}
	}
	return nil
}

// hasSucceeded reports whether every server has acknowledged its call (R18).
func (a *attempt) hasSucceeded() bool { return !a.hasFailed && a.findPendingCall() == nil }

// hasUsedSlowLink reports whether a pending call has advanced on a slow link.
func (a *attempt) hasUsedSlowLink() bool {
	return slices.ContainsFunc(a.calls, func(made call) bool { return made.isInTransit() })
}

func (a *attempt) usesPermits() bool {
	return slices.ContainsFunc(a.calls, func(made call) bool { return made.permitID != 0 })
}

// getMinLatency returns the latency of the first call that has succeeded, or sched.Forever.
func (a *attempt) getMinLatency() time.Duration {
	minLatency := sched.Forever
	for index := range a.calls {
		if a.calls[index].phase == phaseSucceeded {
			minLatency = min(minLatency, a.calls[index].getLatency())
		}
	}
	return minLatency
}

// getPermitWait returns the time until the last request was sent.
func (a *attempt) getPermitWait() (longest time.Duration) {
	for index := range a.calls {
		longest = max(longest, a.calls[index].sentAt-a.startedAt)
	}
	return longest
}

// canSucceed reports whether no call has failed, and every server that has yet to answer is reachable.
func (a *attempt) canSucceed() bool {
	return !a.hasFailed && !slices.ContainsFunc(a.calls, func(made call) bool { return made.isPending() && !made.server.health.IsReachable() })
}

// getLatency returns the time from the start of the attempt to the end of c, without its replyDelay.
func (c *call) getLatency() time.Duration {
	return max(0, c.progressAt-c.attempt.startedAt-c.replyDelay)
}

// sendRequest sends c. A step of a gate does not time out while it advances on a slow link.
func (c *call) sendRequest() {
	t := c.attempt.transfer
	if t.gatePermit == nil {
		c.attempt.handler.sendRequest(c, nil)
		return
	}
	reportProgress := t.permits.newProgressReporter(c.server, t.gatePermit)
	c.attempt.handler.sendRequest(c, func() {
		if c.recordProgress(t, phaseSent, false) { // Otherwise other servers have completed the transfer, and so are not saturated.
			reportProgress()
		}
	})
}

// recordProgress notes progress of c, which belongs to t, unless c has left phase. It reports whether t still needs c.
func (c *call) recordProgress(t *transfer, phase callPhase, isQueueReport bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.phase != phase {
		return false
	}
	now := t.permits.endpoint.Runtime.Now()
	switch {
	case !c.attempt.canSucceed(): // One server may progress while another fails every attempt.
	case isQueueReport:
		t.deadline.restartTimeout(c.attempt.startedAt, now)
	default:
		t.deadline.addTransitTime(c.progressAt, now)
	}
	c.progressAt, t.mayBeRefused = now, t.mayBeRefused && phase != phaseSent
	return c.attempt.isNeeded()
}

// requestPermit sends c once its server has granted a transfer permit, unless c is needless by then.
func (c *call) requestPermit() {
	a, t := c.attempt, c.attempt.transfer
	t.mutex.Lock()
	waiter := permitWaiter{
		id: c.permitID, recordCount: t.recordCount, gatePermit: t.gatePermit, mayBeRefused: t.mayBeRefused, timeout: max(a.callTimeout, t.deadline.timeout/2),
	}
	t.mutex.Unlock()
	waiter.keepWaiting = func(isQueueReport bool) bool { return c.recordProgress(t, phaseQueued, isQueueReport) }
	waiter.done = func(err error) {
		defer a.data.Release()
		t.mutex.Lock()
		if err == nil && !a.isNeeded() {
			err = errSuperseded
		} else if err == nil {
			now := t.permits.endpoint.Runtime.Now()
			c.phase, c.sentAt, c.progressAt = phaseSent, now, now
		}
		t.mutex.Unlock()
		if err == nil {
			c.sendRequest()
		} else {
			a.handler.handleResult(c, false, err)
		}
	}
	t.permits.acquirePermit(c.server, waiter)
}

// releasePermit ends the transfer permit of c, or its place in the queue. It must be called without transfer.mutex.
func (c *call) releasePermit(err error) {
	if c.permitID != 0 {
		c.attempt.transfer.permits.releasePermit(c.server, c.permitID, err)
	}
}

// recordResult ends c. It requires transfer.mutex.
func (c *call) recordResult(hasPermitWaiters bool, err error, now time.Duration) {
	a, t := c.attempt, c.attempt.transfer
	c.phase, c.progressAt = phaseSucceeded, now
	if err != nil {
		c.phase, a.hasFailed = phaseFailed, true
	} else if !t.isFinished { // Otherwise other servers have completed the transfer sooner, and so are not saturated.
		t.permits.recordSuccess(c.server, t.recordCount, c.getLatency(), c.sentAt-a.startedAt, hasPermitWaiters, now)
	}
}
