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
	// completedCost counts since periodStart. rate is that of the period before, in cost per second.
	completedCost int
	rate          float64
	// emptyAt is when no request last waited.
	emptyAt time.Duration
}

func (t *trend) addSample(now time.Duration, completedCost, waitingCost, inFlightCost int, windowSize float64) {
	if t.completedCost += completedCost; waitingCost == 0 {
		t.emptyAt = now
	}
	if t.peakCost = max(t.peakCost, waitingCost+inFlightCost); now-t.periodStart >= TargetLatency {
		t.isGrowing = float64(t.peakCost-t.previousPeakCost) > minGrowth*windowSize
		t.rate, t.completedCost = float64(t.completedCost)/(now-t.periodStart).Seconds(), 0
		t.periodStart, t.previousPeakCost, t.peakCost = now, t.peakCost, 0
	}
}

// shouldRefuse decides a request that has waited since arrivedAt. Every burst grows at first, so growth means
// an overload only if the backlog has lasted for maxBurstWait, or if its waitingCost would take longer than that.
func (t *trend) shouldRefuse(now, arrivedAt time.Duration, waitingCost int) bool {
	limit := maxBurstWait
	exceedsBurst := now-t.emptyAt >= maxBurstWait || float64(waitingCost) > t.rate*maxBurstWait.Seconds()
	if t.isGrowing && exceedsBurst || now < t.overloadedUntil {
		limit = MaxWait
	}
	if now-arrivedAt < limit {
		return false
	}
	t.overloadedUntil = now + overloadMemory
	return true
}
