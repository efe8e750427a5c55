package liveness

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// MaxCandidateRank limits the delay of a campaign in a large cluster.
const MaxCandidateRank = 4

// getSuccessionOrder returns the comparison of candidates. It prefers, in this order, a member that is
// eligible, is not the planner, is on another host than the controller, is dedicated, and is in another zone.
func getSuccessionOrder(current *clustermap.Map) func(left, right clustermap.Member) int {
	controller := current.FindMember(current.Controller)
	getPenalty := func(member clustermap.Member) (penalty int) {
		for _, isPenalized := range [...]bool{
			!member.IsEligible(), member.Incarnation == current.Planner, controller != nil && member.Host == controller.Host,
			!member.Dedicated, controller != nil && member.Zone == controller.Zone,
		} {
			if penalty *= 2; isPenalized {
				penalty++
			}
		}
		return penalty
	}
	return func(left, right clustermap.Member) int {
		return cmp.Or(cmp.Compare(getPenalty(left), getPenalty(right)), cmp.Compare(left.Name, right.Name))
	}
}

// RankCandidate returns the position of the server named name in the order of succession, and at most MaxCandidateRank.
func RankCandidate(current *clustermap.Map, name string) int {
	self := current.FindMemberByName(name)
	if self == nil {
		return MaxCandidateRank
	}
	rank, compare := 0, getSuccessionOrder(current)
	for _, member := range current.Members {
		if member.Incarnation != current.Controller && compare(member, *self) < 0 {
			rank++
		}
	}
	return min(rank, MaxCandidateRank)
}

// listSuccessors returns the members other than the controller, in the order of succession.
func listSuccessors(current *clustermap.Map) []clustermap.Member {
	others := slices.DeleteFunc(slices.Clone(current.Members), func(member clustermap.Member) bool { return member.Incarnation == current.Controller })
	slices.SortStableFunc(others, getSuccessionOrder(current))
	return others
}

// FindReasonToCampaign returns why the process at node should replace the controller of current, or "".
func FindReasonToCampaign(current *clustermap.Map, snapshot *Snapshot, node clustermap.Node) string {
	controller := current.FindMember(current.Controller)
	if controller == nil || controller.Incarnation == snapshot.Self || controller.Node == node {
		return "no controller is running"
	}
	if reason := snapshot.findReasonToSeal(current, controller.Incarnation); reason != "" {
		return reason
	}
	if snapshot.canChallenge(current) {
		return "it reaches more of the cluster than the controller"
	}
	return ""
}

// canChallenge reports whether this process would be a better controller than that of current. One that no gateway reaches
// would serve nobody. One that is not eligible would hand the role back, if it had a route to the controller.
func (s *Snapshot) canChallenge(current *clustermap.Map) bool {
	self, deficit := current.FindMember(s.Self), s.Reach.PossibleDeficit
	if !s.Reach.IsMeasured || !deficit.HasGateway() || deficit >= current.ControllerDeficit {
		return false
	}
	return self == nil || self.IsEligible() || s.GetState(current.Controller) == StateCutOff
}
