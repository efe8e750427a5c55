package liveness

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
)

// TransitionKind selects what a Transition does.
type TransitionKind uint8

// The kinds of transitions. The controller performs those from Seal on itself, and Transition.Apply the others.
const (
	// SetDeficit sets Map.ControllerDeficit.
	SetDeficit TransitionKind = iota
	// Isolate and Reconnect set and clear Member.Isolated.
	Isolate
	Reconnect
	// Dedicate and Undedicate set and clear Member.Dedicated.
	Dedicate
	Undedicate
	// SetPlanner sets Map.Planner.
	SetPlanner
	// AssignShards gives the shards without an owner to Targets.
	AssignShards
	// BalanceShards requests the releases that move shards to Targets, and even out their loads.
	BalanceShards
	// Resign clears Map.Controller, and ends the term.
	Resign
	// Seal starts the seal of Member (R9).
	Seal
)

// Transition is one decision of Plan.
type Transition struct {
	Kind    TransitionKind
	Member  clustermap.IncarnationID
	Targets []clustermap.IncarnationID
	Deficit clustermap.Deficit
	// Reason explains a Seal or a Resign.
	Reason string
}

// Apply makes the transition's change of the map. moveLimit is that of Draft.RequestReleases.
func (t Transition) Apply(draft *clustermap.Draft, moveLimit int) {
	switch t.Kind {
	case SetDeficit:
		draft.ControllerDeficit = t.Deficit
	case Isolate, Reconnect:
		draft.SetIsolated(t.Member, t.Kind == Isolate)
	case Dedicate, Undedicate:
		draft.SetDedicated(t.Member, t.Kind == Dedicate)
	case SetPlanner:
		draft.Planner = t.Member
	case AssignShards:
		draft.AssignShards(t.Targets)
	case BalanceShards:
		draft.RequestReleases(t.Targets, moveLimit)
	case Resign:
		draft.Controller, draft.ControllerDeficit = 0, 0
	}
}

// planner holds the state of one call of Plan.
type planner struct {
	*Snapshot
	// draft has the changes of the transitions so far, apart from those of shards.
	draft       *clustermap.Draft
	transitions []Transition
	// sealed holds the members that have StateSealing, or for which a Seal is planned.
	sealed map[clustermap.IncarnationID]bool
	// isOnServingSide is set if the members with StateCutOff, and not the controller, are the ones that are cut off.
	isOnServingSide bool
}

// Plan returns what the controller of current, which took snapshot, does at now. The transitions apply in order.
func Plan(current *clustermap.Map, snapshot *Snapshot, now time.Duration) []Transition {
	p := &planner{Snapshot: snapshot, draft: clustermap.NewDraft(current), sealed: map[clustermap.IncarnationID]bool{}}
	if p.Reach.ProvenDeficit != current.ControllerDeficit {
		p.addTransition(Transition{Kind: SetDeficit, Deficit: p.Reach.ProvenDeficit})
	}
	p.isOnServingSide = p.checkServingSide(current.ControllerDeficit != 0 && now-p.DeficitPublishedAt >= p.Timing.Lease)
	p.planIsolation()
	p.planSeals()
	p.planRoles()
	if now >= p.AssignAt {
		p.planShards()
	}
	if reason := p.findReasonToResign(); reason != "" {
		p.addTransition(Transition{Kind: Resign, Reason: reason})
	}
	return p.transitions
}

func (p *planner) addTransition(transition Transition) {
	p.transitions = append(p.transitions, transition)
	if transition.Kind < AssignShards {
		transition.Apply(p.draft, 0)
	}
}

// checkServingSide needs a gateway. With most storage arbiters, no other side can be better. With fewer, a better side
// must have had time to take the role, which isUnchallenged says. This one must then be able to store objects, or have most owners.
func (p *planner) checkServingSide(isUnchallenged bool) bool {
	deficit := p.Reach.PossibleDeficit
	if !p.Reach.IsMeasured || !deficit.HasGateway() {
		return false
	}
	unreported := quorum.CountVotes(p.draft.Members, func(member clustermap.Member) bool { return p.Gateways.UnreachableCounts[member.Incarnation] == 0 })
	return deficit.HasMostStorage() || isUnchallenged && (p.Reach.StorageHostCount >= clustermap.MinReplicaCount || unreported.IntersectsEveryMajority())
}

// isPartitioned reports whether member, and not the controller, is cut off from the cluster.
func (p *planner) isPartitioned(member clustermap.IncarnationID) bool {
	return p.isOnServingSide && p.GetState(member) == StateCutOff
}

func (p *planner) isLive(member clustermap.Member) bool {
	return !p.sealed[member.Incarnation] && !p.GetState(member.Incarnation).IsFailed() && !p.isPartitioned(member.Incarnation)
}

// isPreferred reports whether member should get shards or a role.
func (p *planner) isPreferred(member clustermap.Member) bool {
	return p.isLive(member) && member.IsEligible() && p.GetState(member.Incarnation).IsReachable()
}

func (p *planner) listMembers(isSelected func(clustermap.Member) bool) (members []clustermap.IncarnationID) {
	for _, member := range p.draft.Members {
		if isSelected(member) {
			members = append(members, member.Incarnation)
		}
	}
	return members
}

