package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// Each constant that ends in Divisor is the ratio of a cache's size to an amount of its bytes.
const (
	// One round evicts at most about 1/evictionStepDivisor of a cache, since a cutoff is never lowered.
	evictionStepDivisor = 4
	// A hit on an object in the newest 1/unmarkedDivisor of a cache leaves no mark. A build often reads what it has just
	// written, which says little about later use. The boundary moves in steps of 1/markStepDivisor, since each is a new map.
	unmarkedDivisor = 8
	markStepDivisor = 64
	// The refreshes stay ahead of eviction by two rounds of growth, within these bounds.
	minLeadDivisor = 32
	maxLeadDivisor = 16
	// Eviction waits for late refreshes while the cache exceeds its size by less than 1/overshootDivisor.
	// A saturated cache waits only enough to notice when it no longer is.
	overshootDivisor          = 10
	saturatedOvershootDivisor = 20
	// refreshCreditFactor limits the bytes that become due for a refresh, for each byte by which a cache
	// grows. Otherwise reads alone would make a full cache copy its contents for ever.
	refreshCreditFactor = 10
	// A planner starts with a credit of 1/initialCreditDivisor, and one round spends at most 1/maxAdvanceDivisor.
	// The credit may cover all contents of a cache that exceeds its size, and a round a half of the excess.
	initialCreditDivisor = 4
	maxAdvanceDivisor    = 2
	// maxEvictionDelay is how long eviction waits for late refreshes at any size. It outlasts a takeover (P5) and the refreshes that follow.
	maxEvictionDelay = 15 * time.Second
)

// eviction is one round's plan for one cache.
type eviction struct {
	// limits are those that the plan was made for.
	limits                            clustermap.BucketLimits
	cutoff, refreshBefore, markBefore clustermap.ClusterTime
	evictableBefore                   clustermap.ClusterTime
	// slots are the counts of objects that the plan was made from.
	slots usage.Histogram
}

// raiseCutoff raises the cutoff of retention's first group, which is the whole cache, and counts the objects that this evicts.
func (e *eviction) raiseCutoff(retention *clustermap.Retention, cutoff clustermap.ClusterTime) {
	group := &retention.Groups[0]
	for _, slot := range e.slots {
		if slot.Last >= group.Cutoff && slot.Last < cutoff {
			retention.EvictedCount, retention.EvictedBytes = retention.EvictedCount+max(slot.ObjectCount, 0), retention.EvictedBytes+max(slot.ByteCount, 0)
		}
	}
	group.Cutoff, retention.AbortBefore = max(group.Cutoff, cutoff), max(retention.AbortBefore, cutoff)
}

// cacheUsage is the sum of the owners' reports of one cache.
type cacheUsage struct {
	slots usage.Histogram
	// uploadSlots has the unfinished uploads, which planEviction adds to slots.
	uploadSlots usage.Histogram
	// undatedBytes is what both lack, since a shard has yet to recount the cache or to scan its uploads.
	undatedBytes int64
	// refreshedBefore is the write time below which eviction loses no marked object.
	refreshedBefore clustermap.ClusterTime
	// isComplete is set if every shard is counted. Otherwise refreshedBefore is 0, and only the cutoff may move, unless isCovered is set.
	isComplete bool
	// isCovered is set if every shard is in a recent report, although slots may lack those that are moving.
	// refreshProgress is then the lowest of those reports. It equals refreshedBefore if isComplete is set, and otherwise steers only the refreshes.
	isCovered       bool
	refreshProgress clustermap.ClusterTime
	// isSpaceShort is set if the disks have no space for eviction to wait in.
	isSpaceShort bool
}

