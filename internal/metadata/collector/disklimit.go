package collector

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// This file keeps caches from filling the disks. See journal/full-cache-disks.md.

// diskLimit is the size of one cache that the disks allow. Its zero value allows any.
type diskLimit struct {
	// limitBytes was derived from applied.
	applied    *diskSurplus
	limitBytes int64
	// evictions starts at the last sample before the counts of applied.
	evictions []evictionSample
	// isLogged is set once the limit has bound, until the disks allow the whole size.
	isLogged bool
}

type evictionSample struct {
	takenAt      clustermap.ClusterTime
	evictedBytes int64
}

// getLimit returns the size to which the cache is evicted.
func (l *diskLimit) getLimit(limits *clustermap.BucketLimits) int64 {
	if l.applied == nil {
		return limits.CacheBytes
	}
	return min(limits.CacheBytes, l.limitBytes)
}

// applySurplus takes the cache's size, and that of all copies of all caches. Each cache may use a whole surplus, and takes its share of a deficit.
// The limit moves only if it is outside the range that the two sizes of surplus give.
func (l *diskLimit) applySurplus(surplus *diskSurplus, now clustermap.ClusterTime, bucket *clustermap.Bucket, cachedBytes, allCopiesBytes int64) {
	// The first eviction waits until the counts have shown which volumes the cache shares.
	if surplus == nil || l.applied == nil && surplus.mapVersion < bucket.Retention.GroupsChangedAt {
		return
	}
	evictedBytes := bucket.Retention.EvictedBytes
	if len(l.evictions) == 0 || l.evictions[len(l.evictions)-1].evictedBytes != evictedBytes {
		l.evictions = append(l.evictions, evictionSample{now, evictedBytes})
	}
	if surplus == l.applied {
		return
	}
	for len(l.evictions) > 1 && l.evictions[1].takenAt < surplus.countedAt {
		l.evictions = slices.Delete(l.evictions, 0, 1)
	}
	computeLimit := func(surplusBytes int64) int64 {
		// A drain starts only once all of it fits, so an eviction that cannot achieve that would be useless.
		if surplus.drainBytes <= surplus.expectedBytes+allCopiesBytes {
			surplusBytes -= surplus.drainBytes
		}
		changeBytes := surplusBytes / int64(bucket.Limits.GetCopyCount())
		if surplusBytes < 0 {
			changeBytes = int64(float64(surplusBytes) * float64(cachedBytes) / float64(max(allCopiesBytes, 1)))
		}
		return max(1, cachedBytes+evictedBytes-l.evictions[0].evictedBytes+changeBytes)
	}
	l.applied, l.limitBytes = surplus, min(max(l.getLimit(&bucket.Limits), computeLimit(surplus.certainBytes)), computeLimit(surplus.expectedBytes))
}

// listCacheClasses reports for each class whether caches, and only they, write to it.
func listCacheClasses(current *clustermap.Map) (isCacheClass [clustermap.ClassCount]bool) {
	var isShared [clustermap.ClassCount]bool
	for index := range current.Buckets {
		bucket := &current.Buckets[index]
		for _, group := range bucket.Retention.Groups {
			if class := group.Class.WithCopyCount(bucket.Limits.GetCopyCount()); group.IsActive() {
				isShared[class] = isShared[class] || bucket.Limits.CacheBytes == 0
				isCacheClass[class] = !isShared[class] && group.Class.GetLifetimeClass() >= clustermap.ClassExpiring
			}
		}
	}
	return isCacheClass
}
