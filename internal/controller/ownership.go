package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/liveness"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// membersPerStartupDelay is the size of a cluster whose cold start ends Options.StartupDelay after its last admission.
	membersPerStartupDelay = 8
	// maxStartupLeaseCount limits a cold start, in lease durations, so that a restart of all metadata servers stays within P5.
	maxStartupLeaseCount = 2
)

// ownershipManager admits and seals members, and executes the transitions of liveness.Plan.
type ownershipManager struct {
	maps     mapPublisher
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	backend  backend.Backend
	options  *Options
	// logWitnesses may be nil.
	logWitnesses *logwitness.Client
	logger       *slog.Logger
	detector     *detector
	gateways     *gatewayTable
	sealCount    *atomic.Uint64
	self         clustermap.IncarnationID
	startedAt    time.Duration
	// loads is nil until the weightManager's first poll.
	loads atomic.Pointer[loadSummary]
	// sealErrors holds, by IncarnationID, the last error of each seal that is being retried.
	sealErrors sync.Map

	// Only the commit goroutine uses these fields.
	assignAt     time.Duration // No shard is assigned before this time.
	sealing      map[clustermap.IncarnationID]bool
	lastSealedAt clustermap.Version
	// slowSeals has, by name, each slow member that was sealed while its process ran. That joins again at once, and is still slow.
	slowSeals map[string]slowSeal
	preparer  *takeoverPreparer
	// deficitPublishedAt is that of liveness.Snapshot.
	deficitPublishedAt time.Duration
	// predecessors holds the members from before the term, if this process was none of them, until one is found running.
	predecessors []clustermap.Member
}

// slowSeal passes Member.SlowCount on to an incarnation that joins before expiresAt.
type slowSeal struct {
	slowCount uint8
	expiresAt time.Duration
}

// checkAdmission refuses an incarnation whose fence exists: it may have been
// sealed, and a second seal could choose another end for the same log.
func (o *ownershipManager) checkAdmission(node clustermap.Node, incarnation clustermap.IncarnationID) error {
	if err := controllerrpc.ValidateNode(node); err != nil {
		return err
	}
	fenced, err := commitlog.IsFenced(o.backend, incarnation)
	if err != nil {
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	if fenced || incarnation == 0 {
		return fmt.Errorf("%w: incarnation %s is fenced", object.ErrUnavailable, incarnation)
	}
	return nil
}

func (o *ownershipManager) handleMemberReport(report *controllerrpc.MemberReport) (*controllerrpc.Reply, error) {
	current, incarnation := o.maps.getMap(), report.Report.Incarnation
	member, unapplied := current.FindMember(incarnation), current.SelectUnapplied(report.Report)
	if member != nil && (member.Stopping || !report.Stopping) && len(unapplied.Opened)+len(unapplied.Released) == 0 {
		return &controllerrpc.Reply{MapVersion: current.Version}, nil
	}
	if member == nil {
		if err := o.checkNameConflict(current, report.Node); err != nil {
			return nil, err
		}
		if err := o.checkAdmission(report.Node, incarnation); err != nil {
			return nil, err
		}
	}
	published, err := o.maps.submitTransition(func(draft *clustermap.Draft) {
		// checkAdmission can miss a seal that was committed after current. The server then reports again.
		if member == nil && o.lastSealedAt <= current.Version {
			o.admitMember(draft, report.Node, incarnation)
		}
		if report.Stopping {
			draft.SetStopping(incarnation)
		}
		draft.ApplyReport(report.Report)
	})
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version}, nil
}

// checkNameConflict keeps two running processes with one name from sealing each other in turn.
func (o *ownershipManager) checkNameConflict(current *clustermap.Map, node clustermap.Node) error {
	other := current.FindMemberByName(node.Name)
	if other != nil && other.Address != node.Address && !o.detector.takeSnapshot().GetState(other.Incarnation).IsFailed() {
		if err := probeNameHolder(o.endpoint, other.Node, o.options.getTickInterval()); err != nil && o.maps.getMap().FindMember(other.Incarnation) != nil {
			return err // Otherwise the holder was sealed during the probe, and it is the one that must exit.
		}
	}
	if len(current.Members) >= controllerrpc.MaxServerCount {
		return fmt.Errorf("%w: the cluster already has %d metadata servers", controllerrpc.ErrInvalidRequest, len(current.Members))
	}
	return nil
}

