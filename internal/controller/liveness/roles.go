package liveness

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// Each threshold is a number of members that are not draining. Its effect ends below three
// quarters of it, so that failures and restarts change no role. journal/liveness.md has the reasons.
const (
	// separatePlannerMemberCount is the size from which the planner is another member than the controller.
	separatePlannerMemberCount = 16
	// dedicationMemberCount is the size from which the controller, its standbys and the planner own no shards.
	dedicationMemberCount = 48
)

// hasMemberCount applies threshold to the size of the cluster. isInEffect is its previous result.
func (p *planner) hasMemberCount(threshold int, isInEffect bool) bool {
	if isInEffect {
		threshold = threshold * 3 / 4
	}
	return len(p.listMembers(func(member clustermap.Member) bool { return !member.Draining })) >= threshold
}

func (p *planner) planRoles() {
	if planner := p.selectPlanner(); planner != p.draft.Planner {
		p.addTransition(Transition{Kind: SetPlanner, Member: planner})
	}
	var dedicated []clustermap.IncarnationID
	if p.hasMemberCount(dedicationMemberCount, slices.ContainsFunc(p.draft.Members, func(member clustermap.Member) bool { return member.Dedicated })) {
		dedicated = append(dedicated, p.Self, p.draft.Planner)
		for _, standby := range listSuccessors(&p.draft.Map)[:StandbyCount] {
			dedicated = append(dedicated, standby.Incarnation)
		}
	}
	for _, member := range p.draft.Members {
		if isDedicated := slices.Contains(dedicated, member.Incarnation); isDedicated && !member.Dedicated {
			p.addTransition(Transition{Kind: Dedicate, Member: member.Incarnation})
		} else if !isDedicated && member.Dedicated {
			p.addTransition(Transition{Kind: Undedicate, Member: member.Incarnation})
		}
	}
}

// selectPlanner returns the next Map.Planner. A planner keeps its role while it works, since a successor restarts its copies.
func (p *planner) selectPlanner() clustermap.IncarnationID {
	incumbent := p.draft.FindMember(p.draft.Planner)
	if !p.hasMemberCount(separatePlannerMemberCount, incumbent != nil) {
		return 0
	}
	isCutOff := p.Reach.IsMeasured && p.Rows[p.draft.Planner].Deficit > p.Reach.PossibleDeficit
	isWorking := incumbent != nil && p.isLive(*incumbent) && incumbent.CanOwnShards() && p.GetState(incumbent.Incarnation).IsReachable()
	if isWorking && !isCutOff && incumbent.Incarnation != p.Self {
		return incumbent.Incarnation
	}
	candidates := slices.DeleteFunc(listSuccessors(&p.draft.Map)[StandbyCount:], func(member clustermap.Member) bool {
		return member.Incarnation == p.draft.Planner || !p.isPreferred(member) || p.GetState(member.Incarnation) != StateResponsive
	})
	if len(candidates) == 0 {
		return 0
	}
	// Only a planner measures its reach. So after one that was cut off, the role moves on by name, and does not return to it.
	index := slices.IndexFunc(candidates, func(member clustermap.Member) bool {
		return isCutOff && incumbent != nil && member.Name > incumbent.Name
	})
	return candidates[max(0, index)].Incarnation
}
