package controller

import (
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
)

// checkAdmission refuses an incarnation whose fence exists: it may have been
// sealed, and a second seal could choose another end for the same log.
func (t *term) checkAdmission(node clustermap.Node, incarnation clustermap.IncarnationID) error {
	if err := controllerrpc.ValidateNode(node); err != nil {
		return err
	}
	fenced, err := commitlog.IsFenced(t.dependencies.Backend, incarnation)
	if err != nil {
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	if fenced || incarnation == 0 {
		return fmt.Errorf("%w: incarnation %s is fenced", object.ErrUnavailable, incarnation)
	}
	return nil
}

func (t *term) handleMemberReport(report *controllerrpc.MemberReport) (*controllerrpc.Reply, error) {
	current, incarnation := t.getMap(), report.Report.Incarnation
	member, news := current.FindMember(incarnation), current.SelectNews(report.Report)
	if member != nil && (member.Stopping || !report.Stopping) && len(news.Opened)+len(news.Released) == 0 {
		return &controllerrpc.Reply{MapVersion: current.Version}, nil
	}
	if member == nil {
		if err := t.checkNameConflict(current, report.Node); err != nil {
			return nil, err
		}
		if err := t.checkAdmission(report.Node, incarnation); err != nil {
			return nil, err
		}
	}
	published, err := t.submitTransition(func(draft *clustermap.Draft) {
		// The fence was read after current, so the check covers only the seals up to current.
		if member == nil && t.lastSealedAt <= current.Version {
			t.admitMember(draft, report.Node, incarnation)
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
func (t *term) checkNameConflict(current *clustermap.Map, node clustermap.Node) error {
	if other := current.FindMemberByName(node.Name); other != nil && other.Address != node.Address && !t.detector.getHealth(other.Incarnation).isFailed() {
		if err := t.probeNameHolder(other.Node); err != nil && t.getMap().FindMember(other.Incarnation) != nil {
			return err // Otherwise the holder was sealed during the probe, and it is the one that must exit.
		}
	}
	if len(current.Members) >= controllerrpc.MaxServerCount {
		return fmt.Errorf("%w: the cluster already has %d metadata servers", controllerrpc.ErrInvalidRequest, len(current.Members))
	}
	return nil
}

func (t *term) admitMember(draft *clustermap.Draft, node clustermap.Node, incarnation clustermap.IncarnationID) {
	if draft.FindMember(incarnation) != nil {
		return
	}
	for _, member := range draft.Members {
		if member.Name == node.Name {
			t.startSeal(member, "a new incarnation has the same name")
		}
	}
	draft.AddMember(node, incarnation)
	t.dependencies.Logger.Info("admitting a metadata server", "name", node.Name, "incarnation", incarnation)
}

// startSeal seals member in the background (R9). Once begun, it is retried until the term ends.
func (t *term) startSeal(member clustermap.Member, reason string) {
	incarnation, logger := member.Incarnation, t.dependencies.Logger
	if t.sealing[incarnation] || incarnation == t.self {
		return
	}
	t.sealing[incarnation] = true
	logEvent := logger.Warn
	if member.Stopping {
		logEvent = logger.Info
	}
	logEvent("sealing a metadata server", "name", member.Name, "incarnation", incarnation, "reason", reason)
	t.runtime.Go(func() {
		for t.term.Load() == t {
			result, err := commitlog.Seal(t.runtime, t.dependencies.Backend, incarnation)
			if err != nil {
				logger.Warn("seal failed and will be retried", "error", err)
				t.runtime.Sleep(t.options.getTickInterval() / 4)
				continue
			}
			t.submitUntilEnd(func(draft *clustermap.Draft) {
				draft.SealMember(incarnation, result.End, result.Checkpoints)
				delete(t.sealing, incarnation)
				t.lastSealedAt = draft.Version
				t.counters.sealCount.Add(1)
			})
			return
		}
	})
}

// memberSets classifies the members that have not failed. Each set includes the next.
type memberSets struct {
	live, eligible, preferred []clustermap.IncarnationID
	reachableCount            int
}

func (t *term) classifyMembers(current *clustermap.Map) (sets memberSets) {
	for _, member := range current.Members {
		observed := t.detector.getHealth(member.Incarnation)
		if t.sealing[member.Incarnation] || observed.isFailed() {
			continue
		}
		sets.live = append(sets.live, member.Incarnation)
		if observed.isReachable() {
			sets.reachableCount++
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
func (t *term) reconcileOwnership(draft *clustermap.Draft) {
	t.updateIsolation(draft)
	sets := t.classifyMembers(&draft.Map)
	// Failed probes are evidence against a member only if most others answer.
	trustsProbes := 2*sets.reachableCount >= len(sets.live) && len(sets.preferred) > 0
	for _, member := range draft.Members {
		switch observed := t.detector.getHealth(member.Incarnation); {
		case observed.exited:
			t.startSeal(member, "its process has exited")
		case observed.expired:
			t.startSeal(member, "its lease has expired")
		case trustsProbes && !observed.isReachable() && owesRelease(&draft.Map, member):
			t.startSeal(member, "it must release shards, and is unreachable")
		}
	}
	if t.runtime.Now() < t.assignAt {
		return
	}
	sets = t.classifyMembers(&draft.Map)
	// A shard goes to the best set that is not empty; AssignShards leaves none for the others.
	draft.AssignShards(sets.preferred)
	draft.AssignShards(sets.eligible)
	draft.AssignShards(sets.live)
	if len(t.sealing) == 0 {
		draft.RequestReleases(t.omitUnprobedMembers(&draft.Map, sets.preferred), t.options.MaxConcurrentMoves)
	}
}

// omitUnprobedMembers removes the members that have no shard and have not answered a probe. One that
// joined through a relay, from behind a cut link, would otherwise receive shards and be sealed, repeatedly.
func (t *term) omitUnprobedMembers(current *clustermap.Map, members []clustermap.IncarnationID) []clustermap.IncarnationID {
	shardCounts := current.CountShards()
	return slices.DeleteFunc(slices.Clone(members), func(member clustermap.IncarnationID) bool {
		return member != t.self && shardCounts[member] == 0 && !t.hasAnswered(member)
	})
}

func owesRelease(current *clustermap.Map, member clustermap.Member) bool {
	return slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool {
		return shard.Owner == member.Incarnation && (shard.Releasing || member.Isolated)
	})
}

// updateIsolation marks the members that most gateways cannot reach, or that neither a gateway nor the controller reaches.
func (t *term) updateIsolation(draft *clustermap.Draft) {
	gateways := t.listGateways()
	if len(gateways) == 0 || t.runtime.Now()-t.startedAt < t.options.LeaseDuration/2 {
		return // Too few gateways have reported in this term to form a majority.
	}
	unreachableReportCounts := map[clustermap.IncarnationID]int{}
	for _, gateway := range gateways {
		for _, incarnation := range gateway.Heartbeat.Unreachable {
			unreachableReportCounts[incarnation]++
		}
	}
	for _, member := range draft.Members {
		// Only a gateway with requests for the member reports it, so one report suffices if this process's probes fail too.
		count := unreachableReportCounts[member.Incarnation]
		draft.SetIsolated(member.Incarnation, 2*count > len(gateways) || count > 0 && !t.detector.getHealth(member.Incarnation).isReachable())
	}
}

// findReasonToResign returns nil unless another member would be a better controller.
func (t *term) findReasonToResign(draft *clustermap.Draft) error {
	sets := t.classifyMembers(&draft.Map)
	unreachableCount := len(sets.live) - sets.reachableCount
	switch {
	case !draft.FindMember(t.self).IsEligible() && len(t.sealing) == 0 && slices.ContainsFunc(sets.preferred, t.hasAnswered):
		// A member that was never probed may be dead. Then this process would be elected again, and never seal it.
		return errHandedOver
	case unreachableCount > sets.reachableCount, unreachableCount == sets.reachableCount && unreachableCount > 0 && t.isCutOffFromGateways():
		// A member that is paused or cut off from the backend also stops answering. Its lease decides that case.
		if !slices.ContainsFunc(sets.live, func(member clustermap.IncarnationID) bool {
			return t.detector.getHealth(member).leaseAge > t.options.LeaseDuration/2
		}) {
			return errCutOff
		}
	case len(sets.preferred) > 1 && t.storage.isCutOff():
		return errCutOff
	}
	return nil
}

func (t *term) hasAnswered(member clustermap.IncarnationID) bool {
	return t.detector.getHealth(member).answered
}

// isCutOffFromGateways breaks a tie between the two halves of a partition. A
// new term has no heartbeats yet, which is no evidence. A report that this
// process is unreachable shows a partition that lets requests in and no replies out.
func (t *term) isCutOffFromGateways() bool {
	gateways := t.listGateways()
	if len(gateways) == 0 {
		return t.runtime.Now()-t.startedAt >= 2*t.options.LeaseDuration
	}
	return slices.ContainsFunc(gateways, func(gateway controllerrpc.GatewayStatus) bool {
		return slices.Contains(gateway.Heartbeat.Unreachable, t.self)
	})
}