func (o *ownershipManager) admitMember(draft *clustermap.Draft, node clustermap.Node, incarnation clustermap.IncarnationID) {
	if draft.FindMember(incarnation) != nil {
		return
	}
	for _, member := range draft.Members {
		if member.Name == node.Name {
			o.startSeal(member, "a new incarnation has the same name")
		}
	}
	draft.AddMember(node, incarnation)
	if seal := o.slowSeals[node.Name]; o.runtime.Now() < seal.expiresAt {
		draft.SetSlow(incarnation, true, seal.slowCount)
	}
	delete(o.slowSeals, node.Name)
	o.extendStartupDelay(len(draft.Members))
	o.logger.Info("admitting a metadata server", "name", node.Name, "incarnation", incarnation)
}

// extendStartupDelay follows an admission. During a cold start it waits for the next one, and for longer
// in a larger cluster, whose processes start further apart. A shard that is assigned too early costs two more maps and a flush.
func (o *ownershipManager) extendStartupDelay(memberCount int) {
	if now := o.runtime.Now(); now < o.assignAt {
		pause := o.options.StartupDelay * time.Duration(memberCount) / membersPerStartupDelay
		o.assignAt = max(o.assignAt, min(now+pause, o.startedAt+maxStartupLeaseCount*o.options.LeaseDuration))
	}
}

// startSeal seals member in the background (R9). Once begun, it is retried until the term ends.
func (o *ownershipManager) startSeal(member clustermap.Member, reason string) {
	incarnation, logger := member.Incarnation, o.logger
	if o.sealing[incarnation] || incarnation == o.self {
		return
	}
	o.sealing[incarnation] = true
	logEvent := logger.Warn
	if member.Stopping {
		logEvent = logger.Info
	}
	logEvent("sealing a metadata server", "name", member.Name, "incarnation", incarnation, "reason", reason)
	o.runtime.Go(func() {
		for startTime := o.runtime.Now(); !o.maps.hasEnded(); {
			result, err := o.sealLog(member)
			if err != nil {
				logger.Warn("seal failed and will be retried", "error", err)
				o.sealErrors.Store(incarnation, err)
				o.runtime.Sleep(o.options.getTickInterval() / 4)
				continue
			}
			o.sealErrors.Delete(incarnation)
			sealTime := o.runtime.Now()
			o.maps.submitUntilEnd(func(draft *clustermap.Draft) {
				draft.SealMember(incarnation, result.End, result.Checkpoints)
				delete(o.sealing, incarnation)
				o.lastSealedAt = draft.Version
				o.sealCount.Add(1)
			})
			if !o.maps.hasEnded() {
				logger.Info("recorded the end of a log", "incarnation", incarnation,
					"seal_ms", (sealTime - startTime).Milliseconds(), "map_ms", (o.runtime.Now() - sealTime).Milliseconds())
			}
			return
		}
	})
}

// getSealError returns the MemberStatus.SealError of incarnation.
func (o *ownershipManager) getSealError(incarnation clustermap.IncarnationID) string {
	if err, hasFailed := o.sealErrors.Load(incarnation); hasFailed && o.endpoint.GetClusterVersion().IsActive(13) {
		return fmt.Sprint(err)
	}
	return ""
}

// sealLog accepts any remains of a log that precedes an accepted loss (R32).
func (o *ownershipManager) sealLog(member clustermap.Member) (commitlog.SealResult, error) {
	if member.PrecedesLoss {
		return commitlog.SealIncompleteLog(o.runtime, o.backend, o.logWitnesses, member.Incarnation)
	}
	result, err := commitlog.Seal(o.runtime, o.backend, o.logWitnesses, member.Incarnation)
	if err == nil {
		err = checkSealedLog(o.maps.getMap(), member.Incarnation, result)
	}
	return result, err
}

// checkSealedLog fails if the log lacks a checkpoint that current says it holds (R9). A map would make that loss permanent,
// while the missing batches may be on a disk that returns.
func checkSealedLog(current *clustermap.Map, incarnation clustermap.IncarnationID, sealed commitlog.SealResult) error {
	epochs := make(map[int]clustermap.Version, len(sealed.Checkpoints))
	for _, checkpoint := range sealed.Checkpoints {
		epochs[int(checkpoint.Shard)] = checkpoint.Epoch
	}
	for index, shard := range current.Shards {
		if shard.Owner == incarnation && shard.Source.Kind == clustermap.SourceOpened && epochs[index] != shard.Epoch {
			return fmt.Errorf("the log of incarnation %s ends at batch %d, and lacks the checkpoint of shard %d at epoch %d; mount the current backend disks: %w",
				incarnation, sealed.End, index, shard.Epoch, backend.ErrMissing)
		}
	}
	return nil
}

