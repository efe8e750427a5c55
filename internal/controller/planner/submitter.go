package planner

import (
	"context"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/submission"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// planTimeout limits the attempts of one plan, and then the wait for its map. It outlasts an election.
	planTimeout = 5 * time.Second
	// Every process reads each map, so transitions accumulate for minPlanInterval.
	minPlanInterval   = 10 * time.Millisecond
	maxPlanRetryDelay = 200 * time.Millisecond
)

// submitter runs the planner's transitions on a draft of its own, and has the controller commit the result as a plan (R37).
// One plan is in flight at a time, so only an election or an operator's drain makes one stale.
type submitter struct {
	runtime      sched.Runtime
	dependencies *Dependencies
	queue        *submission.Queue
}

// Submit returns a map that includes the effect of change. change may run several times, on successive
// maps, even after it has taken effect. It must not block. After an error, it may still take effect.
func (s *submitter) Submit(change transition) (*clustermap.Map, error) { return s.queue.Submit(change) }

func (s *submitter) runSubmissions(ctx context.Context) {
	for ctx.Err() == nil {
		if batch := s.queue.TakeBatch(); len(batch) > 0 {
			batch.Finish(s.publishPlan(ctx, batch))
			s.runtime.Sleep(minPlanInterval)
		} else {
			s.queue.WaitForWork(time.Second)
		}
	}
	s.queue.End(controllerrpc.ErrNotPlanner)
}

// publishPlan sends even a plan without changes, whose commit proves that its transitions have read the newest state.
func (s *submitter) publishPlan(ctx context.Context, batch submission.Batch) (*clustermap.Map, error) {
	watcher, deadline := s.dependencies.Watcher, s.runtime.Now()+planTimeout
	backoff := sched.Backoff{MinDelay: minPlanInterval, MaxDelay: maxPlanRetryDelay}
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		draft := clustermap.NewDraft(watcher.GetMap())
		batch.ApplyTransitions(draft)
		plan := &controllerrpc.Plan{Planner: s.dependencies.Self, Changes: draft.BuildPlan()}
		reply, err := s.dependencies.CallController(controllerrpc.Request{Plan: plan}, planTimeout)
		if err == nil {
			published := watcher.WaitForVersion(reply.MapVersion, planTimeout)
			if !reply.IsPlanStale && published.Version >= reply.MapVersion {
				return published, nil
			}
			err = fmt.Errorf("the planner has map version %d, and the controller %d", draft.Version-1, reply.MapVersion)
		}
		if s.runtime.Now() >= deadline {
			return nil, fmt.Errorf("%w: publish a plan: %w", object.ErrUnavailable, err)
		}
		backoff.Sleep(s.runtime, attemptCount)
	}
	return nil, controllerrpc.ErrNotPlanner
}
