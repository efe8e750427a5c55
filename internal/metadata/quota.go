package metadata

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// quotaReportDivisor is the ratio of a bucket's free quota to the growth that all owners together leave unreported.
const quotaReportDivisor = 32

// deferredReportInterval separates the reports that deferred refusals request.
const deferredReportInterval = 100 * time.Millisecond

// errBucketSizeUnknown makes the gateway resend a write. A refusal would be recorded (R15), and might be wrong.
var errBucketSizeUnknown = errors.New("the size of the bucket is not known yet")

// quotaTracker estimates the size of each bucket as the last total of all shards, plus this server's changes since.
type quotaTracker struct {
	mutex sync.Mutex
	// hasTotals is set once the controller has sent totals to this incarnation. A bucket that they lack was created later.
	hasTotals bool
	buckets   map[clustermap.BucketID]*bucketEstimate
	// changedBuckets has, for each shard, the sorted IDs of the buckets that admitGrowth has changed since the last partial read of the shard.
	changedBuckets map[clustermap.ShardID][]clustermap.BucketID
	// requestReport, if set, asks for an early report. It does not block.
	requestReport func()
	// deferralStart is the last argument of DeferQuotaRefusals, if hasDeferral is set. Like nextRequestAt, it is a value of Runtime.Now.
	deferralStart, nextRequestAt time.Duration
	hasDeferral                  bool
}

type bucketEstimate struct {
	totalBytes int64
	// addedBytes is this server's growth that totalBytes lacks, and reportedBytes its part in the report that is in flight.
	addedBytes, reportedBytes int64
	// unsentBytes is the part of addedBytes that no report has included, by shard.
	unsentBytes map[clustermap.ShardID]int64
}

func (q *quotaTracker) getEstimate(id clustermap.BucketID) *bucketEstimate {
	if q.buckets[id] == nil {
		if q.buckets == nil {
			q.buckets, q.changedBuckets = map[clustermap.BucketID]*bucketEstimate{}, map[clustermap.ShardID][]clustermap.BucketID{}
		}
		q.buckets[id] = &bucketEstimate{unsentBytes: map[clustermap.ShardID]int64{}}
	}
	return q.buckets[id]
}

// discardTotals makes the sizes unknown. A fenced server may have missed any number of reports.
func (q *quotaTracker) discardTotals() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasTotals = false
}

// checkTotals returns hasTotals, and requests a report if that is clear. It requires q.mutex.
func (q *quotaTracker) checkTotals() bool {
	if !q.hasTotals && q.requestReport != nil {
		q.requestReport()
	}
	return q.hasTotals
}

// deferRefusal reports whether the totals are too old at now to refuse a write, and then requests a report.
func (q *quotaTracker) deferRefusal(now time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isDeferred := q.hasDeferral && q.deferralStart <= now
	if isDeferred && now >= q.nextRequestAt && q.requestReport != nil {
		q.nextRequestAt = now + deferredReportInterval
		q.requestReport()
	}
	return isDeferred
}

// getFreeBytes returns the growth that admitGrowth would accept now. It is negative for a bucket above its quota.
func (q *quotaTracker) getFreeBytes(bucket *clustermap.Bucket) (freeBytes int64, isKnown bool) {
	if bucket.Limits.QuotaBytes == 0 {
		return math.MaxInt64, true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	estimate := q.getEstimate(bucket.ID)
	return bucket.Limits.QuotaBytes - estimate.totalBytes - estimate.addedBytes, q.checkTotals()
}

// admitGrowth accounts for a change of bucket's size, unless it is an increase beyond the quota or of an unknown size.
func (q *quotaTracker) admitGrowth(bucket *clustermap.Bucket, shardID clustermap.ShardID, byteCount int64, ownerCount int) (bool, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	estimate := q.getEstimate(bucket.ID)
	freeBytes := bucket.Limits.QuotaBytes - estimate.totalBytes
	switch {
	case byteCount > 0 && !q.checkTotals():
		return false, errBucketSizeUnknown
	case byteCount > 0 && estimate.addedBytes+byteCount > freeBytes:
		return false, nil
	}
	estimate.addedBytes += byteCount
	estimate.unsentBytes[shardID] += byteCount
	if index, found := slices.BinarySearch(q.changedBuckets[shardID], bucket.ID); !found {
		q.changedBuckets[shardID] = slices.Insert(q.changedBuckets[shardID], index, bucket.ID)
	}
	unreported := estimate.addedBytes - estimate.reportedBytes
	if byteCount != 0 && max(unreported, -unreported) > freeBytes/int64(quotaReportDivisor*ownerCount) && q.requestReport != nil {
		q.requestReport()
	}
	return true, nil
}

func (q *quotaTracker) hasChangedBuckets(shardID clustermap.ShardID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.changedBuckets[shardID]) > 0
}

func (q *quotaTracker) takeChangedBuckets(shardID clustermap.ShardID) []clustermap.BucketID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	changed := q.changedBuckets[shardID]
	delete(q.changedBuckets, shardID)
	return changed
}

