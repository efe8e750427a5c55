package collector

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

const (
	// A hit refreshes an object in the oldest 1/refreshDivisor of a full cache.
	refreshDivisor = 4
	// One round evicts at most about 1/evictionStepDivisor of a cache, since a cutoff is never lowered.
	evictionStepDivisor = 4
	// refreshCreditFactor limits the bytes that become due for a refresh, for each byte by which a
	// cache grows. Otherwise reads alone would make a full cache copy its contents for ever.
	refreshCreditFactor = 2
)

// eviction is one round's plan for one cache.
type eviction struct {
	// limits are those that the plan was made for.
	limits                clustermap.BucketLimits
	cutoff, refreshBefore clustermap.ClusterTime
}

// cacheHistory is what the planner remembers of one cache. Losing it costs at most one extra refresh of a quarter of the cache.
type cacheHistory struct {
	retainedBytes int64
	// spentBytes is the part of the full credit, a quarter of the cache, that growth has not yet paid for.
	spentBytes int64
}

// limitEviction returns the end of the slot that cutoff falls in, or less if that would evict an object below the minimum age.
func (o *Options) limitEviction(cutoff clustermap.ClusterTime, current *clustermap.Map, limits *clustermap.BucketLimits) clustermap.ClusterTime {
	if cutoff == 0 {
		return 0
	}
	_, last := usage.GetSlotBounds(cutoff-1, current.ClusterTime)
	return min(last+1, o.getHighestCutoff(current, clustermap.ClusterTime(limits.GetCacheMinAge().Milliseconds())))
}

// planEviction chooses the cutoff that brings bucket to its size. slots may lack some shards, which
// only delays eviction. history is nil in that case, and the refresh boundary then stays.
func (o *Options) planEviction(current *clustermap.Map, bucket *clustermap.Bucket, slots usage.Histogram, history *cacheHistory) eviction {
	cutoff, _ := clustermap.GetCutoff(current, bucket.ID, "")
	slots.Prune(cutoff, current.ClusterTime)
	totalBytes, limitBytes := slots.GetBytesSince(0), bucket.Limits.CacheBytes
	planned := eviction{limits: bucket.Limits, refreshBefore: bucket.Retention.RefreshBefore}
	planned.cutoff = o.limitEviction(slots.FindCutoff(max(limitBytes, totalBytes-totalBytes/evictionStepDivisor)), current, &bucket.Limits)
	if history == nil {
		return planned
	}
	history.spentBytes = max(0, history.spentBytes-refreshCreditFactor*max(0, totalBytes-history.retainedBytes))
	history.retainedBytes = slots.GetBytesSince(planned.cutoff)
	youngBytes, creditBytes := slots.GetBytesSince(max(planned.refreshBefore, planned.cutoff)), limitBytes/refreshDivisor-history.spentBytes
	switch boundary := slots.FindCutoff(limitBytes - limitBytes/refreshDivisor); {
	case boundary <= planned.refreshBefore:
		planned.refreshBefore = boundary
	case creditBytes > 0:
		planned.refreshBefore = max(planned.refreshBefore, min(boundary, slots.FindCutoff(youngBytes-creditBytes)))
		history.spentBytes += youngBytes - slots.GetBytesSince(max(planned.refreshBefore, planned.cutoff))
	}
	return planned
}
