package controller

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

// A member becomes slow and recovers at different thresholds, so one that is near either does not flap.
// journal/slow-owners.md has the measurements behind them.
const (
	// A member is slow if, in each of slowSecondCount seconds of the window, its ratio of late
	// pings is at least what its load explains, plus slowPeerFactor times the members' median, plus slowMinLateRatio.
	slowSecondCount  = 5
	slowPeerFactor   = 4
	slowMinLateRatio = 0.015
	// The load of a member with less than typicalRateFactor times the median request rate explains a ratio of at most maxTypicalLateRatio.
	typicalRateFactor   = 1.25
	maxTypicalLateRatio = 0.1
	// A member has recovered if it has late pings in at most recoveredSecondCount
	// seconds of the window, or their ratio at its median gateway is at most recoveredPeerFactor times the median.
	recoveredSecondCount = 1
	recoveredPeerFactor  = 2

	// A member stays slow for at least firstSlowPeriod, which is below the window, so that its pings alone decide. If the same
	// incarnation is slow again, the period is baseSlowPeriod, doubled for each relapse up to maxSlowPeriodDoublings times.
	// Each relapseExpiry for which it has not been slow cancels one relapse.
	firstSlowPeriod        = 6 * time.Second
	baseSlowPeriod         = 10 * time.Second
	maxSlowPeriodDoublings = 6
	relapseExpiry          = time.Minute

	// A member is emptied only if the mean utilization of the others would stay below
	// maxReceiverUtilization. It gets its shards back, slow or not, once that reaches saturatedUtilization.
	maxReceiverUtilization = 0.85
	saturatedUtilization   = 0.95
)

// slowMemberPolicy decides from one summary of the pings which members are slow.
type slowMemberPolicy struct {
	// candidates lists the reachable members that can own shards.
	candidates []clustermap.IncarnationID
	summaries  map[clustermap.IncarnationID]latencySummary
	// getUtilization returns the share of the window for which a member was busy.
	getUtilization func(clustermap.IncarnationID) float64
	// requestRates is that of loadSummary, or nil.
	requestRates      map[clustermap.IncarnationID]float64
	medianRequestRate float64
	// hasFullWindow is false early in a term, when the absence of late pings is no evidence of recovery.
	hasFullWindow bool
	logger        *slog.Logger
}

// updateMembers sets and clears Member.Slow.
func (p slowMemberPolicy) updateMembers(draft *clustermap.Draft) {
	// The latest member comes first, since the others may have room for only one.
	candidates := slices.SortedStableFunc(slices.Values(p.candidates), func(left, right clustermap.IncarnationID) int {
		return cmp.Compare(p.summaries[right].total.getLateRatio(), p.summaries[left].total.getLateRatio())
	})
	p.medianRequestRate = getLowerMedian(slices.Collect(maps.Values(p.requestRates)))
	medianRatio, ownerCount, totalUtilization := getMedianLateRatio(candidates, p.summaries), 0, 0.0
	for _, incarnation := range candidates {
		// A member that was just emptied still has most of its load in the window, and the receivers do not yet.
		ownerCount, totalUtilization = ownerCount+countIf(!draft.FindMember(incarnation).Slow), totalUtilization+p.getUtilization(incarnation)
	}
	// With no receiver, this is false for every limit.
	hasRoom := func(receiverCount int, limit float64) bool { return totalUtilization < limit*float64(receiverCount) }
	for _, incarnation := range slices.Backward(candidates) {
		member := *draft.FindMember(incarnation)
		if member.Slow && (!hasRoom(ownerCount, saturatedUtilization) || p.hasRecovered(draft.ClusterTime, member, medianRatio)) {
			ownerCount++
			draft.SetSlow(incarnation, false, member.SlowCount)
			p.logger.Info("a slow metadata server gets shards again", "name", member.Name, "late_ping_ratio", p.summaries[incarnation].total.getLateRatio())
		}
	}
	for _, incarnation := range candidates {
		if member := *draft.FindMember(incarnation); !member.Slow && p.isSlow(incarnation, medianRatio) && hasRoom(ownerCount-1, maxReceiverUtilization) {
			ownerCount--
			draft.SetSlow(incarnation, true, countRelapses(draft.ClusterTime, member)+1)
			p.logger.Warn("moving the shards off a slow metadata server", "name", member.Name, "late_ping_ratio", p.summaries[incarnation].total.getLateRatio(),
				"median_late_ping_ratio", medianRatio, "utilization", p.getUtilization(incarnation))
		}
	}
}

// countRelapses returns the part of SlowCount that still counts against member, which is not slow.
func countRelapses(now clustermap.ClusterTime, member clustermap.Member) uint8 {
	expiredCount := time.Duration(now-member.SlowChangedAt) * time.Millisecond / relapseExpiry
	return uint8(min(max(0, int64(member.SlowCount)-int64(expiredCount)), maxSlowPeriodDoublings))
}

// getExplainedLateRatio returns the ratio of late pings that would move to the receivers with the load of member.
// A ping finds it busy with a probability that equals its utilization. But a host that withholds CPU time raises that too,
// so the bound does not apply to a member whose peers serve as many requests: their pings show what that load causes.
func (p slowMemberPolicy) getExplainedLateRatio(member clustermap.IncarnationID) float64 {
	utilization := p.getUtilization(member)
	if rate, isKnown := p.requestRates[member]; isKnown && rate < typicalRateFactor*p.medianRequestRate {
		return min(utilization, maxTypicalLateRatio)
	}
	return utilization
}

// isSlow reports whether member has more late pings than its own load explains.
func (p slowMemberPolicy) isSlow(member clustermap.IncarnationID, medianRatio float64) bool {
	summary, minRatio := p.summaries[member], p.getExplainedLateRatio(member)+getTimelyLimit(medianRatio)
	return summary.countSeconds(minRatio) >= slowSecondCount && summary.isLateForMajority(minRatio)
}

func getTimelyLimit(medianRatio float64) float64 {
	return slowPeerFactor*medianRatio + slowMinLateRatio
}

func (p slowMemberPolicy) hasRecovered(now clustermap.ClusterTime, member clustermap.Member, medianRatio float64) bool {
	period := firstSlowPeriod
	if member.SlowCount > 1 {
		period = baseSlowPeriod << (member.SlowCount - 1)
	}
	if !p.hasFullWindow || now < member.SlowChangedAt.Add(period) {
		return false
	}
	summary := p.summaries[member.Incarnation]
	return summary.countLateSeconds() <= recoveredSecondCount || summary.getTypicalLateRatio() <= recoveredPeerFactor*medianRatio ||
		summary.isLateForOneLink()
}

// utilizationMeter averages a process's busy time over the last latencyWindowSeconds. It is not safe for concurrent use.
type utilizationMeter struct {
	samples []busyTimeSample
}

type busyTimeSample struct{ takenAt, busyTime time.Duration }

// recordSample takes the total time for which the process has been busy, and returns its utilization.
func (m *utilizationMeter) recordSample(now, busyTime time.Duration) float64 {
	m.samples = append(m.samples, busyTimeSample{now, busyTime})
	for len(m.samples) > 2 && now-m.samples[1].takenAt >= latencyWindowSeconds*time.Second {
		m.samples = m.samples[1:]
	}
	return float64(busyTime-m.samples[0].busyTime) / float64(max(now-m.samples[0].takenAt, 1))
}
