package flow

import (
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/sched"
)

// The input delays at which a Shedder changes its behavior.
const (
	// Below idleDelay the process keeps up, and nothing is refused.
	idleDelay = TargetLatency / 5
	// sheddingDelay replaces MaxWait once a request has been refused, so that an overload keeps only a short backlog.
	sheddingDelay = TargetLatency / 2
)

// Shedder refuses requests while the process's own CPU is the bottleneck. Requests then queue before they are
// parsed, where no Gate sees them, and the only way to shorten that queue is to refuse, which costs less than to serve.
type Shedder struct {
	runtime sched.Runtime
	// isCounting is set until MaxWait after a delayed request. It spares a process that keeps up the mutex.
	isCounting atomic.Bool

	mutex sync.Mutex
	// delayedAt is the time of the latest delayed request, and sheddingUntil is MaxWait after the latest refusal.
	delayedAt, sheddingUntil time.Duration
	// usages and admittedCost are halved every MaxWait.
	usages       map[string]usage
	admittedCost int
	halvedAt     time.Duration
}

// usage is the recent cost of one access key's requests.
type usage struct{ offeredCost, admittedCost int }

// NewShedder returns a Shedder that has refused nothing.
func NewShedder(runtime sched.Runtime) *Shedder {
	return &Shedder{runtime: runtime, usages: map[string]usage{}}
}

// Admit decides a request that has waited inputDelay for the CPU. It never refuses an access key that offers less than an equal
// share. Among the others, the smaller a key's part of the admitted cost, the longer the delay that it tolerates.
func (s *Shedder) Admit(accessKey string, cost int, inputDelay time.Duration) error {
	if inputDelay < idleDelay && !s.isCounting.Load() {
		return nil
	}
	now, limit := s.runtime.Now(), MaxWait
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if inputDelay >= idleDelay {
		s.delayedAt = now
	}
	if s.isCounting.Store(now-s.delayedAt < MaxWait); now < s.sheddingUntil {
		limit = sheddingDelay
	}
	s.halveCosts(now)
	used := s.usages[accessKey]
	used.offeredCost += cost
	s.usages[accessKey] = used
	part := float64(used.admittedCost+1) / float64(s.admittedCost+1)
	if used.offeredCost*len(s.usages) > s.admittedCost && inputDelay > limit+time.Duration((1-part)*float64(MaxWait)) {
		s.sheddingUntil = now + MaxWait
		return ErrRefused
	}
	used.admittedCost += cost
	s.usages[accessKey], s.admittedCost = used, s.admittedCost+cost
	return nil
}

func (s *Shedder) halveCosts(now time.Duration) {
	halvingCount := (now - s.halvedAt) / MaxWait
	if halvingCount <= 0 {
		return
	}
	s.halvedAt, s.admittedCost = now, 0
	for accessKey, used := range s.usages {
		if used = (usage{used.offeredCost >> halvingCount, used.admittedCost >> halvingCount}); used.offeredCost == 0 {
			delete(s.usages, accessKey)
		} else {
			s.usages[accessKey], s.admittedCost = used, s.admittedCost+used.admittedCost
		}
	}
}
