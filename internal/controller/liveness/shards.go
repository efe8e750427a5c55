package liveness

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
)

// recentSlownessPeriod is how long after its recovery a member counts as recently slow. A host's starvation lasts about as long.
const recentSlownessPeriod = time.Minute

// listTargets returns the members over which the shards should be spread. Those on probation count only if there are no others.
func (p *planner) listTargets() []clustermap.IncarnationID {
	targets := p.listMembers(func(member clustermap.Member) bool { return p.isPreferred(member) && !member.Dedicated })
	if steady := slices.DeleteFunc(slices.Clone(targets), func(member clustermap.IncarnationID) bool { return p.Rows[member].IsOnProbation }); len(steady) > 0 {
		return steady
	}
	return targets
}

// listReceivers returns the best set of members that is not empty, for the shards that have no owner.
func (p *planner) listReceivers() []clustermap.IncarnationID {
	// A new incarnation has no failed probe yet, but may lie behind the same cut link as its predecessor.
	receivers := slices.DeleteFunc(p.listTargets(), func(member clustermap.IncarnationID) bool { return p.GetState(member) == StateUnanswered })
	for _, isAcceptable := range []func(clustermap.Member) bool{
		p.isPreferred,
		func(member clustermap.Member) bool {
			return member.CanOwnShards() && p.GetState(member.Incarnation).IsReachable()
		},
		func(member clustermap.Member) bool { return member.IsEligible() },
		func(clustermap.Member) bool { return true },
	} {
		if len(receivers) == 0 {
			receivers = p.listMembers(func(member clustermap.Member) bool { return p.isLive(member) && isAcceptable(member) })
		}
	}
	return receivers
}

// selectSuccessors returns the receivers that are neither suspected nor recently slow, if those are a majority, and otherwise all.
// Requests wait for the slowest successor, and a member that has just recovered has the fewest shards, so it would get the most.
func (p *planner) selectSuccessors(receivers []clustermap.IncarnationID) []clustermap.IncarnationID {
	timely := slices.DeleteFunc(slices.Clone(receivers), func(incarnation clustermap.IncarnationID) bool {
		member := p.draft.FindMember(incarnation)
		return p.Rows[incarnation].IsSuspected || member.SlowCount > 0 && p.draft.ClusterTime < member.SlowChangedAt.Add(recentSlownessPeriod)
	})
	if (quorum.Tally{Count: len(timely), Total: len(receivers)}).IsMajority() {
		return timely
	}
	return receivers
}

func (p *planner) planShards() {
	shardCounts := p.draft.CountShards()
	if slices.ContainsFunc(p.draft.Shards, func(shard clustermap.Shard) bool { return shard.Owner == 0 }) {
		receivers := p.listReceivers()
		if slices.ContainsFunc(p.draft.Shards, func(shard clustermap.Shard) bool {
			return shard.Owner == 0 && shard.Source.Kind == clustermap.SourceLog
		}) {
			receivers = p.selectSuccessors(receivers)
		}
		p.addTransition(Transition{Kind: AssignShards, Targets: receivers})
	}
	if len(p.sealed) > 0 {
		return
	}
	// A member that joined through a relay, from behind a cut link, would receive shards and be sealed, repeatedly.
	p.addTransition(Transition{Kind: BalanceShards, Targets: slices.DeleteFunc(p.listTargets(), func(member clustermap.IncarnationID) bool {
		return shardCounts[member] == 0 && !p.GetState(member).HasAnswered()
	})})
}

// PredictSuccessors returns the shards of suspect by the member that would receive them, which can prepare that before the seal ends.
func PredictSuccessors(current *clustermap.Map, snapshot *Snapshot, suspect clustermap.IncarnationID) map[clustermap.IncarnationID][]clustermap.ShardID {
	successors := map[clustermap.IncarnationID][]clustermap.ShardID{}
	p := &planner{Snapshot: snapshot, draft: clustermap.NewDraft(current)}
	p.draft.GrowthLimit = snapshot.GrowthLimit
	p.draft.SealMember(suspect, 0, nil)
	p.draft.AssignShards(p.selectSuccessors(p.listTargets()))
	for id, shard := range p.draft.Shards {
		if shard.Owner != 0 && current.Shards[id].Owner == suspect {
			successors[shard.Owner] = append(successors[shard.Owner], clustermap.ShardID(id))
		}
	}
	return successors
}
