package collector

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// sizeTable sums the latest reported bucket sizes of each shard. Those outlast a handoff, so quotas need no moment without any.
type sizeTable struct {
	shards []shardSizes
	totals map[clustermap.BucketID]int64
	// readTimes has, by server name, the time at which the last report was read. A partial report also confirms the sizes that it omits.
	readTimes map[string]*time.Duration
}

type shardSizes struct {
	// isReported, fullEpoch and receivedAt describe the last full report. A partial one of the same epoch renews receivedAt.
	isReported       bool
	epoch, fullEpoch clustermap.Version
	receivedAt       time.Duration
	sizes            []usage.BucketSize
	// readAt is the element of readTimes for the server that last reported the shard.
	readAt *time.Duration
}

// recordReport ignores the shards that a later owner has reported.
func (t *sizeTable) recordReport(report *sizeReport, receivedAt time.Duration) {
	readAt := t.recordReadTime(report, receivedAt)
	for index, shard := range report.Shards {
		t.shards = append(t.shards, make([]shardSizes, max(0, int(shard.ID)+1-len(t.shards)))...)
		switch recorded, sizes := &t.shards[shard.ID], report.ShardSizes[index]; {
		case recorded.epoch > shard.Epoch:
		case report.IsPartial:
			for _, size := range sizes {
				t.totals[size.Bucket] += size.ByteCount - usage.FindSize(recorded.sizes, size.Bucket)
			}
			if shard.Epoch == recorded.fullEpoch {
				recorded.receivedAt = receivedAt
			}
			recorded.epoch, recorded.sizes, recorded.readAt = shard.Epoch, usage.ReplaceSizes(recorded.sizes, sizes), readAt
		default:
			t.replaceSizes(recorded.sizes, sizes)
			*recorded = shardSizes{isReported: true, epoch: shard.Epoch, fullEpoch: shard.Epoch, receivedAt: receivedAt, sizes: sizes, readAt: readAt}
		}
	}
}

func (t *sizeTable) recordReadTime(report *sizeReport, receivedAt time.Duration) *time.Duration {
	if t.readTimes == nil {
		t.readTimes = map[string]*time.Duration{}
	}
	readAt := cmp.Or(t.readTimes[report.Server], new(time.Duration))
	t.readTimes[report.Server], *readAt = readAt, min(cmp.Or(report.ReadAt, receivedAt), receivedAt)
	return readAt
}

// getAge returns the time since the least recent report of a server with shards in the table was read.
func (t *sizeTable) getAge(now time.Duration) (age time.Duration) {
	for index := range t.shards {
		if readAt := t.shards[index].readAt; readAt != nil {
			age = max(age, now-*readAt)
		}
	}
	return age
}

// replaceSizes changes the totals by the difference between two sorted lists. Most of their sizes are equal.
func (t *sizeTable) replaceSizes(previous, next []usage.BucketSize) {
	for len(previous) > 0 || len(next) > 0 {
		switch {
		case len(previous) > 0 && len(next) > 0 && previous[0] == next[0]:
			previous, next = previous[1:], next[1:]
		case len(next) == 0 || len(previous) > 0 && previous[0].Bucket <= next[0].Bucket:
			t.addSizes(previous[:1], -1)
			previous = previous[1:]
		default:
			t.addSizes(next[:1], 1)
			next = next[1:]
		}
	}
}

func (t *sizeTable) addSizes(sizes []usage.BucketSize, sign int64) {
	for _, size := range sizes {
		if t.totals[size.Bucket] += sign * size.ByteCount; t.totals[size.Bucket] == 0 {
			delete(t.totals, size.Bucket)
		}
	}
}

// listTotals returns false unless every shard has been reported at or after earliestTime.
func (t *sizeTable) listTotals(current *clustermap.Map, earliestTime time.Duration) (totals []usage.BucketSize, isComplete bool) {
	return t.listSelectedTotals(current, earliestTime, func(*clustermap.Bucket) bool { return true })
}

// listQuotaTotals is listTotals for the buckets with a quota, and for those in report, whose sender may have a later map.
func (t *sizeTable) listQuotaTotals(current *clustermap.Map, earliestTime time.Duration, report *sizeReport) (totals []usage.BucketSize, isComplete bool) {
	isReported := map[clustermap.BucketID]bool{}
	for _, size := range slices.Concat(report.ShardSizes...) {
		isReported[size.Bucket] = true
	}
	return t.listSelectedTotals(current, earliestTime, func(bucket *clustermap.Bucket) bool { return bucket.Limits.QuotaBytes != 0 || isReported[bucket.ID] })
}

func (t *sizeTable) listSelectedTotals(
	current *clustermap.Map, earliestTime time.Duration, isSelected func(*clustermap.Bucket) bool,
) (totals []usage.BucketSize, isComplete bool) {
	isMissing := func(shard shardSizes) bool { return !shard.isReported || shard.receivedAt < earliestTime }
	if len(t.shards) != len(current.Shards) || slices.ContainsFunc(t.shards, isMissing) {
		return nil, false
	}
	for index := range current.Buckets {
		if bucket := &current.Buckets[index]; isSelected(bucket) {
			totals = append(totals, usage.BucketSize{Bucket: bucket.ID, ByteCount: t.totals[bucket.ID]})
		}
	}
	return totals, true
}
