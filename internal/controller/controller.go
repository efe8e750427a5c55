package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Owner is the metadata server of the same process.
type Owner interface {
	// GetReport does not block.
	GetReport() clustermap.OwnerReport
	// SetReportListener registers a function that is called after the report changes.
	SetReportListener(listener func())
	// VisitShardLoads passes visit the number of requests of each shard at its epoch. It does not block.
	VisitShardLoads(visit func(shard clustermap.ShardID, epoch clustermap.Version, requestCount uint64))
	// PrefetchLog starts reading the log of another incarnation, whose shards may soon be assigned to successors, and the filters of shards. It does not block.
	PrefetchLog(incarnation clustermap.IncarnationID, successors []clustermap.IncarnationID, shards []clustermap.ShardID)
}

// Dependencies holds what a Controller uses.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Backend  backend.Backend
	Watcher  clustermap.Watcher
	Node     clustermap.Node
	Owner    Owner
	Logger   *slog.Logger
	// GetBusyTime returns the total time for which the owner's event loop has not been waiting. It is nil without a loop.
	GetBusyTime func() time.Duration
	// RecordChange may be nil. It tells the witnesses of each proposal (R59). It blocks for a bounded time.
	RecordChange func() (isRecorded bool)
	// MayCreateMap, if set, reports whether a backend without a map is that of an empty cluster, and not of a restore (R51). It blocks for a bounded time.
	MayCreateMap func() bool
	// LogWitnesses is nil without witnesses. It also runs the round of a change before that is answered (R35).
	LogWitnesses *logwitness.Client
	// Exit ends the process. It does not block.
	Exit func(reason error)
}

// Controller is one metadata server's part in controlling the cluster.
type Controller struct {
	dependencies Dependencies
	runtime      sched.Runtime
	options      Options
	router       *controllerrpc.Router
	detector     *detector
	preparer     *takeoverPreparer
	counters     counters
	// predecessors carries ownershipManager.predecessors to a term that directly follows. Only the election goroutine uses it.
	predecessors []clustermap.Member
	// term is nil while this process does not lead.
	term atomic.Pointer[term]
	// planning is nil while this process is not the planner.
	planning     atomic.Pointer[plannerRole]
	stopping     atomic.Bool
	wakeElection sched.Signal
	wakeReporter sched.Signal
	mapChanged   sched.Condition
}

// Start runs a Controller until ctx is canceled. It does not block.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Controller {
	endpoint, runtime := dependencies.Endpoint, dependencies.Endpoint.Runtime
	c := &Controller{
		dependencies: dependencies, runtime: runtime, options: options, router: controllerrpc.NewRouter(endpoint, dependencies.Watcher),
		wakeElection: runtime.NewSignal(), wakeReporter: runtime.NewSignal(),
		preparer: &takeoverPreparer{endpoint: endpoint, preparedAt: map[preparation]time.Duration{}},
	}
	c.detector = newDetector(dependencies, options.getTiming(), c.findTermMap, c.notifyObservation)
	serveOwner(endpoint, dependencies.Owner)
	controllerrpc.ServeNode(endpoint, dependencies.Node)
	controllerrpc.HandleAnnouncements(endpoint, dependencies.Watcher)
	controllerrpc.Execute.Handle(endpoint, c.handleRequest)
	controllerrpc.RestoreShard.Handle(endpoint, c.handleRestoredShard)
	controllerrpc.Probe.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*controllerrpc.ProbeReply, error)) {
		respond(c.detector.buildProbeReply(c.IsLeading()), nil)
	})
	dependencies.Owner.SetReportListener(c.wakeReporter.Notify)
	dependencies.Watcher.Subscribe(func() {
		c.followPlannerRole(ctx)
		c.wakeReporter.Notify()
		c.notifyObservation()
		c.mapChanged.Broadcast()
	})
	runtime.Go(func() { c.detector.runObservations(ctx) })
	candidate := &candidacy{
		runtime: runtime, watcher: dependencies.Watcher, node: dependencies.Node, options: &c.options, detector: c.detector,
		preparer: c.preparer, wake: c.wakeElection, runCampaign: c.runCampaign, versionSeenAt: runtime.Now(),
	}
	runtime.Go(func() { candidate.runElections(ctx) })
	runtime.Go(func() { c.runReports(ctx) })
	return c
}

// serveOwner registers the calls with which the elected controller observes or prepares owner.
func serveOwner(endpoint rpc.Endpoint, owner Owner) {
	controllerrpc.GetShardLoads.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*controllerrpc.ShardLoads, error)) {
		var loads controllerrpc.ShardLoads
		owner.VisitShardLoads(func(shard clustermap.ShardID, epoch clustermap.Version, requestCount uint64) {
			loads.Shards = append(loads.Shards, controllerrpc.ShardLoad{Shard: shard, Epoch: epoch, RequestCount: requestCount})
		})
		respond(&loads, nil)
	})
	controllerrpc.PrepareTakeover.HandleInline(endpoint, func(suspicion *controllerrpc.Suspicion, respond func(*rpc.Empty, error)) {
		owner.PrefetchLog(suspicion.Member, suspicion.Successors, suspicion.Shards)
		respond(&rpc.Empty{}, nil)
	})
}