// takeSnapshot adds the state of the term to the detector's conclusions.
func (o *ownershipManager) takeSnapshot(current *clustermap.Map) *liveness.Snapshot {
	snapshot := o.detector.takeSnapshot()
	snapshot.Self, snapshot.AssignAt, snapshot.DeficitPublishedAt = o.self, o.assignAt, o.deficitPublishedAt
	if loads := o.loads.Load(); loads != nil {
		snapshot.GrowthLimit = loads.growthLimit
	}
	for _, member := range current.Members {
		if o.sealing[member.Incarnation] {
			snapshot.SetState(member.Incarnation, liveness.StateSealing)
		} else if snapshot.GetState(member.Incarnation) == liveness.StateUnprobed && !o.detector.isResponsive(member.GetPeer()) {
			snapshot.SetState(member.Incarnation, liveness.StateUnanswered) // It may have joined in this round.
		}
	}
	// Before that, too few gateways have reported in this term to form a majority.
	if gateways := o.gateways.getSummary(); gateways.Age >= o.options.LeaseDuration/2 {
		snapshot.Gateways = liveness.GatewayReports{GatewayCount: gateways.GatewayCount, UnreachableCounts: map[clustermap.IncarnationID]int{}}
		for _, unreachable := range gateways.Unreachable {
			snapshot.Gateways.UnreachableCounts[unreachable.Member] = unreachable.GatewayCount
		}
	}
	return snapshot
}

// reconcileOwnership applies liveness.Plan to draft. It returns an error that wraps errResigned if draft ends the term.
func (o *ownershipManager) reconcileOwnership(draft *clustermap.Draft) (resignation error) {
	now := o.runtime.Now()
	if draft.ControllerDeficit == 0 {
		o.deficitPublishedAt = now
	}
	snapshot := o.takeSnapshot(&draft.Map)
	draft.GrowthLimit = snapshot.GrowthLimit
	o.updateSlowMembers(draft, snapshot, now)
	for _, transition := range liveness.Plan(&draft.Map, snapshot, now) {
		transition.Apply(draft, o.options.MaxConcurrentMoves)
		switch transition.Kind {
		case liveness.Seal:
			member := *draft.FindMember(transition.Member)
			if member.Slow && snapshot.GetState(member.Incarnation) != liveness.StateExited {
				o.slowSeals[member.Name] = slowSeal{slowCount: member.SlowCount, expiresAt: now + relapseExpiry}
			}
			o.startSeal(member, transition.Reason)
			snapshot.SetState(transition.Member, liveness.StateSealing)
		case liveness.SetDeficit:
			o.logger.Warn("the controller's links have changed", "lacks", transition.Deficit)
		case liveness.Resign:
			resignation = fmt.Errorf("%w: %s", errResigned, transition.Reason)
		}
	}
	for _, member := range draft.Members {
		o.preparer.prepareTakeover(&draft.Map, snapshot, member.Incarnation)
	}
	o.recordHandoffs(draft, snapshot)
	return resignation
}

// recordHandoffs reports the seals of a term's predecessors as one restart if none of them has outlived the others.
func (o *ownershipManager) recordHandoffs(draft *clustermap.Draft, snapshot *liveness.Snapshot) {
	if slices.ContainsFunc(o.predecessors, func(member clustermap.Member) bool { return snapshot.GetState(member.Incarnation).HasAnswered() }) {
		o.predecessors = nil
	}
	draft.RecordHandoffs(o.runtime.GetWallTime(), func(sealed clustermap.IncarnationID) bool {
		return slices.ContainsFunc(o.predecessors, func(member clustermap.Member) bool { return member.Incarnation == sealed })
	})
}

func (o *ownershipManager) updateSlowMembers(draft *clustermap.Draft, snapshot *liveness.Snapshot, now time.Duration) {
	policy := slowMemberPolicy{
		summaries:      o.gateways.latencies.summarizeWindow(now),
		getUtilization: func(member clustermap.IncarnationID) float64 { return snapshot.Rows[member].Utilization },
		hasFullWindow:  now-o.startedAt >= latencyWindowSeconds*time.Second, logger: o.logger,
	}
	if loads := o.loads.Load(); loads != nil {
		policy.requestRates = loads.requestRates
	}
	for _, member := range draft.Members {
		// A dedicated member has no shards to move, and its role makes it late.
		if member.CanOwnShards() && (!member.Dedicated || member.Slow) && snapshot.GetState(member.Incarnation).IsReachable() {
			policy.candidates = append(policy.candidates, member.Incarnation)
		}
	}
	policy.updateMembers(draft)
}
