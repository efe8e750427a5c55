package index

import (
	"cmp"
	"math"
	"time"

	"tenure/internal/platform/flow"
)

const (
	// targetBatchDuration is how long one batch of a flush or merge should occupy the backend. The commits behind it wait as long, and so do those of other owners.
	targetBatchDuration = flow.TargetLatency / 5
	// minBatchBytes keeps the overhead of a put small.
	minBatchBytes = 8 << 10
	// backlogBatchCount is the most batches into which the unflushed log is divided. So flushes keep up with the log, however slow their puts are.
	backlogBatchCount = 32
)

// getBatchLimit returns the most bytes that w should put at a time. It exceeds a full batch unless the backend's bandwidth is low.
func (w *runWriter) getBatchLimit() int {
	s := w.index.store
	limit := s.batchLimit.Load()
	if limit == 0 || w.isUrgent() {
		return math.MaxInt32
	}
	if getUnflushedBytes := s.options.GetUnflushedBytes; getUnflushedBytes != nil {
		limit = max(limit, int64(getUnflushedBytes()/backlogBatchCount))
	}
	return int(limit)
}

// recordBatch sizes later batches by one whose puts took duration. No smaller batch removes the basePutDuration.
func (s *Store) recordBatch(byteCount int, duration time.Duration) {
	s.putDuration.Store(int64(duration))
	transferDuration := max(1, duration-time.Duration(s.basePutDuration.Load()))
	limit := min(float64(byteCount)*float64(targetBatchDuration)/float64(transferDuration), math.MaxInt32)
	if previous := float64(s.batchLimit.Load()); transferDuration <= targetBatchDuration {
		// A short run says little about a full batch, and one quick put may have found the queue empty.
		s.batchLimit.Store(int64(min(max(limit, previous), 2*previous)))
	} else {
		s.batchLimit.Store(int64(max(limit, minBatchBytes)))
	}
}

// recordManifestPut estimates the latency of a small put. It rises slowly, so that it includes little of a passing queue.
func (s *Store) recordManifestPut(duration time.Duration) {
	const riseDivisor = 16
	previous := cmp.Or(s.basePutDuration.Load(), int64(duration))
	s.basePutDuration.Store(min(int64(duration), previous+(int64(duration)-previous)/riseDivisor))
}