// admitGrowth reports whether the staged changes are within the bucket's quota, and otherwise discards them.
func (w *clientWrite) admitGrowth() (bool, error) {
	if w.bucket.Limits.QuotaBytes == 0 {
		return true, nil
	}
	growth, err := w.measureGrowth()
	quotas, isAdmitted := &w.shard.owner.retention.quotas, false
	if err == nil {
		isAdmitted, err = quotas.admitGrowth(w.bucket, w.shard.id, growth, max(len(w.clusterMap.Members), 1))
	}
	if !isAdmitted && err == nil && quotas.deferRefusal(w.shard.owner.Endpoint.Runtime.Now()) {
		err = errBucketSizeUnknown
	}
	if !isAdmitted {
		w.record, w.removedParts = w.record[:0], nil
	}
	return isAdmitted, err
}

// SetQuotaListener makes the server call listener, which must not block, when a
// bucket has changed by so much of its free quota that its size should be reported.
func (s *Server) SetQuotaListener(listener func()) {
	quotas := &s.retention.quotas
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	quotas.requestReport = listener
}

// DeferQuotaRefusals makes gateways resend the writes that exceed a quota once Runtime.Now reaches start. It replaces the previous start.
func (s *Server) DeferQuotaRefusals(start time.Duration) {
	quotas := &s.retention.quotas
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	quotas.deferralStart, quotas.hasDeferral = start, true
}

// ReadBucketSizes passes read the bucket sizes, sorted by ID, of each shard whose counts are known.
// isPartial selects only the shards and buckets that a write under a quota has changed since the last partial read. The two kinds may overlap.
func (s *Server) ReadBucketSizes(isPartial bool, read func(ShardStatus, []usage.BucketSize)) {
	quotas, active := &s.retention.quotas, s.owner.Load()
	if active == nil {
		return
	}
	for _, target := range active.listServingShards() {
		if isPartial && !quotas.hasChangedBuckets(target.id) || !target.usage.isCounted() {
			continue
		}
		var changed []clustermap.BucketID
		if isPartial { // This precedes the view, so a write that the view lacks stays in changedBuckets.
			changed = quotas.takeChangedBuckets(target.id)
		}
		target.readUsage(func(shard *ShardUsage) {
			if !isPartial {
				read(shard.ShardStatus, shard.Table.ListBucketSizes(shard.Map))
				return
			}
			sizes := make([]usage.BucketSize, len(changed))
			for index, id := range changed {
				sizes[index] = shard.Table.GetBucketSize(shard.Map, id)
			}
			read(shard.ShardStatus, sizes)
		})
	}
}

// ExchangeBucketSizes calls exchange, which reports the counts that were just read and returns the
// sizes of all buckets. Unless those are complete, they are another server's result of GetBucketSizes,
// which serves only a server that has no totals. isReported names the shards of those counts.
// The sizes lack the growth of any other shard that is served here, so that stays in the estimate.
func (s *Server) ExchangeBucketSizes(isReported map[clustermap.ShardID]bool, exchange func() (sizes []usage.BucketSize, isComplete bool)) {
	quotas, isUncounted := &s.retention.quotas, map[clustermap.ShardID]bool{}
	if active := s.owner.Load(); active != nil {
		for _, serving := range active.listServingShards() {
			isUncounted[serving.id] = !isReported[serving.id]
		}
	}
	quotas.mutex.Lock()
	for _, estimate := range quotas.buckets {
		estimate.reportedBytes = estimate.addedBytes
		for shardID, byteCount := range estimate.unsentBytes {
			if isUncounted[shardID] {
				estimate.reportedBytes -= byteCount
			} else {
				delete(estimate.unsentBytes, shardID)
			}
		}
	}
	quotas.mutex.Unlock()
	sizes, isComplete := exchange()
	current := s.Watcher.GetMap()
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	if isComplete || !quotas.hasTotals && len(sizes) > 0 {
		quotas.hasTotals = true
		for _, size := range sizes {
			estimate := quotas.getEstimate(size.Bucket)
			if estimate.totalBytes = size.ByteCount; isComplete {
				estimate.addedBytes, estimate.reportedBytes = estimate.addedBytes-estimate.reportedBytes, 0
			}
		}
	}
	for id := range quotas.buckets {
		if current.IsBucketDeleted(id) {
			delete(quotas.buckets, id)
		}
	}
}

// GetBucketSizes returns the server's estimate of each bucket's size, or nil if it has no totals.
func (s *Server) GetBucketSizes() (sizes []usage.BucketSize) {
	quotas, current := &s.retention.quotas, s.Watcher.GetMap()
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	for index := 0; quotas.hasTotals && index < len(current.Buckets); index++ {
		id := current.Buckets[index].ID
		estimate := quotas.getEstimate(id)
		sizes = append(sizes, usage.BucketSize{Bucket: id, ByteCount: estimate.totalBytes + estimate.addedBytes})
	}
	return sizes
}
