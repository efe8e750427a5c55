package collector

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
)

// sizeCount reads the sizes of all buckets for a full report. Partial reports may be read meanwhile.
type sizeCount struct {
	startedAt time.Duration

	// mutex guards the other fields until isDone is set.
	mutex    sync.Mutex
	report   sizeReport
	duration time.Duration
	isDone   bool
}

func (c *sizeCount) readSizes(shared *environment) {
	shared.Owner.ReadBucketSizes(false, func(shard metadata.ShardStatus, sizes []usage.BucketSize) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.report.addShard(shard, sizes)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.duration, c.isDone = shared.Endpoint.Runtime.Now()-c.startedAt, true
}

// hasFinished returns false for a nil c.
func (c *sizeCount) hasFinished() bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isDone
}

// applyChanges keeps the full report from undoing a partial one that was read later. The owner serializes the reads of each shard.
func (c *sizeCount) applyChanges(shard metadata.ShardStatus, changed []usage.BucketSize) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.report.Shards, reportedShard{ID: shard.ID, Epoch: shard.Epoch}); index >= 0 {
		c.report.ShardSizes[index] = usage.ReplaceSizes(c.report.ShardSizes[index], changed)
	}
}

func (r *sizeReport) addShard(shard metadata.ShardStatus, sizes []usage.BucketSize) {
	r.Shards, r.ShardSizes = append(r.Shards, reportedShard{ID: shard.ID, Epoch: shard.Epoch}), append(r.ShardSizes, sizes)
}