// planIsolation marks the members that most gateways cannot reach, or that neither a gateway nor the controller reaches.
func (p *planner) planIsolation() {
	gateways := p.Gateways
	if gateways.GatewayCount == 0 {
		return
	}
	// What holds for every owner, as while the gateways open their first connections, is no reason to move shards.
	shardCounts, sharedCount := p.draft.CountShards(), 0
	if len(shardCounts) > 1 {
		sharedCount = gateways.GatewayCount
		for owner := range shardCounts {
			sharedCount = min(sharedCount, gateways.UnreachableCounts[owner])
		}
	}
	for _, member := range p.draft.Members {
		reports := quorum.Tally{Count: gateways.UnreachableCounts[member.Incarnation], Total: gateways.GatewayCount}
		if !member.Isolated && !p.isPartitioned(member.Incarnation) {
			reports.Count = max(0, reports.Count-sharedCount)
		}
		// Only a gateway with calls to the member reports it, so one report suffices if the controller has no route either.
		// With a relay, the two may just share a host with one cut link, and a takeover would cost more than the relay does.
		if isIsolated := reports.IsMajority() || reports.Count > 0 && p.GetState(member.Incarnation) > StateRelayed; isIsolated && !member.Isolated {
			p.addTransition(Transition{Kind: Isolate, Member: member.Incarnation})
		} else if !isIsolated && member.Isolated {
			p.addTransition(Transition{Kind: Reconnect, Member: member.Incarnation})
		}
	}
}

// findReasonToSeal returns "" unless the state of member suffices for a seal.
func (s *Snapshot) findReasonToSeal(current *clustermap.Map, member clustermap.IncarnationID) string {
	switch state := s.GetState(member); {
	case state == StateExited:
		return "its process has exited"
	case state == StateExpired:
		return "its lease has expired"
	case state == StateStopped && s.canSealEarly(current):
		return "its log has stopped, and several servers find it silent"
	case state == StateStalling && s.canSealEarly(current):
		return "it pauses repeatedly, and hardly runs in between"
	}
	return ""
}

func (p *planner) planSeals() {
	// Failed probes are evidence against a member only if most others answer.
	answers := quorum.CountVotes(p.listMembers(p.isLive), func(member clustermap.IncarnationID) bool { return p.GetState(member) == StateResponsive })
	trustsProbes := answers.IntersectsEveryMajority() && slices.ContainsFunc(p.draft.Members, p.isPreferred)
	for _, member := range p.draft.Members {
		state := p.GetState(member.Incarnation)
		reason := p.findReasonToSeal(&p.draft.Map, member.Incarnation)
		if reason == "" && (trustsProbes && !state.IsReachable() || p.isPartitioned(member.Incarnation)) && p.mustReleaseShards(member) {
			reason = "it must release shards, and is unreachable"
		}
		// A release takes about 20 round trips, during many of which requests wait. One that is merely large delays no probe (bug 1371).
		row := p.Rows[member.Incarnation]
		hasStalled := row.HasClients && (state == StateLate || row.IsSuspected)
		if reason == "" && trustsProbes && member.Slow && hasStalled && p.mustReleaseShards(member) {
			reason = "it is slow, and has stalled during a release"
		}
		if state == StateSealing {
			p.sealed[member.Incarnation] = true
		} else if reason != "" && member.Incarnation != p.Self {
			p.sealed[member.Incarnation] = true
			p.addTransition(Transition{Kind: Seal, Member: member.Incarnation, Reason: reason})
		}
	}
}

func (p *planner) mustReleaseShards(member clustermap.Member) bool {
	return slices.ContainsFunc(p.draft.Shards, func(shard clustermap.Shard) bool {
		return shard.Owner == member.Incarnation && (shard.Releasing || member.Isolated)
	})
}

// findReasonToResign returns "" unless the controller should hand its role to another member. It never resigns for a partition: see reach.go.
func (p *planner) findReasonToResign() string {
	self := p.draft.FindMember(p.Self)
	hasSuccessor := func(isSuitable func(State) bool) bool {
		return len(p.sealed) == 0 && slices.ContainsFunc(p.draft.Members, func(member clustermap.Member) bool {
			return member.IsEligible() && isSuitable(p.GetState(member.Incarnation))
		})
	}
	switch {
	case (!self.CanOwnShards() || self.Slow && !p.hasOtherRecentlySlowMember(self)) && hasSuccessor(State.HasAnswered):
		// A member that was never probed may be dead. Then this process would be elected again, and never seal it.
		return "it is draining, isolated or slow, and another member can lead"
	case self.Draining && !hasSuccessor(State.IsReachable) && hasSuccessor(func(state State) bool { return state == StateRelayed }):
		// A controller requests releases only for members that it reaches directly, so the one behind the cut link must lead.
		return "it is draining, and only a relay reaches the members that can take its shards"
	}
	return ""
}

// hasOtherRecentlySlowMember reports whether another member was slow shortly before the slow controller self, or since.
// The controller's own work may then be what makes a member late, and a handover would not help.
// If another zone can lead, the members of its own do not count, since that zone's links may be the cause (bug 1371).
// If most of those are slow, no member counts (bug 1763).
func (p *planner) hasOtherRecentlySlowMember(self *clustermap.Member) bool {
	hasOtherZone := slices.ContainsFunc(p.draft.Members, func(other clustermap.Member) bool { return other.Zone != self.Zone && other.IsEligible() })
	zonePeers := p.listMembers(func(other clustermap.Member) bool {
		return other.Zone == self.Zone && other.Incarnation != self.Incarnation
	})
	slowPeers := quorum.CountVotes(zonePeers, func(peer clustermap.IncarnationID) bool { return p.draft.FindMember(peer).Slow })
	if hasOtherZone && slowPeers.IsMajority() {
		return false
	}
	return slices.ContainsFunc(p.draft.Members, func(other clustermap.Member) bool {
		isIgnored := other.Incarnation == self.Incarnation || hasOtherZone && other.Zone == self.Zone
		return !isIgnored && other.SlowCount > 0 && (other.Slow || other.SlowChangedAt.Add(recentSlownessPeriod) > self.SlowChangedAt)
	})
}
