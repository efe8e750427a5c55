package planner

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	maxQueuedTransitions = 8192
	// planTimeout limits the attempts of one plan, and then the wait for its map. It outlasts an election.
	planTimeout = 5 * time.Second
	// Every process reads each map, so transitions accumulate for minPlanInterval.
	minPlanInterval   = 10 * time.Millisecond
	maxPlanRetryDelay = 200 * time.Millisecond
)

type submission struct {
	transition transition
	done       sched.Signal
	published  *clustermap.Map
	err        error
}

// submitter runs the planner's transitions on a draft of its own, and has the controller commit the result as a plan (R37).
// One plan is in flight at a time, so only an election or an operator's drain makes one stale.
type submitter struct {
	runtime      sched.Runtime
	dependencies *Dependencies
	wake         sched.Signal

	mutex    sync.Mutex
	queue    []*submission
	hasEnded bool
}

// Submit returns a map that includes the effect of change. change may run several times, on successive
// maps, even after it has taken effect. It must not block. After an error, it may still take effect.
func (s *submitter) Submit(change transition) (*clustermap.Map, error) {
	submitted := &submission{transition: change, done: s.runtime.NewSignal()}
	if err := s.enqueueSubmission(submitted); err != nil {
		return nil, err
	}
	submitted.done.Wait(sched.Forever)
	return submitted.published, submitted.err
}

func (s *submitter) enqueueSubmission(submitted *submission) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return controllerrpc.ErrNotPlanner
	}
	if len(s.queue) >= maxQueuedTransitions {
		return fmt.Errorf("%w: %d transitions wait for the planner", object.ErrUnavailable, len(s.queue))
	}
	s.queue = append(s.queue, submitted)
	s.wake.Notify()
	return nil
}

func (s *submitter) takeQueue(hasEnded bool) []*submission {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.queue, s.hasEnded = nil, hasEnded
	return queue
}

func (s *submitter) runSubmissions(ctx context.Context) {
	for ctx.Err() == nil {
		if queue := s.takeQueue(false); len(queue) > 0 {
			published, err := s.publishPlan(ctx, queue)
			finishSubmissions(queue, published, err)
			s.runtime.Sleep(minPlanInterval)
		} else {
			s.wake.Wait(time.Second)
		}
	}
	finishSubmissions(s.takeQueue(true), nil, controllerrpc.ErrNotPlanner)
}

func finishSubmissions(queue []*submission, published *clustermap.Map, err error) {
	for _, submitted := range queue {
		submitted.published, submitted.err = published, err
		submitted.done.Notify()
	}
}

// publishPlan sends even a plan without changes, whose commit proves that its transitions have read the newest state.
func (s *submitter) publishPlan(ctx context.Context, queue []*submission) (*clustermap.Map, error) {
	watcher, deadline := s.dependencies.Watcher, s.runtime.Now()+planTimeout
	backoff := sched.Backoff{MinDelay: minPlanInterval, MaxDelay: maxPlanRetryDelay}
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		draft := clustermap.NewDraft(watcher.GetMap())
		for _, submitted := range queue {
			submitted.transition(draft)
		}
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