// cacheHistory is what the planner remembers of one cache. Losing it costs at most one extra refresh of a quarter of the cache.
type cacheHistory struct {
	isStarted                  bool
	retainedBytes, creditBytes int64
	// limitBytes is the cache's size in the previous round.
	limitBytes int64
	// growthBytes is the growth in one round. It rises at once, and falls slowly, since reports arrive unevenly.
	growthBytes int64
	// The latest advance of Retention.RefreshBefore began at advancedFrom, and passed advancedBytes.
	advancedFrom  clustermap.ClusterTime
	advancedBytes int64
	// While isWaiting is set, unfinished refreshes have kept the cache above its size since waitingSince.
	isWaiting    bool
	waitingSince clustermap.ClusterTime
	// awaitedBefore ends the wait once the refreshes reach it. It is the highest cutoff at waitingSince, if the minimum age limited that.
	awaitedBefore clustermap.ClusterTime
	// isSaturated is set while so many objects are read that their refreshes make no room.
	isSaturated bool
	disk        diskLimit
}

// limitEviction returns the start of the slot that cutoff falls in, or less if that would evict an object below the minimum age.
func (o *Options) limitEviction(cutoff clustermap.ClusterTime, current *clustermap.Map, limits *clustermap.BucketLimits) clustermap.ClusterTime {
	first, _ := usage.GetSlotBounds(cutoff, current.ClusterTime)
	return min(first, o.getHighestCutoff(current, clustermap.ClusterTime(limits.GetCacheMinAge().Milliseconds())))
}

// planEviction chooses the cutoff that brings bucket to its size, and the boundaries that precede it.
func (o *Options) planEviction(current *clustermap.Map, bucket *clustermap.Bucket, counted cacheUsage, history *cacheHistory) eviction {
	cutoff, _ := clustermap.GetCutoff(current, bucket.ID, "")
	counted.slots.Prune(cutoff, current.ClusterTime)
	planned := eviction{limits: bucket.Limits, refreshBefore: bucket.Retention.RefreshBefore, markBefore: bucket.Retention.MarkBefore}
	planned.slots = slices.Clone(counted.slots)
	// Expiry also raises cutoff, and removes no upload.
	counted.uploadSlots.Prune(bucket.Retention.AbortBefore, current.ClusterTime)
	counted.slots.AddHistogram(counted.uploadSlots)
	slots, limitBytes := counted.slots, history.disk.getLimit(&bucket.Limits)
	totalBytes := slots.GetBytesSince(0)
	required := slots.FindCutoff(max(limitBytes, totalBytes-totalBytes/evictionStepDivisor))
	if planned.evictableBefore = slots.FindCutoff(limitBytes - limitBytes/evictionStepDivisor); !counted.isComplete {
		planned.evictableBefore = max(planned.evictableBefore, bucket.Retention.EvictableBefore)
	}
	// Without growth or credit, no further refresh would start.
	isIdle := counted.isComplete && history.recordSize(totalBytes, limitBytes) == 0 && history.creditBytes <= 0 && counted.refreshedBefore >= planned.refreshBefore
	// The objects that are below the minimum age cannot be evicted, so they need no refresh.
	highest := o.limitEviction(current.ClusterTime, current, &bucket.Limits)
	isOverdue := history.recordWait(counted, required, highest, planned.refreshBefore, current.ClusterTime)
	switch {
	case isIdle || counted.isSpaceShort:
	case history.isSaturated:
		required = min(required, max(counted.refreshedBefore, slots.FindCutoff(limitBytes+limitBytes/saturatedOvershootDivisor)))
	case isOverdue:
		required = min(required, max(counted.refreshedBefore, slots.FindCutoff(limitBytes+limitBytes/overshootDivisor)))
	default:
		required = min(required, counted.refreshedBefore)
	}
	planned.cutoff = o.limitEviction(required, current, &bucket.Limits)
	if !counted.isComplete {
		if !counted.isCovered {
			return planned
		}
		history.recordSize(totalBytes, limitBytes)
		counted.refreshedBefore = counted.refreshProgress
	}
	planned.refreshBefore = history.advanceRefreshes(counted, limitBytes, planned.refreshBefore, planned.cutoff, highest)
	history.retainedBytes = slots.GetBytesSince(planned.cutoff)
	if slots.GetBytesSince(planned.markBefore) > limitBytes/unmarkedDivisor+limitBytes/markStepDivisor {
		planned.markBefore = slots.FindCutoff(limitBytes / unmarkedDivisor)
	}
	planned.markBefore = max(planned.markBefore, planned.refreshBefore)
	return planned
}

