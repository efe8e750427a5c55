package flow

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/sched"
)

// The input delays at which a Shedder changes its behavior.
const (
	// Below idleDelay the process keeps up, and nothing is refused.
	idleDelay = TargetLatency / 5
	// sheddingDelay replaces MaxWait for a while after a delay has exceeded it, so that an overload leaves only a short backlog.
	sheddingDelay = TargetLatency / 2
)

// refusalCost is the CPU time of a refusal, which counts toward its tenant's share. Most of it is the kernel's.
const refusalCost = 1.0 / 3

// minSharedCost is the least capacity that is divided. While a flood's requests hardly complete, a
// light tenant has most of the used cost, although the gateway could do far more for it.
const minSharedCost = 2 * spareWindow

// Shedder refuses requests while the process's own CPU is the bottleneck. Requests then queue before they are
// parsed, where no Gate sees them, and the only way to shorten that queue is to refuse, which costs less than to serve.
// During any overload it also measures each tenant's share of the whole gateway, which no single Gate can.
type Shedder struct {
	runtime sched.Runtime
	// isCounting is set until MaxWait after a delayed or refused request. It spares a process that keeps up the mutex.
	isCounting atomic.Bool

	mutex sync.Mutex
	// countingSince and delayedAt are the times of the first and the latest such request. sheddingUntil is MaxWait after a delay last exceeded it.
	countingSince, delayedAt, sheddingUntil time.Duration
	// total is halved every MaxWait. Its usedCost is the capacity.
	total    usage
	halvedAt time.Duration
}

// usage is the recent cost of a node in the tree of tenants.
type usage struct {
	// usedCost is counted for the root and for access keys.
	offeredCost, usedCost float64
	children              map[string]*usage
}

func (u *usage) findChild(name string) *usage {
	child := u.children[name]
	if child == nil {
		if u.children == nil {
			u.children = map[string]*usage{}
		}
		child = &usage{}
		u.children[name] = child
	}
	return child
}

func (u *usage) scaleCosts(factor float64) {
	u.offeredCost, u.usedCost = u.offeredCost*factor, u.usedCost*factor
	for name, child := range u.children {
		if child.scaleCosts(factor); child.offeredCost < 1 {
			delete(u.children, name)
		}
	}
}

// NewShedder returns a Shedder that has refused nothing.
func NewShedder(runtime sched.Runtime) *Shedder { return &Shedder{runtime: runtime} }

// Admit is Permit.Acquire for a request that has waited inputDelay for the CPU, and needs cpuCost of it.
// A further step of an admitted request has a cpuCost of 0.
func (s *Shedder) Admit(permit *Permit, cpuCost int, inputDelay, timeout time.Duration) (err error) {
	isIdle := inputDelay < idleDelay && !s.isCounting.Load()
	if permit.isBelowShare = false; isIdle && permit.TryAcquire() {
		return nil
	}
	if permit.isBelowShare, err = s.checkShare(permit.Tenant, cpuCost, inputDelay, permit.BacklogDelay, isIdle); err == nil {
		err = permit.Acquire(timeout)
		s.recordResult(permit, cpuCost, err)
	}
	return err
}

// checkShare never refuses a tenant that offers less than an equal share. Among the others,
// the smaller an access key's part of the CPU, the longer the delay that it tolerates.
// startsQueue is set for a request that finds its Gate full while nothing is counted. No wait may end before the first refusals.
func (s *Shedder) checkShare(tenant Tenant, cost int, inputDelay, backlogDelay time.Duration, startsQueue bool) (isBelowShare bool, err error) {
	now, limit := s.runtime.Now(), MaxWait
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if inputDelay >= idleDelay || startsQueue {
		s.recordDelay(now)
	}
	// A longer delay stems from a pause of the process, which is no overload.
	inputDelay = min(inputDelay, idleDelay+now-s.countingSince)
	if s.isCounting.Store(now-s.delayedAt < MaxWait); now < s.sheddingUntil {
		limit = sheddingDelay
	}
	if halvingCount := (now - s.halvedAt) / MaxWait; halvingCount > 0 {
		s.total.scaleCosts(math.Ldexp(1, -int(halvingCount)))
		s.halvedAt = now
	}
	isBelowShare, hasSibling := s.addOfferedCost(tenant, cost)
	accessKey := s.total.findChild(tenant.AccessKey)
	limit += time.Duration((1 - (accessKey.usedCost+1)/(s.total.usedCost+1)) * float64(MaxWait))
	// A backlog delays the new connections of other tenants too. So if it is longer than a burst, it is shed early for their sake.
	if (!hasSibling || backlogDelay <= maxBurstWait) && (s.sheddingUntil == 0 || now >= s.sheddingUntil+overloadMemory) {
		limit = maxBurstWait
	}
	if isBelowShare || inputDelay <= limit {
		return isBelowShare, nil
	}
	if inputDelay > MaxWait { // Otherwise the cost of refusals and their retries would sustain the shedding below the capacity.
		s.sheddingUntil = now + MaxWait
	}
	s.total.usedCost += refusalCost
	accessKey.usedCost += refusalCost
	return false, ErrShed
}

func (s *Shedder) recordDelay(now time.Duration) {
	if !s.isCounting.Swap(true) || now-s.delayedAt >= MaxWait {
		s.countingSince = now
	}
	s.delayedAt = now
}

// addOfferedCost reports whether tenant has a sibling at some level, and offers less than an equal share there.
func (s *Shedder) addOfferedCost(tenant Tenant, cost int) (isBelowShare, hasSibling bool) {
	parent, equalShare := &s.total, max(s.total.usedCost, minSharedCost)
	for _, name := range tenant.getPath() {
		node := parent.findChild(name)
		node.offeredCost += float64(cost)
		equalShare, hasSibling = equalShare/float64(len(parent.children)), hasSibling || len(parent.children) > 1
		parent, isBelowShare = node, isBelowShare || len(parent.children) > 1 && node.offeredCost <= equalShare
	}
	return isBelowShare, hasSibling
}

func (s *Shedder) recordResult(permit *Permit, cost int, err error) {
	isDelayed := err != nil || permit.waitTime >= idleDelay
	if !isDelayed && !s.isCounting.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isDelayed {
		s.recordDelay(s.runtime.Now())
	}
	if err == nil {
		s.total.usedCost += float64(cost)
		s.total.findChild(permit.Tenant.AccessKey).usedCost += float64(cost)
	}
}
