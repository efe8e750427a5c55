package flow

import (
	"container/list"
	"sync"
	"time"

	"tenure/internal/platform/sched"
)

const (
	// overloadQueueWindows bounds the waiters of an overloaded Gate, in windows. Their wait slows clients that retry at once.
	overloadQueueWindows = 2
	// resumedRoundTrips is the number of round trips over which a backlog of resumed permits is spread when there is no other traffic.
	resumedRoundTrips = 32
	// reservedCost is how far the tenants below an equal share may exceed the window.
	reservedCost = 256
	// maxJoinWait limits the wait of a transfer's first step, and so the time that the admitted transfers need for one step each.
	maxJoinWait = 3 * time.Second
	// maxPartJoinWait replaces it for a part, whose refusal can fail an upload or a download that has long begun. With slower steps, clients time out anyway.
	maxPartJoinWait = 20 * time.Second
)

// Gate limits the cost that is in flight toward one destination. Any goroutine may use it.
type Gate struct {
	runtime sched.Runtime

	mutex  sync.Mutex
	window window
	// inFlightCost includes resumedCost, the part that was admitted from resumed.
	inFlightCost, resumedCost int
	waitingCost               int
	// steps covers the part of inFlightCost whose permits have IsTransferStep set.
	steps stepWindow
	// resumed has the waiters whose permit was suspended, and tenants all others.
	tenants, resumed share
	// refusable holds the waiters that start a request, and resumedArrivals those of resumed, in order of arrival.
	refusable, resumedArrivals list.List
	// progressTime advances only while work completes. A stall is no overload, so it does not count toward MaxWait.
	progressTime, lastCompletionAt time.Duration
	trend                          trend
	// busySince is when inFlightCost last rose from 0.
	busySince time.Duration
}

// NewGate returns an idle Gate.
func NewGate(runtime sched.Runtime) *Gate { return NewGateWithWindow(runtime, spareWindow) }

// NewGateWithWindow is NewGate for permits so costly that the usual initial window would hold only one.
func NewGateWithWindow(runtime sched.Runtime, initialCost float64) *Gate {
	return &Gate{runtime: runtime, window: window{size: initialCost, referenceSize: initialCost}}
}

// GetCosts returns the gate's limit, and the costs that are in flight and waiting.
func (g *Gate) GetCosts() (limit, inFlight, waiting int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return int(g.window.size), g.inFlightCost, g.waitingCost
}

// GetLatency returns the mean time for which the permits of the latest round trip were held.
func (g *Gate) GetLatency() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Duration(g.window.latency)
}

// GetStallDuration returns the time for which work has been in flight and none has completed.
func (g *Gate) GetStallDuration() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inFlightCost == 0 {
		return 0
	}
	return g.runtime.Now() - max(g.busySince, g.lastCompletionAt)
}

// entryKind selects the queue in which a Permit waits.
type entryKind uint8

const (
	entryStarting entryKind = iota
	entryContinuing
	entryJoining
	entryResumed
)

// acquire returns nil once permit is in flight.
func (g *Gate) acquire(permit *Permit, kind entryKind, timeout time.Duration) (err error) {
	now := g.runtime.Now()
	permit.isResumed = kind == entryResumed
	g.mutex.Lock()
	if g.hasRoom(now) && g.tenants.waitingCost == 0 && !permit.isResumed {
		g.grant(permit, now)
		g.mutex.Unlock()
		return nil
	}
	waiting := g.addWaiter(permit, kind)
	// The tenant's earlier waiters come first, since its later requests would otherwise keep the window full.
	for permit.isBelowShare && !waiting.isDone && float64(g.inFlightCost) < g.window.size+reservedCost {
		oldest := waiting.queue.Front().Value.(*waiter)
		g.grant(oldest.permit, now)
		g.finishWaiter(oldest, nil)
	}
	g.grantWaiters(now)
	g.mutex.Unlock()

	// A simulated crash unwinds the task, whose permit must then leave the queue before it is recycled.
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if permit.waitTime = g.runtime.Now() - now; !waiting.isDone {
			g.finishWaiter(waiting, ErrDeadline)
		}
		err = waiting.err
	}()
	for remaining := timeout; ; {
		if kind == entryJoining {
			remaining = min(remaining, TargetLatency)
		}
		if waiting.done.Wait(max(0, remaining)) || kind == entryStarting || kind == entryResumed {
			return nil
		}
		if remaining = g.extendWait(waiting, kind, now, timeout); remaining <= 0 {
			return nil
		}
	}
}

