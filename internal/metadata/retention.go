package metadata

import (
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// maxClockExtrapolation is the usual time between two values of the cluster time.
const maxClockExtrapolation = 2 * time.Second

// HitListener receives a hit on the version of key that was written at writtenAt. It must not block, or keep key.
// It reports whether the version may be evicted despite the hit.
type HitListener func(current *clustermap.Map, bucket *clustermap.Bucket, key string, writtenAt clustermap.ClusterTime) (isEvictable bool)

// retentionState is the part of serverState that serves expiry, eviction and quotas.
type retentionState struct {
	clock       atomic.Pointer[observedTime]
	cutoffs     atomic.Pointer[mapCutoffs]
	hitListener atomic.Pointer[HitListener]
	quotas      quotaTracker
}

// observedTime is a cluster time, and the local time at which the server first saw it.
type observedTime struct {
	clusterTime clustermap.ClusterTime
	seenAt      time.Duration
}

// mapCutoffs holds the cutoffs of one map, or nil if it has none.
type mapCutoffs struct {
	source  *clustermap.Map
	cutoffs *index.Cutoffs
}

// SetHitListener makes the server call listener for each hit in a cache, below its Retention.MarkBefore.
func (s *Server) SetHitListener(listener HitListener) { s.retention.hitListener.Store(&listener) }

func (r *retentionState) observeTime(clusterTime clustermap.ClusterTime, now time.Duration) {
	if previous := r.clock.Load(); previous == nil || previous.clusterTime < clusterTime {
		r.clock.Store(&observedTime{clusterTime, now})
	}
}

// getCutoffs returns the cutoffs of current in terms of index keys, or nil if it covers nothing.
func (r *retentionState) getCutoffs(current *clustermap.Map) *index.Cutoffs {
	if cached := r.cutoffs.Load(); cached != nil && cached.source == current {
		return cached.cutoffs
	}
	cutoffs := &index.Cutoffs{Now: current.ClusterTime, FindCutoff: func(indexKey []byte) (clustermap.ClusterTime, int) {
		return findCutoff(current, indexKey)
	}}
	for position := range current.Buckets {
		cutoffs.IsActive = cutoffs.IsActive || len(current.Buckets[position].Retention.Groups) > 0
	}
	if hasDeletedBuckets := len(current.Buckets) < int(current.NextBucketID)-1; !cutoffs.IsActive && !hasDeletedBuckets {
		cutoffs = nil
	}
	r.cutoffs.Store(&mapCutoffs{current, cutoffs})
	return cutoffs
}

// findCutoff implements index.Cutoffs.FindCutoff. No cutoff covers a part or an upload.
func findCutoff(current *clustermap.Map, indexKey []byte) (cutoff clustermap.ClusterTime, prefixLength int) {
	if !isObjectKey(indexKey) {
		return 0, 0
	}
	bucket, key := splitObjectKey(indexKey)
	cutoff, prefixLength = clustermap.GetCutoff(current, bucket, key)
	return cutoff, bucketPrefixBytes + prefixLength
}

// readWriteTime implements index.Options.ReadWriteTime. An entry that does not decode is kept for its reader to report (R2).
func readWriteTime(indexKey, value []byte) clustermap.ClusterTime {
	if isObjectKey(indexKey) {
		if writtenAt, err := usage.ReadWrittenAt(value); err == nil {
			return writtenAt
		}
	}
	return clustermap.EndOfTime
}

// isCovered reports whether current makes version absent (R20).
func isCovered(current *clustermap.Map, bucket clustermap.BucketID, key string, version *object.Object) bool {
	cutoff, _ := clustermap.GetCutoff(current, bucket, key)
	return version.WrittenAt < cutoff
}

// hideCovered returns nil for a covered version. The caller has already consulted it as an outcome (R21).
func (t *transaction) hideCovered(bucket clustermap.BucketID, key string, version *object.Object) *object.Object {
	if version != nil && isCovered(t.clusterMap, bucket, key, version) {
		return nil
	}
	return version
}

// getWriteTime returns the WrittenAt of a new version, which is at least every cutoff in the map (R20). It includes the age of that map,
// so that the version does not expire early. A cache needs a finer order of its objects than the steps of the cluster time give.
func (t *transaction) getWriteTime(bucket *clustermap.Bucket, stamp clustermap.ClusterTime) clustermap.ClusterTime {
	o := t.shard.owner
	writtenAt := max(stamp, t.clusterMap.ClusterTime, o.Watcher.EstimateClusterTime())
	if bucket.Limits.CacheBytes > 0 {
		observed := o.retention.clock.Load()
		writtenAt = max(writtenAt, observed.clusterTime.Add(min(o.Endpoint.Runtime.Now()-observed.seenAt, maxClockExtrapolation)))
	}
	return writtenAt
}

// unmarkedAgeDivisor is the ratio of a cache's minimum age to the age from which every hit in Bazel's cache is marked.
const unmarkedAgeDivisor = 4

// checkHit reports whether the encoded version of key is uncovered in current, and then sets *isEvictable (R53). The listener gets a hit that can be refreshed.
func (r *retentionState) checkHit(current *clustermap.Map, id clustermap.BucketID, key string, version []byte, isEvictable *bool) bool {
	bucket := current.FindBucket(id)
	if bucket == nil || len(bucket.Retention.Groups) == 0 {
		return true
	}
	writtenAt, err := usage.ReadWrittenAt(version)
	if err != nil {
		return true
	}
	if _, highest := clustermap.FindGroups(&bucket.Retention, key); highest != nil && writtenAt < highest.Cutoff {
		return false
	}
	if retention := &bucket.Retention; !isRefreshable(bucket, key) {
		*isEvictable = writtenAt < max(retention.EvictableBefore, retention.RefreshBefore)
	} else if listener := r.hitListener.Load(); listener != nil && needsMark(current, bucket, key, writtenAt) {
		*isEvictable = (*listener)(current, bucket, key, writtenAt)
	}
	return true
}

// needsMark exempts the newest objects of a cache. In Bazel's cache, the minimum age must also protect them for most of its length (R53).
func needsMark(current *clustermap.Map, bucket *clustermap.Bucket, key string, writtenAt clustermap.ClusterTime) bool {
	return writtenAt < bucket.Retention.MarkBefore ||
		writtenAt.Add(bucket.Limits.GetCacheMinAge()/unmarkedAgeDivisor) < current.ClusterTime && bucket.IsBazelCache(key)
}

// ReadEntry returns the current version of an object for its Refresh, or ErrEntryChanged if there is none.
func (s *Server) ReadEntry(bucket clustermap.BucketID, key string) (*metadatarpc.Entry, error) {
	entry := &metadatarpc.Entry{Bucket: bucket, Key: key}
	return entry, s.decideEntry(entry, func(t *transaction, _ []byte, current *metadatarpc.Entry) error {
		if entry.Object = current.Object; t.hideCovered(bucket, key, &current.Object) == nil {
			return ErrEntryChanged
		}
		return nil
	})
}

// isRefreshable is false for a key with a fixed lifetime, which a refresh would extend.
func isRefreshable(bucket *clustermap.Bucket, key string) bool {
	return bucket != nil && bucket.Limits.CacheBytes > 0 && !bucket.HasExpiry(key)
}

// applyLimits follows the decision of a client's write. It enforces the bucket's quota, and treats a refused create as a hit.
func (w *clientWrite) applyLimits(outcome metadatarpc.Outcome, err error) (metadatarpc.Outcome, error) {
	switch status := outcome.Status; {
	case err != nil || w.bucket == nil:
	case status == metadatarpc.StatusOK:
		var isAdmitted bool
		if isAdmitted, err = w.admitGrowth(); !isAdmitted && err == nil {
			outcome = w.recordStatus(metadatarpc.StatusQuotaExceeded)
		}
	case w.current != nil && (status == metadatarpc.StatusPreconditionFailed && w.Conditions.IfMatch == "" || status == metadatarpc.StatusCreateOnly):
		if w.Operation != metadatarpc.OperationDelete {
			w.shard.owner.retention.checkHit(w.clusterMap, w.bucket.ID, w.key, w.objectValue, new(bool))
		}
	}
	return outcome, err
}
