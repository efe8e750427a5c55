package flow

import "time"

const (
	// spareWindow is the window of an idle Gate. It is also the queue that each sender adds at a saturated
	// destination, so the windows of competing senders converge to equal sizes, as in FAST TCP.
	spareWindow = 16
	// The added queue falls to nothing at maxLatency, so that hundreds of senders do not add seconds.
	maxLatency = 3 * TargetLatency
	minWindow  = 2
	// windowGain is the part of the distance to its equilibrium that a window moves in one round trip.
	windowGain = 0.5
	// unusedWindowLifetime is the time constant with which a window shrinks to what its traffic needs.
	unusedWindowLifetime = 4 * TargetLatency
)

// window estimates the cost in flight at which work takes TargetLatency.
type window struct {
	size float64
	// recentCost is the cost that completed in the last TargetLatency, as an exponential average. By Little's law
	// no larger window is of use, and one would let a sudden overload queue for longer than the target.
	recentCost float64
}

// addSample records that cost completed after latency, and elapsed after the previous sample.
func (w *window) addSample(cost float64, latency, elapsed time.Duration) {
	w.recentCost = w.recentCost*float64(TargetLatency)/float64(TargetLatency+elapsed) + cost
	addedQueue := spareWindow * min(1, max(0, float64(maxLatency-latency)/float64(maxLatency-TargetLatency)))
	step := min(1, windowGain*(float64(TargetLatency)/float64(max(latency, 1))-1+addedQueue/w.size))
	if unused := w.size - addedQueue - w.recentCost; unused > 0 {
		w.size -= unused * float64(elapsed) / float64(unusedWindowLifetime)
		step = min(step, 0)
	}
	w.size = max(minWindow, w.size+step*cost)
}

// shrink records that the destination refused cost. A whole window of refusals halves it.
func (w *window) shrink(cost float64) { w.size = max(minWindow, w.size-windowGain*cost) }
