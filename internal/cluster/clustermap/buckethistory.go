package clustermap

import (
	"math"
	"slices"
	"time"
)

// CompleteETagHistory is the Bucket.ETagHistoryStart of a bucket whose displaced ETags have always been recorded.
const CompleteETagHistory ClusterTime = math.MinInt64 / 2

// ListDeletedBuckets returns the IDs that the bucket name had before its recent
// deletions. Their shards may hold outcomes that a retry still needs (P4).
func (m *Map) ListDeletedBuckets(name string) (ids []BucketID) {
	for index := range m.Outcomes {
		if outcome := &m.Outcomes[index]; outcome.DeletedBucketID != NoBucket && outcome.DeletedBucketName == name {
			ids = append(ids, outcome.DeletedBucketID)
		}
	}
	return ids
}

// recordDeletion records the outcome of bucket's deletion. It lasts as long as any outcome that was decided in bucket.
func (d *Draft) recordDeletion(bucket *Bucket) {
	outcome := Outcome{Request: bucket.Deletion, DecidedAt: d.ClusterTime, DeletedBucketID: bucket.ID, DeletedBucketName: bucket.Name}
	putSorted(&d.Outcomes, d.base.Outcomes, outcome, getOutcomeKey)
}

// getExtraRetention returns how much longer outcome lasts than the controller's other outcomes. A deleted
// bucket's ID leads to outcomes of objects, which a request may need until it exceeds the age limit (R16).
func (m *Map) getExtraRetention(outcome *Outcome) time.Duration {
	if outcome.DeletedBucketID == NoBucket {
		return 0
	}
	return m.RequestAgeLimit
}

// UpdateBucketHistories removes the predecessors whose deletion outcomes have
// expired, and starts the ETag history of each bucket that format 1 stored.
func (d *Draft) UpdateBucketHistories() {
	for _, bucket := range d.Buckets {
		changed := bucket
		if len(bucket.Predecessors) > 0 {
			changed.Predecessors = d.ListDeletedBuckets(bucket.Name)
		}
		if bucket.ETagHistoryStart == 0 {
			changed.ETagHistoryStart = max(d.ClusterTime, 1)
		}
		if changed.ETagHistoryStart != bucket.ETagHistoryStart || !slices.Equal(changed.Predecessors, bucket.Predecessors) {
			d.UpdateBucket(changed)
		}
	}
}
