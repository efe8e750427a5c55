package flow

import "time"

const (
	// spareWindow is the window of an idle Gate. It is also the queue that each sender adds at a saturated
	// destination, so the windows of competing senders converge to equal sizes, as in FAST TCP.
	spareWindow = 16
	minWindow   = 2
	// shrinkGain is the part of its excess that a window loses in one round trip.
	shrinkGain = 0.5
	// baseLifetime is the time constant with which a base latency decays while the destination is saturated.
	baseLifetime = 8 * TargetLatency
	// Work during which the cost in flight has grown by overtakingFactor may have queued behind later work, since a
	// request makes several round trips. It raises the base latency to at most maxOvertakenBase. See journal/overload-onset.md.
	overtakingFactor = 1.5
	maxOvertakenBase = TargetLatency * 5 / 4
)

// window estimates the cost in flight at which work queues for TargetLatency, on top of a base latency that no smaller window removes.
type window struct {
	size float64
	// latency is the mean of the latest round trip, and baseLatency its part that is no queueing. Both are in nanoseconds.
	latency, baseLatency float64
	// referenceSize is the size at which latency last met the target.
	referenceSize float64
}

// load is the cost that was in flight when a permit was granted, by itself and as a fraction of window.referenceSize.
type load struct {
	cost, fraction float64
	// precedesSamples is set in the gate's first round trip, which is the only evidence of the base latency.
	precedesSamples bool
	// isOvertaken is set at the permit's release.
	isOvertaken bool
}

func (w *window) measureLoad(inFlightCost int) load {
	return load{cost: float64(inFlightCost), fraction: float64(inFlightCost) / w.referenceSize, precedesSamples: w.latency == 0}
}

// recordFinalCost takes the cost that is in flight when the permit is released.
func (l *load) recordFinalCost(inFlightCost int) {
	l.isOvertaken = !l.precedesSamples && float64(inFlightCost) > overtakingFactor*l.cost
}

// addSample records that cost, which started beside others, completed after latency, and elapsed after the previous sample.
// queueTime is the part of latency that is known to be queueing, or 0.
func (w *window) addSample(cost float64, others load, latency, queueTime, elapsed time.Duration) {
	const targetDelay = float64(TargetLatency)
	w.latency += (float64(latency) - w.latency) * cost / (others.cost + cost)
	switch {
	// The gate is mostly unused, or its window has halved. Its own queue then explains only that fraction of the target.
	case others.fraction < 0.5:
		estimate := w.latency - others.fraction*targetDelay
		if others.isOvertaken {
			estimate = min(estimate, float64(maxOvertakenBase))
		}
		w.baseLatency = max(w.baseLatency, estimate)
	// A base that includes other senders' queues must not last, or the senders would outbid each other.
	case w.latency > w.baseLatency+targetDelay/2:
		w.baseLatency -= w.baseLatency * float64(elapsed) / float64(baseLifetime)
	}
	if w.baseLatency = min(w.baseLatency, w.latency); queueTime > 0 {
		w.baseLatency = min(w.baseLatency, float64(latency-queueTime))
	}
	target, addedQueue := w.baseLatency+targetDelay, float64(spareWindow)
	if w.latency <= target {
		w.referenceSize = w.size
	} else { // The added queue falls to nothing at three times the target delay, so that hundreds of senders do not add seconds.
		addedQueue *= max(0, 1-(w.latency-target)/(2*targetDelay))
	}
	// By Little's law, this is the rate times the target. A larger window would let a sudden overload queue for longer.
	equilibrium := (others.cost+cost-1)*target/float64(max(time.Duration(w.latency), latency, 1)) + addedQueue
	step := equilibrium/w.size - 1
	w.size = max(minWindow, w.size+cost*min(1, max(step, shrinkGain*step)))
}

// reset lowers the size at once to the part of othersCost that would complete within TargetLatency, since work beside it took latency.
// A window grows to many times the cost in flight while latency is low, and samples alone would need minutes to undo that once the bandwidth drops.
func (w *window) reset(othersCost float64, latency time.Duration) {
	w.size = min(w.size, othersCost*float64(TargetLatency)/float64(latency)+spareWindow)
	w.referenceSize = min(w.referenceSize, w.size)
}

// shrink records that the destination refused cost. A whole window of refusals halves it.
func (w *window) shrink(cost float64) { w.size = max(minWindow, w.size-shrinkGain*cost) }
