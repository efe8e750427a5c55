package metadata

import (
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// quotaReportDivisor is the ratio of a bucket's free quota to the growth that all owners together leave unreported.
const quotaReportDivisor = 32

// quotaTracker estimates the size of each bucket as the last total of all shards, plus this server's changes since.
type quotaTracker struct {
	mutex   sync.Mutex
	buckets map[clustermap.BucketID]*bucketEstimate
	// requestReport, if set, asks for an early report. It does not block.
	requestReport func()
}

type bucketEstimate struct {
	// totalBytes is from a reply if isKnown is set.
	totalBytes int64
	isKnown    bool
	// addedBytes is this server's growth that totalBytes lacks, and reportedBytes its part in the report that is in flight.
	addedBytes, reportedBytes int64
}

func (q *quotaTracker) getEstimate(id clustermap.BucketID) *bucketEstimate {
	if q.buckets[id] == nil {
		if q.buckets == nil {
			q.buckets = map[clustermap.BucketID]*bucketEstimate{}
		}
		q.buckets[id] = &bucketEstimate{}
	}
	return q.buckets[id]
}

// admitGrowth accounts for a change of bucket's size, unless it is an increase beyond the quota.
func (q *quotaTracker) admitGrowth(bucket *clustermap.Bucket, byteCount int64, ownerCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	estimate := q.getEstimate(bucket.ID)
	freeBytes := bucket.Limits.QuotaBytes - estimate.totalBytes
	if byteCount > 0 && estimate.addedBytes+byteCount > freeBytes {
		return false
	}
	estimate.addedBytes += byteCount
	unreported := estimate.addedBytes - estimate.reportedBytes
	if byteCount != 0 && max(unreported, -unreported) > freeBytes/int64(quotaReportDivisor*ownerCount) && q.requestReport != nil {
		q.requestReport()
	}
	return true
}

// admitGrowth reports whether the staged changes are within the bucket's quota, and otherwise discards them.
func (w *clientWrite) admitGrowth() (bool, error) {
	if w.bucket.Limits.QuotaBytes == 0 {
		return true, nil
	}
	growth, err := w.measureGrowth()
	if err == nil && w.shard.owner.retention.quotas.admitGrowth(w.bucket, growth, max(len(w.clusterMap.Members), 1)) {
		return true, nil
	}
	w.record = w.record[:0]
	return false, err
}

// SetQuotaListener makes the server call listener, which must not block, when a
// bucket has changed by so much of its free quota that its size should be reported.
func (s *Server) SetQuotaListener(listener func()) {
	quotas := &s.retention.quotas
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	quotas.requestReport = listener
}

// ExchangeBucketSizes calls exchange, which reports the counts that were just read and returns the
// sizes of all buckets. Unless those are complete, they serve only for buckets without an estimate.
func (s *Server) ExchangeBucketSizes(exchange func() (sizes []usage.BucketSize, isComplete bool)) {
	quotas := &s.retention.quotas
	quotas.mutex.Lock()
	for _, estimate := range quotas.buckets {
		estimate.reportedBytes = estimate.addedBytes
	}
	quotas.mutex.Unlock()
	sizes, isComplete := exchange()
	current := s.Watcher.GetMap()
	quotas.mutex.Lock()
	defer quotas.mutex.Unlock()
	for _, size := range sizes {
		if estimate := quotas.getEstimate(size.Bucket); isComplete || !estimate.isKnown {
			*estimate = bucketEstimate{totalBytes: size.ByteCount, isKnown: true, addedBytes: estimate.addedBytes - estimate.reportedBytes}
		}
	}
	for id := range quotas.buckets {
		if current.IsBucketDeleted(id) {
			delete(quotas.buckets, id)
		}
	}
}