// extendWait returns how much longer a step may wait, which it has since startedAt. timeout applies only to a time without completions.
func (g *Gate) extendWait(waiting *waiter, kind entryKind, startedAt, timeout time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	limit := maxJoinWait
	if waiting.permit.IsPart {
		limit = maxPartJoinWait
	}
	if !waiting.isDone && kind == entryJoining && g.progressTime-waiting.arrivedAt >= limit+waiting.permit.ExtraJoinWait {
		g.finishWaiter(waiting, ErrRefused)
	}
	if waiting.isDone {
		return 0
	}
	return max(startedAt, g.lastCompletionAt) + timeout - g.runtime.Now()
}

// tryAcquire takes permit only if nothing waits, or if it is a step whose tenant is below its share and has no waiter.
// Such steps may double the limit, since a transfer that reads ahead cannot wait for its turn.
func (g *Gate) tryAcquire(permit *Permit) bool {
	now := g.runtime.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isGranted := g.hasRoom(now) && g.waitingCost == 0
	if !isGranted && permit.IsTransferStep && float64(g.steps.inFlightCost) < 2*g.steps.getLimit(g.window.size, now) {
		isGranted = !g.tenants.hasWaiter(permit.Tenant) && g.steps.isBelowShare(permit.Tenant)
	}
	if isGranted {
		permit.isResumed = false
		g.grant(permit, now)
	}
	return isGranted
}

func (g *Gate) hasRoom(now time.Duration) bool {
	return float64(g.inFlightCost) < g.window.size && float64(g.steps.inFlightCost) < g.steps.getLimit(g.window.size, now)
}

func (g *Gate) grant(permit *Permit, now time.Duration) {
	permit.gate, permit.grantedAt, permit.others = g, now, g.window.measureLoad(g.inFlightCost)
	if g.inFlightCost == 0 {
		g.busySince = now
	}
	g.inFlightCost += permit.Cost
	if permit.IsTransferStep {
		g.steps.startStep(permit, now)
	}
	if permit.isResumed {
		g.resumedCost += permit.Cost
	}
}

func (g *Gate) addWaiter(permit *Permit, kind entryKind) *waiter {
	root := &g.tenants
	if kind == entryResumed {
		root = &g.resumed
	}
	added := &waiter{permit: permit, done: g.runtime.NewSignal(), share: root.findLeaf(permit.Tenant), arrivedAt: g.progressTime}
	if added.queue = &added.share.continuing; kind == entryStarting {
		added.queue, added.arrival = &added.share.starting, g.refusable.PushBack(added)
	} else if kind == entryResumed {
		added.arrival = g.resumedArrivals.PushBack(added)
	}
	// A tenant without waiters has forgotten its latest turn. One with few transfers often has none, and would get more turns than the others.
	if permit.IsTransferStep && !g.steps.isBelowShare(permit.Tenant) {
		for node := added.share; node.parent != nil && node.waitingCost == 0; node = node.parent {
			node.skipCount = permit.Cost - 1
		}
	}
	added.element = added.queue.PushBack(added)
	g.waitingCost += permit.Cost
	added.share.addWaitingCost(permit.Cost)
	if kind == entryStarting && added.share.isOverloaded && float64(g.waitingCost) > overloadQueueWindows*g.window.size {
		g.refuseWaiter(added.queue.Front().Value.(*waiter))
	}
	return added
}

func (g *Gate) finishWaiter(finished *waiter, err error) {
	finished.queue.Remove(finished.element)
	if finished.permit.isResumed {
		g.resumedArrivals.Remove(finished.arrival)
	} else if finished.arrival != nil {
		g.refusable.Remove(finished.arrival)
	}
	finished.share.addWaitingCost(-finished.permit.Cost)
	g.waitingCost -= finished.permit.Cost
	finished.isDone, finished.err = true, err
	finished.done.Notify()
}

