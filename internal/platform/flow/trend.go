package flow

import "time"

const (
	// maxBurstWait replaces MaxWait while a backlog does not grow. With TargetLatency it stays below two seconds.
	maxBurstWait = 1500 * time.Millisecond
	// overloadMemory is how long after a refusal a backlog is taken for the same overload.
	overloadMemory = 10 * time.Second
	// minGrowth is the part of a window by which a growing backlog rises in one TargetLatency.
	minGrowth = 0.125
)

// trend tells an overload, whose backlog keeps growing, from a burst or a stall, whose backlog will clear without
// a refusal. Its times are those of Gate.progressTime.
type trend struct {
	// peakCost is the highest cost that was waiting or in flight since periodStart, and previousPeakCost that of the period before.
	peakCost, previousPeakCost int
	periodStart                time.Duration
	isGrowing                  bool
	overloadedUntil            time.Duration
}

func (t *trend) addSample(now time.Duration, outstandingCost int, windowSize float64) {
	if t.peakCost = max(t.peakCost, outstandingCost); now-t.periodStart >= TargetLatency {
		t.isGrowing = float64(t.peakCost-t.previousPeakCost) > minGrowth*windowSize
		t.periodStart, t.previousPeakCost, t.peakCost = now, t.peakCost, 0
	}
}

// shouldRefuse decides a request that has waited since arrivedAt.
func (t *trend) shouldRefuse(now, arrivedAt time.Duration) bool {
	limit := maxBurstWait
	if t.isGrowing || now < t.overloadedUntil {
		limit = MaxWait
	}
	if now-arrivedAt < limit {
		return false
	}
	t.overloadedUntil = now + overloadMemory
	return true
}