// recordSize takes the cache's size before one round's eviction, and returns its growth.
func (h *cacheHistory) recordSize(totalBytes, limitBytes int64) (addedBytes int64) {
	if !h.isStarted { // What exceeds the size was added while there was no planner.
		h.isStarted, h.retainedBytes, h.creditBytes = true, min(totalBytes, limitBytes), limitBytes/initialCreditDivisor
	}
	if limitBytes < h.limitBytes { // What exceeds a lowered size counts as added, so that the hand can pass it.
		h.retainedBytes = min(h.retainedBytes, limitBytes)
	}
	addedBytes, h.limitBytes = max(0, totalBytes-h.retainedBytes), limitBytes
	h.growthBytes, h.creditBytes = max(addedBytes, h.growthBytes*7/8), min(h.creditBytes+refreshCreditFactor*addedBytes, max(limitBytes, totalBytes))
	return addedBytes
}

// recordWait reports whether the refreshes have kept the cutoff below required for maxEvictionDelay. The time in which the minimum age keeps it below highest does not count.
// The cache becomes saturated if every object has been refreshed in that wait, and the copies have been read again.
func (h *cacheHistory) recordWait(counted cacheUsage, required, highest, refreshBefore, now clustermap.ClusterTime) (isOverdue bool) {
	if min(required, h.awaitedBefore) <= counted.refreshedBefore || !h.isWaiting {
		if h.isWaiting, h.waitingSince, h.awaitedBefore = required > counted.refreshedBefore, now, clustermap.EndOfTime; highest < required {
			h.awaitedBefore = highest
		}
	}
	if h.advancedBytes > 0 && counted.refreshedBefore >= refreshBefore {
		h.isSaturated = h.getUnmarkedShare(counted.slots, refreshBefore) < 1.0/refreshCreditFactor && (h.isSaturated || h.advancedFrom >= h.waitingSince)
	}
	return now > h.waitingSince.Add(maxEvictionDelay)
}

// getUnmarkedShare returns the share of its bytes that the latest advance, to refreshBefore, has left behind.
func (h *cacheHistory) getUnmarkedShare(slots usage.Histogram, refreshBefore clustermap.ClusterTime) float64 {
	return float64(slots.GetBytesSince(h.advancedFrom)-slots.GetBytesSince(refreshBefore)) / float64(h.advancedBytes)
}

// advanceRefreshes returns the next Retention.RefreshBefore after previous, which is the hand of the CLOCK. The marked
// objects that it passes are copied forward. It passes so many that the others suffice for the next rounds of eviction.
func (h *cacheHistory) advanceRefreshes(counted cacheUsage, limitBytes int64, previous, cutoff, highest clustermap.ClusterTime) clustermap.ClusterTime {
	slots := counted.slots
	totalBytes, aheadBytes := slots.GetBytesSince(0), slots.GetBytesSince(previous)
	leadBytes := min(max(2*h.growthBytes, limitBytes/minLeadDivisor), limitBytes/maxLeadDivisor)
	if totalBytes < limitBytes-2*leadBytes {
		return 0
	}
	deficitBytes := aheadBytes + leadBytes - limitBytes
	if deficitBytes <= 0 || h.creditBytes <= 0 {
		return previous
	}
	if h.advancedBytes > 0 {
		deficitBytes = int64(float64(deficitBytes) / min(max(h.getUnmarkedShare(slots, previous), 1.0/refreshCreditFactor), 1))
	}
	start := max(previous, cutoff)
	startBytes := slots.GetBytesSince(start)
	next := max(previous, min(highest, slots.FindCutoff(startBytes-min(deficitBytes, h.creditBytes, max(limitBytes, totalBytes-limitBytes)/maxAdvanceDivisor))))
	passedBytes := startBytes - slots.GetBytesSince(max(next, start))
	if counted.refreshedBefore >= previous {
		h.advancedFrom, h.advancedBytes = start, 0
	}
	h.advancedBytes, h.creditBytes = h.advancedBytes+passedBytes, h.creditBytes-passedBytes
	return next
}