func (g *Gate) grantWaiters(now time.Duration) {
	for g.hasRoom(now) {
		var selected *waiter
		switch {
		// The backlog of a handoff may match the other work in flight, so it at most doubles that work's latency.
		case g.resumed.waitingCost > 0 && g.resumedCost < spareWindow/2+g.inFlightCost-g.resumedCost+g.resumed.waitingCost/resumedRoundTrips:
			selected = g.resumed.selectWaiter()
		case g.tenants.waitingCost > 0:
			selected = g.tenants.selectWaiter()
		// With long round trips, that limit would hold the backlog beyond P5 while the window has room (bug 1109).
		case g.resumed.waitingCost > 0 && g.progressTime-g.resumedArrivals.Front().Value.(*waiter).arrivedAt >= maxBurstWait:
			selected = g.resumed.selectWaiter()
		default:
			return
		}
		g.grant(selected.permit, now)
		g.finishWaiter(selected, nil)
	}
	// One step of a transfer can fill the window for longer than a new request may wait, so those keep spareWindow beside the steps.
	for g.refusable.Len() > 0 && g.steps.inFlightCost > 0 && g.inFlightCost-g.steps.inFlightCost < spareWindow {
		oldest := g.refusable.Front().Value.(*waiter)
		g.grant(oldest.permit, now)
		g.finishWaiter(oldest, nil)
	}
}

// exitKind says why a Permit leaves a Gate.
type exitKind uint8

const (
	exitCompleted exitKind = iota
	exitSuspended
	exitOverloaded
)

func (g *Gate) release(permit *Permit, kind exitKind) {
	now := g.runtime.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlightCost -= permit.Cost
	if permit.IsTransferStep {
		g.steps.inFlightCost, g.steps.inFlightCount = g.steps.inFlightCost-permit.Cost, g.steps.inFlightCount-1
	}
	if permit.isResumed {
		g.resumedCost -= permit.Cost
	}
	permit.gate = nil
	switch kind {
	case exitCompleted:
		var elapsed time.Duration
		// While steps alone fill the window, a request beside them makes no room for a waiting step.
		if permit.IsTransferStep || float64(g.steps.inFlightCost) < g.window.size {
			elapsed = g.recordProgress(now)
		}
		if !permit.IsTransferStep { // A step is one round trip.
			permit.others.recordFinalCost(g.inFlightCost)
		}
		g.window.addSample(float64(permit.Cost), permit.others, now-permit.grantedAt, permit.QueueTime, elapsed)
		g.trend.addSample(g.progressTime, permit.Cost, g.waitingCost, g.inFlightCost, g.window.size)
		if permit.IsTransferStep {
			g.steps.addSample(permit, now)
		}
	case exitOverloaded:
		g.window.shrink(float64(permit.Cost))
	}
	if g.waitingCost > 0 {
		g.grantWaiters(now)
		g.refuseExpiredWaiters()
	}
}

// ReportProgress records that the destination has completed work that holds no permit of g. So the waiters are in no stall.
func (g *Gate) ReportProgress() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recordProgress(g.runtime.Now())
}

// recordProgress advances progressTime, and returns by how much.
func (g *Gate) recordProgress(now time.Duration) time.Duration {
	elapsed := min(max(now-g.lastCompletionAt, 0), TargetLatency)
	g.progressTime, g.lastCompletionAt = g.progressTime+elapsed, max(now, g.lastCompletionAt)
	return elapsed
}

func (g *Gate) refuseExpiredWaiters() {
	for g.refusable.Len() > 0 {
		oldest := g.refusable.Front().Value.(*waiter)
		if !g.trend.shouldRefuse(g.progressTime, oldest.arrivedAt, g.waitingCost) {
			return
		}
		g.refuseWaiter(oldest)
	}
}

// refuseWaiter also refuses the tenant's backlog from a handoff, for which an overload leaves no capacity.
func (g *Gate) refuseWaiter(refused *waiter) {
	refused.share.isOverloaded = true
	if g.finishWaiter(refused, ErrRefused); g.resumed.waitingCost == 0 {
		return
	}
	leaf := g.resumed.findLeaf(refused.permit.Tenant)
	for oldest := leaf.continuing.Front(); oldest != nil && g.progressTime-oldest.Value.(*waiter).arrivedAt >= maxBurstWait; oldest = leaf.continuing.Front() {
		g.finishWaiter(oldest.Value.(*waiter), ErrRefused)
	}
	leaf.addWaitingCost(0) // It removes a leaf that findLeaf has just created.
}
