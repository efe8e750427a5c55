package controller

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// takeoverPreparationInterval limits how often successors read the log of one suspected member.
const takeoverPreparationInterval = 5 * time.Second

// ownershipManager admits and seals members, and decides which member owns each shard.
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
	// followsResignation is set if the map before the term's first named no controller, or a partitioned one.
	followsResignation bool
	// penaltyUntil is candidacy.penaltyUntil at the election. It is in the future if this process recently resigned with errCutOff.
	penaltyUntil time.Duration

	// Only the commit goroutine uses these fields.
	assignAt     time.Duration // No shard is assigned before this time.
	sealing      map[clustermap.IncarnationID]bool
	lastSealedAt clustermap.Version
	// preparedAt has the time of each recent call of prepareTakeover.
	preparedAt map[clustermap.IncarnationID]time.Duration
	// expiredNames holds the servers whose leases have expired in this term, until they renew steadily.
	expiredNames map[string]bool
	// predecessors holds the members from before the term, if this process was none of them, until one is found running.
	predecessors []clustermap.Member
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
	if other := current.FindMemberByName(node.Name); other != nil && other.Address != node.Address && !o.detector.getHealth(other.Incarnation).isFailed() {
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
	o.logger.Info("admitting a metadata server", "name", node.Name, "incarnation", incarnation)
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
		for !o.maps.hasEnded() {
			result, err := o.sealLog(member)
			if err != nil {
				logger.Warn("seal failed and will be retried", "error", err)
				o.runtime.Sleep(o.options.getTickInterval() / 4)
				continue
			}
			o.maps.submitUntilEnd(func(draft *clustermap.Draft) {
				draft.SealMember(incarnation, result.End, result.Checkpoints)
				delete(o.sealing, incarnation)
				o.lastSealedAt = draft.Version
				o.sealCount.Add(1)
			})
			return
		}
	})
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

// memberSets classifies the members that have neither failed nor are partitioned. Each of live, eligible and preferred includes the next.
type memberSets struct {
	live, eligible, preferred []clustermap.IncarnationID
	// usable is preferred plus the reachable members that only Member.Slow excludes from it.
	usable         []clustermap.IncarnationID
	reachableCount int
	// answeredCount counts this process, and the members that answered their latest probe. reachableCount also includes those not yet known to fail.
	answeredCount int
}

func (o *ownershipManager) classifyMembers(current *clustermap.Map) (sets memberSets) {
	for _, member := range current.Members {
		observed := o.detector.getHealth(member.Incarnation)
		if o.sealing[member.Incarnation] || observed.isFailed() || observed.isPartitioned() {
			continue
		}
		sets.live = append(sets.live, member.Incarnation)
		if observed.isReachable() {
			sets.reachableCount++
			sets.answeredCount += countIf(observed.answered && observed.failedProbeCount == 0 || member.Incarnation == o.self)
			if member.CanOwnShards() {
				sets.usable = append(sets.usable, member.Incarnation)
			}
		}
		if member.IsEligible() {
			sets.eligible = append(sets.eligible, member.Incarnation)
			if observed.isReachable() {
				sets.preferred = append(sets.preferred, member.Incarnation)
			}
		}
	}
	return sets
}

// reconcileOwnership seals failed members, and assigns and rebalances shards.
func (o *ownershipManager) reconcileOwnership(draft *clustermap.Draft) {
	o.updateIsolation(draft)
	now := o.runtime.Now()
	o.updateSlowMembers(draft, now)
	maps.DeleteFunc(o.preparedAt, func(_ clustermap.IncarnationID, preparedAt time.Duration) bool {
		return now-preparedAt > takeoverPreparationInterval
	})
	sets := o.classifyMembers(&draft.Map)
	// Failed probes are evidence against a member only if most others answer.
	trustsProbes := 2*sets.answeredCount >= len(sets.live) && len(sets.preferred) > 0
	for _, member := range draft.Members {
		switch observed := o.detector.getHealth(member.Incarnation); {
		case observed.exited:
			o.startSeal(member, "its process has exited")
		case observed.expired:
			o.expiredNames[member.Name] = true
			o.startSeal(member, "its lease has expired")
		case (trustsProbes && !observed.isReachable() || observed.isPartitioned()) && hasPendingRelease(&draft.Map, member):
			o.startSeal(member, "it must release shards, and is unreachable")
		}
		if o.sealing[member.Incarnation] || o.detector.getHealth(member.Incarnation).suspected {
			o.prepareTakeover(&draft.Map, member.Incarnation, sets.preferred)
		}
	}
	if now < o.assignAt {
		return
	}
	sets = o.classifyMembers(&draft.Map)
	targets := o.omitUnsteadyMembers(&draft.Map, sets.preferred)
	// A shard goes to the best set that is not empty; AssignShards leaves none for the others.
	draft.AssignShards(o.omitSilentMembers(&draft.Map, targets))
	draft.AssignShards(sets.preferred)
	draft.AssignShards(sets.usable)
	draft.AssignShards(sets.eligible)
	draft.AssignShards(sets.live)
	if len(o.sealing) == 0 {
		draft.RequestReleases(o.omitUnprobedMembers(&draft.Map, targets), o.options.MaxConcurrentMoves)
	}
}

