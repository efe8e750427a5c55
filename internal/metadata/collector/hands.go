package collector

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// maxHandLagSlots is the number of slots by which a server's hand may follow Retention.RefreshBefore. The planner's lead is at least as large.
const maxHandLagSlots = 2

// refreshHands holds, for each cache, the write time below which this server refreshes the marked objects.
//
// Retention.RefreshBefore advances by whole slots, each up to a 64th of the cache's age: 22 minutes of writes if that is a day. Their
// refreshes would all be due at once, and delay the clients until the last had ended. So a hand crosses a slot in refreshSpreadPercent of its width.
// See journal/refresh-bursts.md.
type refreshHands struct {
	times     cacheTimes
	steppedAt time.Duration
}

// advanceHands moves each hand one step in each interval. It does not delay the slot that eviction takes next.
func (h *refreshHands) advanceHands(current *clustermap.Map, now, interval time.Duration) {
	var step time.Duration
	if now-h.steppedAt >= interval {
		step, h.steppedAt = interval*100/refreshSpreadPercent, now
	}
	next := cacheTimes{}
	for _, cache := range listCaches(current) {
		target := cache.Retention.RefreshBefore
		next[cache.ID] = target
		first, last := usage.GetSlotBounds(target-1, current.ClusterTime)
		if width := last + 1 - first; width > clustermap.ClusterTime(interval.Milliseconds()) {
			cutoff, _ := clustermap.GetCutoff(current, cache.ID, "")
			_, lastEvicted := usage.GetSlotBounds(cutoff, current.ClusterTime)
			next[cache.ID] = min(target, max(h.times[cache.ID].Add(step), target-maxHandLagSlots*width, lastEvicted+1))
		}
	}
	h.times = next
}

// areReachedBy reports whether no time is below its cache's hand.
func (h *refreshHands) areReachedBy(times cacheTimes) bool {
	for id, hand := range h.times {
		if times[id] < hand {
			return false
		}
	}
	return true
}
