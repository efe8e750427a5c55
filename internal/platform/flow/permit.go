package flow

import "time"

// Destination is where a request's work goes. Its Gate changes when a shard moves.
type Destination interface{ FindGate() *Gate }

// FindGate makes a Gate a Destination that never changes.
func (g *Gate) FindGate() *Gate { return g }

// Permit is one request's share of a Gate. Only that request's task uses it. The
// methods that release or resume it accept nil, which stands for work that is not limited.
type Permit struct {
	Destination Destination
	Tenant      Tenant
	// Cost is at least 1, the cost of a small read or write. It must not change while the permit is held.
	Cost int
	// IsTransferStep marks a step of a large body, beside which a Gate admits a few new requests even if it is full. It must not change while the permit is held.
	IsTransferStep bool
	// IsPart makes Join wait longer, for a transfer that is one of several of an upload or a download.
	IsPart bool
	// ExtraJoinWait is added to the time after which Join is refused.
	ExtraJoinWait time.Duration
	// QueueTime, if it is set before Release, is how long the destination has queued the work. That is no base latency.
	QueueTime time.Duration
	// BacklogDelay is the expected wait for the CPU of the newest input behind the request's, if Shedder.Admit needs it.
	BacklogDelay time.Duration

	// isBelowShare lets the permit exceed a Gate's window, which other tenants may have shrunk through other gates.
	isBelowShare bool
	// gate is set while the permit is held.
	gate      *Gate
	grantedAt time.Duration
	others    load
	// otherStepCost is the cost of the steps that were in flight when a step was granted.
	otherStepCost int
	isResumed     bool
	// waitTime is how long the permit last queued in a Gate.
	waitTime time.Duration
}

// Acquire admits a new request. It returns ErrRefused if the destination completes work, but has no room for it in time.
func (p *Permit) Acquire(timeout time.Duration) error {
	return p.Destination.FindGate().acquire(p, entryStarting, timeout)
}

// Continue admits the next step of an admitted request, before the tenant's new requests. It is never refused,
// and fails only once the Gate has completed nothing for timeout.
func (p *Permit) Continue(timeout time.Duration) error {
	p.isBelowShare = false // The share was that of the request's start, and a transfer may last long.
	return p.Destination.FindGate().acquire(p, entryContinuing, timeout)
}

// Join is Continue for the first step of a transfer. It takes its turn among the steps of the admitted transfers, so several share the
// bandwidth. It returns ErrRefused if that turn takes too long, which limits their number.
func (p *Permit) Join(timeout time.Duration) error {
	return p.Destination.FindGate().acquire(p, entryJoining, timeout)
}

// TryAcquire takes the permit if that delays nobody beyond an equal share, and reports whether it has.
func (p *Permit) TryAcquire() bool { return p.Destination.FindGate().tryAcquire(p) }

// IsBelowShare reports whether Shedder.Admit has found the gateway busy, and the permit's tenant below an equal share of it.
func (p *Permit) IsBelowShare() bool { return p.isBelowShare }

// IsHeld reports whether the permit is in flight, so that Resume would not wait.
func (p *Permit) IsHeld() bool { return p.gate != nil }

// GetWaitTime returns how long the permit last queued, or 0 if it never has.
func (p *Permit) GetWaitTime() time.Duration { return p.waitTime }

// Resume takes a suspended permit again, at the destination's current Gate. It does nothing while the permit
// is held, and returns ErrRefused only while the tenant's new requests are refused.
func (p *Permit) Resume(deadline time.Duration) error {
	if p == nil || p.gate != nil {
		return nil
	}
	gate := p.Destination.FindGate()
	return gate.acquire(p, entryResumed, deadline-gate.runtime.Now())
}

// Release ends the work, whose duration adjusts the Gate. It does nothing unless the permit is held.
func (p *Permit) Release() { p.leaveGate(exitCompleted) }

// Suspend frees the permit during a wait that says nothing about the destination's capacity, such as a handoff.
func (p *Permit) Suspend() { p.leaveGate(exitSuspended) }

// ReportOverload suspends the permit, and lowers the limit of its Gate.
func (p *Permit) ReportOverload() { p.leaveGate(exitOverloaded) }

func (p *Permit) leaveGate(kind exitKind) {
	if p != nil && p.gate != nil {
		p.gate.release(p, kind)
	}
}