// recordHandoffs reports the seals of a term's predecessors as one restart if none of them has outlived the others.
func (o *ownershipManager) recordHandoffs(draft *clustermap.Draft) {
	if slices.ContainsFunc(o.predecessors, func(member clustermap.Member) bool {
		observed := o.detector.getHealth(member.Incarnation)
		return observed.answered && !observed.exited
	}) {
		o.predecessors = nil
	}
	draft.RecordHandoffs(o.runtime.GetWallTime(), func(sealed clustermap.IncarnationID) bool {
		return slices.ContainsFunc(o.predecessors, func(member clustermap.Member) bool { return member.Incarnation == sealed })
	})
}

func (o *ownershipManager) updateSlowMembers(draft *clustermap.Draft, now time.Duration) {
	policy := slowMemberPolicy{
		candidates: o.classifyMembers(&draft.Map).usable, summaries: o.gateways.latencies.summarizeWindow(now),
		getUtilization: func(member clustermap.IncarnationID) float64 { return o.detector.getHealth(member).utilization },
		hasFullWindow:  now-o.startedAt >= latencyWindowSeconds*time.Second, logger: o.logger,
	}
	policy.updateMembers(draft)
}

// omitUnprobedMembers removes the members that have no shard and have not answered a probe. One that
// joined through a relay, from behind a cut link, would otherwise receive shards and be sealed, repeatedly.
func (o *ownershipManager) omitUnprobedMembers(current *clustermap.Map, members []clustermap.IncarnationID) []clustermap.IncarnationID {
	shardCounts := current.CountShards()
	return slices.DeleteFunc(slices.Clone(members), func(member clustermap.IncarnationID) bool {
		return member != o.self && shardCounts[member] == 0 && !o.hasAnswered(member)
	})
}

// omitUnsteadyMembers removes the members in expiredNames, unless there are no others. A server with slow links to
// the backend joins again at once, and would otherwise hold shards until its next expiry, mostly without serving them.
func (o *ownershipManager) omitUnsteadyMembers(current *clustermap.Map, members []clustermap.IncarnationID) []clustermap.IncarnationID {
	steady := slices.DeleteFunc(slices.Clone(members), func(member clustermap.IncarnationID) bool {
		name := current.FindMember(member).Name
		if o.detector.getHealth(member).isSteady {
			delete(o.expiredNames, name)
		}
		return o.expiredNames[name]
	})
	if len(steady) == 0 {
		return members
	}
	return steady
}

// omitSilentMembers removes the members that have not answered a probe, and whose address is known not to answer.
// A new incarnation has no failed probe yet, but lies behind the same cut link as its predecessor.
func (o *ownershipManager) omitSilentMembers(current *clustermap.Map, members []clustermap.IncarnationID) []clustermap.IncarnationID {
	return slices.DeleteFunc(slices.Clone(members), func(member clustermap.IncarnationID) bool {
		return member != o.self && !o.hasAnswered(member) && !o.endpoint.GetHealth(current.FindMember(member).GetPeer()).IsResponsive()
	})
}

// prepareTakeover asks the members that would receive the shards of suspect to read its log while its lease runs out, or while it is being sealed.
func (o *ownershipManager) prepareTakeover(current *clustermap.Map, suspect clustermap.IncarnationID, targets []clustermap.IncarnationID) {
	if _, isPrepared := o.preparedAt[suspect]; isPrepared {
		return
	}
	o.preparedAt[suspect] = o.runtime.Now()
	predicted := clustermap.NewDraft(current)
	predicted.SealMember(suspect, 0, nil)
	// The detector runs concurrently, so targets can predate the failure of any of them, suspect included.
	predicted.AssignShards(slices.DeleteFunc(slices.Clone(targets), func(target clustermap.IncarnationID) bool {
		return target == suspect || o.sealing[target] || o.detector.getHealth(target).suspected
	}))
	suspicion := &controllerrpc.Suspicion{Member: suspect}
	for id, shard := range predicted.Shards {
		if shard.Owner != 0 && current.Shards[id].Owner == suspect && !slices.Contains(suspicion.Successors, shard.Owner) {
			suspicion.Successors = append(suspicion.Successors, shard.Owner)
		}
	}
	for _, successor := range suspicion.Successors {
		controllerrpc.PrepareTakeover.Send(o.endpoint, predicted.FindMember(successor).GetPeer(), o.options.getCallTimeout(), suspicion, func(*rpc.Empty, error) {})
	}
}

func hasPendingRelease(current *clustermap.Map, member clustermap.Member) bool {
	return slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool {
		return shard.Owner == member.Incarnation && (shard.Releasing || member.Isolated)
	})
}

// updateIsolation marks the members that most gateways cannot reach, or that neither a gateway nor the controller reaches.
func (o *ownershipManager) updateIsolation(draft *clustermap.Draft) {
	gateways := o.gateways.getSummary()
	if gateways.GatewayCount == 0 || gateways.Age < o.options.LeaseDuration/2 {
		return // Too few gateways have reported in this term to form a majority.
	}
	// What holds for every owner, as while the gateways open their first connections, is no reason to move shards.
	shardCounts, sharedCount := draft.CountShards(), 0
	if len(shardCounts) > 1 {
		sharedCount = gateways.GatewayCount
		for owner := range shardCounts {
			sharedCount = min(sharedCount, gateways.CountUnreachable(owner))
		}
	}
	for _, member := range draft.Members {
		count, observed := gateways.CountUnreachable(member.Incarnation), o.detector.getHealth(member.Incarnation)
		if !member.Isolated && !observed.isPartitioned() {
			count -= sharedCount
		}
		// Only a gateway with requests for the member reports it, so one report suffices if this process's probes fail too.
		draft.SetIsolated(member.Incarnation, 2*count > gateways.GatewayCount || count > 0 && !observed.isReachable())
	}
}
