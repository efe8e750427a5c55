package collector

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// This file keeps caches from filling the disks. See journal/full-cache-disks.md.

// cacheSlackDivisor is the ratio of the space for clients to the part of it that caches leave free. Half of that part can become
// the headroom for condemned volumes. The rest covers the delay until eviction frees a volume, and the differences between servers.
const cacheSlackDivisor = 8

// repairSlackDivisor limits the space that caches free for the copies of unusable servers, since those may only be restarting.
const repairSlackDivisor = 12

// diskSurplus is one measurement of the space into which caches may grow.
type diskSurplus struct {
	// byteCount covers all copies. It is negative if the caches must shrink.
	byteCount int64
	// countedAt is the time of the counts, so byteCount lacks what was evicted since.
	countedAt clustermap.ClusterTime
}

// measureSurplus follows buildPlan. It reads only the usable servers, so an outage does not look like full disks. It returns nil if there are none.
func measureSurplus(tracker *volumeTracker, space storageSpace) *diskSurplus {
	if len(space.serverHosts) == 0 {
		return nil
	}
	// The map's volumes stand for the used space, since a server takes minutes to delete a large one.
	surplusBytes := space.clientBytes - space.clientBytes/cacheSlackDivisor
	// A repair takes its space within seconds, so the caches make room during the repair delay.
	surplusBytes -= min(tracker.sumRepairBytes(space), space.clientBytes/repairSlackDivisor)
	for name := range space.serverHosts {
		surplusBytes -= tracker.serverBytes[name]
	}
	for id := range tracker.watched {
		usage := tracker.activity[id].indexed
		if usage.liveBytes > 0 || usage.volume.State == clustermap.VolumeOpen {
			continue
		}
		freedBytes := usage.storedBytes * int64(len(space.listFreedHosts(usage.volume)))
		if usage.volume.State == clustermap.VolumeCondemned { // Its servers have also added it to their headroom.
			surplusBytes += 2 * freedBytes
		} else if usage.volume.StateSince <= tracker.counts.countedAt {
			surplusBytes += freedBytes
		}
	}
	return &diskSurplus{byteCount: surplusBytes, countedAt: tracker.counts.countedAt}
}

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
func (l *diskLimit) applySurplus(surplus *diskSurplus, now clustermap.ClusterTime, bucket *clustermap.Bucket, cachedBytes, allCopiesBytes int64) {
	if surplus == nil {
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
	changeBytes := surplus.byteCount / int64(bucket.Limits.GetCopyCount())
	if surplus.byteCount < 0 {
		changeBytes = int64(float64(surplus.byteCount) * float64(cachedBytes) / float64(max(allCopiesBytes, 1)))
	}
	l.applied, l.limitBytes = surplus, max(1, cachedBytes+evictedBytes-l.evictions[0].evictedBytes+changeBytes)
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
