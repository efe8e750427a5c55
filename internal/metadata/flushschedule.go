package metadata

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/platform/sched"
)

const (
	shardsPerFlushWorker = 16
	// Flushes write at flushRateFactor times the rate at which the log grew, and at least minFlushBytesPerSecond.
	flushRateFactor        = 2
	minFlushBytesPerSecond = 4 << 20
)

// flushSchedule flushes the shards in turn, evenly spread over a period. A period lasts for FlushBytes, FlushBatches or FlushInterval.
// Flushes of all shards at once, with the merges and the truncation that follow them, delay commits. See journal/tail-latency.md.
type flushSchedule struct {
	owner *owner
	// checkedAt, sequence and appendedBytes are from the previous call of flushDueShards.
	checkedAt               time.Duration
	sequence, appendedBytes uint64
	// dueShare is the share of the shards that are due, from 0 to 1.
	dueShare float64
}

func newFlushSchedule(o *owner) *flushSchedule {
	return &flushSchedule{owner: o, checkedAt: o.Endpoint.Runtime.Now()}
}

// advancePeriod adds the progress since its previous call to dueShare, and returns the rate at which the log grew meanwhile.
func (f *flushSchedule) advancePeriod() (logBytesPerSecond float64) {
	options, now, statistics := &f.owner.options, f.owner.Endpoint.Runtime.Now(), f.owner.log.GetStatistics()
	elapsed, byteCount, batchCount := now-f.checkedAt, float64(statistics.AppendedBytes-f.appendedBytes), float64(statistics.CommittedSequence-f.sequence)
	f.checkedAt, f.sequence, f.appendedBytes = now, statistics.CommittedSequence, statistics.AppendedBytes
	f.dueShare = min(1, f.dueShare+max(byteCount/float64(options.FlushBytes), batchCount/float64(options.FlushBatches), float64(elapsed)/float64(options.FlushInterval)))
	return byteCount / max(elapsed, options.MaintenanceInterval).Seconds()
}

// selectDueShards returns dueShare of shards, those with the oldest flushes, and each that must not wait for its turn.
func (f *flushSchedule) selectDueShards(shards []*shard) (due []*shard) {
	slices.SortStableFunc(shards, func(left, right *shard) int { return cmp.Compare(left.flushedAt, right.flushedAt) })
	for position, target := range shards {
		if position < int(f.dueShare*float64(len(shards))) || f.checkedAt-target.flushedAt >= f.owner.options.FlushInterval || target.needsSealedLogs.Load() {
			due = append(due, target)
		}
	}
	return due
}

func (f *flushSchedule) flushDueShards() {
	o := f.owner
	o.updateFlushedBytes()
	throttle := sched.NewThrottle(o.Endpoint.Runtime, max(minFlushBytesPerSecond, int64(flushRateFactor*f.advancePeriod())))
	shards := o.listServingShards()
	due := f.selectDueShards(shards)
	err := sched.RunParallel(o.Endpoint.Runtime, len(due), 1+len(shards)/shardsPerFlushWorker, func(position int) error {
		shardThrottle := throttle
		if o.getUnflushedBytes() >= 2*o.options.FlushBytes {
			shardThrottle = nil
		}
		if err := due[position].checkpointIfServing(shardThrottle); err != nil {
			return err
		}
		due[position].flushedAt = f.checkedAt
		return nil
	})
	for _, target := range due {
		if target.flushedAt == f.checkedAt {
			f.dueShare = max(0, f.dueShare-1/float64(len(shards)))
		}
	}
	if err == nil && len(due) > 0 {
		o.grantFlushCredits()
	}
	if err != nil && o.ctx.Err() == nil {
		o.logFailure("flushing a shard failed", err)
	}
}
