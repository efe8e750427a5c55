package flow

import (
	"sync"
	"time"

	"tenure/internal/platform/sched"
)

// The input delays at which a Shedder changes its behavior.
const (
	// Below idleDelay the process keeps up, and nothing is counted.
	idleDelay = TargetLatency / 5
	// sheddingDelay replaces MaxWait once a request has been refused, so that an overload keeps only a short backlog.
	sheddingDelay = TargetLatency / 2
)

// Shedder refuses requests while the process's own CPU is the bottleneck. Requests then queue before they are
// parsed, where no Gate sees them, and the only way to shorten that queue is to refuse, which costs less than to serve.
type Shedder struct {
	runtime sched.Runtime

	mutex sync.Mutex
	// sheddingUntil is MaxWait after the latest refusal.
	sheddingUntil time.Duration
	// costs holds what each access key was admitted under a backlog. It is halved every MaxWait.
	costs     map[string]int
	totalCost int
	halvedAt  time.Duration
}

// NewShedder returns a Shedder that has refused nothing.
func NewShedder(runtime sched.Runtime) *Shedder {
	return &Shedder{runtime: runtime, costs: map[string]int{}}
}

// Admit decides a request that has waited inputDelay for the CPU. The smaller an access key's part of the admitted
// cost, the longer the delay that it tolerates, so the key with the largest part is refused first.
func (s *Shedder) Admit(accessKey string, cost int, inputDelay time.Duration) error {
	if inputDelay < idleDelay {
		return nil
	}
	now, limit := s.runtime.Now(), MaxWait
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now < s.sheddingUntil {
		limit = sheddingDelay
	}
	s.halveCosts(now)
	part := float64(s.costs[accessKey]+1) / float64(s.totalCost+1)
	if inputDelay > limit+time.Duration((1-part)*float64(MaxWait)) {
		s.sheddingUntil = now + MaxWait
		return ErrRefused
	}
	s.costs[accessKey] += cost
	s.totalCost += cost
	return nil
}

func (s *Shedder) halveCosts(now time.Duration) {
	halvingCount := (now - s.halvedAt) / MaxWait
	if halvingCount <= 0 {
		return
	}
	s.halvedAt, s.totalCost = now, 0
	for accessKey, cost := range s.costs {
		if cost >>= halvingCount; cost == 0 {
			delete(s.costs, accessKey)
		} else {
			s.costs[accessKey] = cost
			s.totalCost += cost
		}
	}
}
