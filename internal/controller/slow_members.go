package controller

import (
	"log/slog"
	"time"

	"tenure/internal/cluster/clustermap"
)

// A member becomes slow and recovers at different thresholds, so one that is near either does not flap.
// journal/slow-owners.md has the measurements behind them.
const (
	// A member is slow if it has late pings in slowSecondCount seconds of the window,
	// and their ratio is at least slowPeerFactor times the members' median plus slowMinLateRatio.
	slowSecondCount  = 5
	slowPeerFactor   = 4
	slowMinLateRatio = 0.015
	// A member has recovered if it has late pings in at most recoveredSecondCount
	// seconds of the window, or their ratio is at most recoveredPeerFactor times the median.
	recoveredSecondCount = 1
	recoveredPeerFactor  = 2

	// minSlowPeriod is the shortest time for which a member stays slow. It doubles, up to
	// maxSlowPeriodDoublings times, whenever the member is slow again within relapseWindow.
	minSlowPeriod          = 10 * time.Second
	maxSlowPeriodDoublings = 6
	relapseWindow          = 15 * time.Minute
	// membersPerSlowMember bounds the load that the other members take over. One slow member is always allowed.
	membersPerSlowMember = 3
	// Most of a busy member's late pings come from its own load, which a move only passes to the others.
	// So a lower limit applies unless at least severeLateRatio of the pings are late.
	membersPerMildlySlowMember = 16
	severeLateRatio            = 0.5
	// maxServersOfJudgedController is the count of metadata and storage servers above which the controller is never slow.
	maxServersOfJudgedController = 256
)

// slowMemberPolicy decides from one summary of the pings which members are slow.
type slowMemberPolicy struct {
	summaries map[clustermap.IncarnationID]latencySummary
	// hasFullWindow is false early in a term, when the absence of late pings is no evidence of recovery.
	hasFullWindow bool
	logger        *slog.Logger
}

// updateMembers sets and clears Member.Slow. candidates lists the reachable members that can own shards.
func (p slowMemberPolicy) updateMembers(draft *clustermap.Draft, candidates []clustermap.IncarnationID) {
	medianRatio, slowCount := getMedianLateRatio(candidates, p.summaries), 0
	for _, incarnation := range candidates {
		slowCount += countIf(draft.FindMember(incarnation).Slow)
	}
	// A slow owner is better than none, so the limit is 0 for the last candidate.
	slowLimit := min(len(candidates)-1, max(1, len(candidates)/membersPerSlowMember))
	mildlySlowLimit := min(slowLimit, max(1, len(candidates)/membersPerMildlySlowMember))
	for _, incarnation := range candidates {
		member, summary := *draft.FindMember(incarnation), p.summaries[incarnation]
		limit := mildlySlowLimit
		if summary.total.getLateRatio() >= severeLateRatio {
			limit = slowLimit
		}
		switch {
		case member.Slow && (slowCount == len(candidates) || p.hasRecovered(draft.ClusterTime, member, medianRatio)):
			slowCount--
			draft.SetSlow(incarnation, false, member.SlowCount)
			p.logger.Info("a slow metadata server gets shards again", "name", member.Name, "late_ping_ratio", summary.total.getLateRatio())
		case !member.Slow && slowCount < limit && isSlow(summary, medianRatio) && !isBusyController(draft, incarnation):
			slowCount++
			if draft.ClusterTime > member.SlowChangedAt.Add(relapseWindow) {
				member.SlowCount = 0
			}
			draft.SetSlow(incarnation, true, min(member.SlowCount, maxSlowPeriodDoublings)+1)
			p.logger.Warn("moving the shards off a slow metadata server", "name", member.Name,
				"late_ping_ratio", summary.total.getLateRatio(), "median_late_ping_ratio", medianRatio)
		}
	}
}

// isBusyController reports whether the controller's role, whose work grows with the cluster, can itself
// make the member's pings late. Any successor would then be as slow, and the role would move for ever.
func isBusyController(draft *clustermap.Draft, member clustermap.IncarnationID) bool {
	return member == draft.Controller && len(draft.Members)+len(draft.StorageServers) > maxServersOfJudgedController
}

func isSlow(summary latencySummary, medianRatio float64) bool {
	return summary.countLateSeconds() >= slowSecondCount && summary.isLateForMajority() &&
		summary.total.getLateRatio() >= slowPeerFactor*medianRatio+slowMinLateRatio
}

func (p slowMemberPolicy) hasRecovered(now clustermap.ClusterTime, member clustermap.Member, medianRatio float64) bool {
	if !p.hasFullWindow || now < member.SlowChangedAt.Add(minSlowPeriod<<(max(1, member.SlowCount)-1)) {
		return false
	}
	summary := p.summaries[member.Incarnation]
	return summary.countLateSeconds() <= recoveredSecondCount || summary.total.getLateRatio() <= recoveredPeerFactor*medianRatio ||
		summary.isLateForOneLink()
}
