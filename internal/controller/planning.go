package controller

import (
	"context"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/planner"
)

// minSummaryInterval limits the rate of summaries while the gateways' reports change.
const minSummaryInterval = 50 * time.Millisecond

// plannerRole is the state of this process for as long as the map names it as the planner.
type plannerRole struct {
	*planner.Planner
	self       clustermap.IncarnationID
	heartbeats *heartbeatTable
	refusals   refusalTable
	cancel     context.CancelFunc
}

// followPlannerRole starts or ends the role, as the map says. Only the watcher's listener calls it.
func (c *Controller) followPlannerRole(parent context.Context) {
	current, self := c.dependencies.Watcher.GetMap(), c.detector.getSelf()
	isPlanner := current.GetPlanner() == self && current.FindMember(self) != nil
	if role := c.planning.Load(); role != nil && isPlanner && role.self == self {
		role.WakeRounds()
		return
	} else if role != nil {
		c.planning.Store(nil)
		role.cancel()
	}
	if !isPlanner {
		return
	}
	ctx, cancel := context.WithCancel(parent)
	role := &plannerRole{self: self, heartbeats: newHeartbeatTable(c.dependencies.Endpoint, &c.options), cancel: cancel}
	role.Planner = planner.Start(ctx, planner.Dependencies{
		Endpoint: c.dependencies.Endpoint, Watcher: c.dependencies.Watcher, Logger: c.dependencies.Logger, Self: self,
		CallController: c.callController, IsCongested: c.detector.isCongested, MoveCount: &c.counters.replicaMoveCount,
	}, &c.options.PlannerOptions)
	c.planning.Store(role)
	c.runtime.Go(func() { c.runSummaries(ctx, role) })
}

// runSummaries tells the controller what the gateways report. A lost summary only loses some counts of pings.
func (c *Controller) runSummaries(ctx context.Context, role *plannerRole) {
	for ctx.Err() == nil {
		summary := role.heartbeats.takeSummary()
		summary.Planner = role.self
		_, _ = c.callController(controllerrpc.Request{Gateways: summary}, c.options.getCallTimeout())
		c.runtime.Sleep(minSummaryInterval)
		role.heartbeats.changed.Wait(c.options.getTickInterval() - minSummaryInterval)
	}
}

// callController makes one attempt of request. It sends no message if this process leads.
func (c *Controller) callController(request controllerrpc.Request, timeout time.Duration) (*controllerrpc.Reply, error) {
	if term := c.term.Load(); term != nil {
		return term.handleRequest(&request)
	}
	return c.router.Call(request, timeout)
}

// SubmitPlanned is planner.Planner.Submit. It returns controllerrpc.ErrNotPlanner unless this process is the planner.
func (c *Controller) SubmitPlanned(change func(*clustermap.Draft)) (*clustermap.Map, error) {
	if role := c.planning.Load(); role != nil {
		return role.Submit(change)
	}
	return nil, controllerrpc.ErrNotPlanner
}

func (c *Controller) handlePlannerRequest(request *controllerrpc.Request) (reply *controllerrpc.Reply, err error) {
	role := c.planning.Load()
	switch {
	case role == nil || request.Recipient != 0 && request.Recipient != role.self:
		return nil, controllerrpc.ErrNotPlanner
	case request.Gateway != nil:
		reply, err = role.heartbeats.handleHeartbeat(c.dependencies.Watcher.GetMap(), request.Gateway)
		role.refusals.recordResult(request.Gateway.Node, err, c.runtime.Now())
		if err == nil && request.Gateway.VolumeRequest != nil {
			role.RequestVolume(request.Gateway.VolumeRequest)
		}
		return reply, err
	case request.Storage != nil:
		reply, err = role.HandleRegistration(request.Storage)
		role.refusals.recordResult(request.Storage.Node, err, c.runtime.Now())
		return reply, err
	}
	return c.buildStatus(role)
}

// handlePlan commits plan, unless its sender is not the planner, or the state that it has read has changed (R37).
func (t *term) handlePlan(plan *controllerrpc.Plan) (*controllerrpc.Reply, error) {
	isApplied := false
	published, err := t.submitTransition(func(draft *clustermap.Draft) {
		if isApplied = draft.GetPlanner() == plan.Planner && draft.ApplyPlan(&plan.Changes, t.plannedAt); isApplied {
			t.plannedAt = draft.Version
		}
	})
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version, IsPlanStale: !isApplied}, nil
}