// runCampaign runs an election and, if it is won, the whole term. known is the newest map, or nil.
func (c *Controller) runCampaign(ctx context.Context, known *clustermap.Map, reason string) campaignResult {
	logger, self, startedAt := c.dependencies.Logger, c.detector.getSelf(), c.runtime.Now()
	if known == nil && c.dependencies.MayCreateMap != nil && !c.dependencies.MayCreateMap() {
		return campaignResult{}
	}
	writer, err := mapstore.Elect(c.runtime, c.dependencies.Backend, self, known)
	if err != nil {
		logger.Warn("election failed", "error", err)
		return campaignResult{}
	}
	writer.RecordProposal = c.dependencies.RecordChange
	elected := newTerm(c.dependencies, &c.options, c.detector, &c.counters, writer, self)
	elected.ownership.preparer, elected.ownership.predecessors = c.preparer, c.listPredecessors(known, self)
	result := campaignResult{endReason: elected.commitFirstMap(known)}
	result.electionDuration = c.runtime.Now() - startedAt
	if result.endReason != nil {
		logger.Info("election lost", "reason", result.endReason)
		return result
	}
	c.counters.electionCount.Add(1)
	logger.Info("elected as the controller", "map_version", elected.getMap().Version, "reason", reason)
	c.term.Store(elected)
	c.detector.wake.Notify()
	c.wakeReporter.Notify()
	result.endReason = elected.runUntilEnd(ctx)
	c.term.Store(nil)
	c.predecessors = elected.ownership.predecessors
	logger.Info("no longer the controller", "reason", result.endReason)
	return result
}

// listPredecessors returns the members from before the first campaign of self, unless self has joined under another controller.
// They are those of known, since the adopted map may already list a rival that has started with this process.
func (c *Controller) listPredecessors(known *clustermap.Map, self clustermap.IncarnationID) []clustermap.Member {
	if known != nil && known.FindMember(self) == nil {
		c.predecessors = known.Members
	} else if known == nil || known.Controller != self {
		c.predecessors = nil
	}
	return c.predecessors
}

// findTermMap returns the last map that this process has committed, or nil unless it leads.
func (c *Controller) findTermMap() *clustermap.Map {
	if term := c.term.Load(); term != nil {
		return term.getMap()
	}
	return nil
}

// notifyObservation wakes whichever loop acts on maps and failures.
func (c *Controller) notifyObservation() {
	c.wakeElection.Notify()
	if term := c.term.Load(); term != nil {
		term.queue.WakePublisher()
	}
}

// IsLeading reports whether this process believes that it is the controller.
func (c *Controller) IsLeading() bool { return c.term.Load() != nil }

// Submit applies transition to the next map, and returns that map once it is
// published. transition runs on the commit goroutine and must not block. Unless
// this process leads, Submit returns controllerrpc.ErrNotController; a transition that
// has run by then may still take effect.
func (c *Controller) Submit(transition func(*clustermap.Draft)) (*clustermap.Map, error) {
	term := c.term.Load()
	if term == nil {
		return nil, controllerrpc.ErrNotController
	}
	return term.submitTransition(transition)
}

// Stop hands this incarnation's shards and the controller role to other
// members, and returns once it has neither, or once no member could take them.
// Call it before the process exits. The next incarnation takes its share back.
func (c *Controller) Stop(timeout time.Duration) error {
	c.stopping.Store(true)
	c.wakeReporter.Notify()
	handedOver := c.mapChanged.WaitUntil(c.runtime, timeout, func() bool {
		current, self := c.dependencies.Watcher.GetMap(), c.detector.getSelf()
		if current == nil || current.FindMember(self) == nil {
			return true
		}
		hasSuccessor := slices.ContainsFunc(current.Members, func(member clustermap.Member) bool {
			return member.Incarnation != self && member.CanOwnShards()
		})
		return !hasSuccessor || current.FindMember(self).Stopping && current.Controller != self && current.CountShards()[self] == 0
	})
	if !handedOver {
		return fmt.Errorf("shards were not handed over within timeout=%s; they will be taken over by seal", timeout)
	}
	return nil
}

// runReports sends the owner's report whenever the map does not reflect it.
func (c *Controller) runReports(ctx context.Context) {
	lastError := ""
	for ctx.Err() == nil {
		report := c.buildReport()
		if report == nil {
			c.wakeReporter.Wait(c.options.LeaseDuration)
			continue
		}
		var err error
		if term := c.term.Load(); term != nil {
			_, err = term.ownership.handleMemberReport(report)
		} else {
			_, err = c.router.Call(controllerrpc.Request{Member: report}, c.options.getCallTimeout())
		}
		if errors.Is(err, controllerrpc.ErrRejected) {
			c.dependencies.Exit(err)
			return
		}
		if isInvalidRequest(err) && err.Error() != lastError {
			lastError = err.Error()
			c.dependencies.Logger.Error("the controller refuses this server", "error", err)
		}
		c.wakeReporter.Wait(c.options.getTickInterval() / 4)
	}
}

// buildReport returns nil if the map reflects everything that the owner has to report.
func (c *Controller) buildReport() *controllerrpc.MemberReport {
	report := c.dependencies.Owner.GetReport()
	c.detector.setSelf(report.Incarnation)
	current, stopping := c.dependencies.Watcher.GetMap(), c.stopping.Load()
	if current == nil {
		return nil
	}
	member, unapplied := current.FindMember(report.Incarnation), current.SelectUnapplied(report)
	if member == nil && stopping || member != nil && member.Stopping == stopping && len(unapplied.Opened)+len(unapplied.Released) == 0 {
		return nil
	}
	return &controllerrpc.MemberReport{Node: c.dependencies.Node, Report: unapplied, Stopping: stopping}
}

func (c *Controller) handleRequest(request *controllerrpc.Request) (*controllerrpc.Reply, error) {
	if request.Gateway != nil {
		c.detector.arbiter.RecordGatewayCall()
	}
	if request.IsForPlanner() {
		return c.handlePlannerRequest(request)
	}
	if term := c.term.Load(); term != nil && (request.Recipient == 0 || request.Recipient == term.self) {
		return term.handleRequest(request)
	}
	return nil, controllerrpc.ErrNotController
}
