package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// sizeTable sums the latest reported bucket sizes of each shard. Those outlast a handoff, so quotas need no moment without any.
type sizeTable struct {
	shards []shardSizes
	totals map[clustermap.BucketID]int64
}

type shardSizes struct {
	isReported bool
	epoch      clustermap.Version
	receivedAt time.Duration
	sizes      []usage.BucketSize
}

// recordReport ignores the shards that a later owner has reported.
func (t *sizeTable) recordReport(report receivedReport) {
	for index, shard := range report.Shards {
		t.shards = append(t.shards, make([]shardSizes, max(0, int(shard.ID)+1-len(t.shards)))...)
		if previous := t.shards[shard.ID]; previous.epoch <= shard.Epoch {
			t.addSizes(report.ShardSizes[index], 1)
			t.addSizes(previous.sizes, -1)
			t.shards[shard.ID] = shardSizes{isReported: true, epoch: shard.Epoch, receivedAt: report.receivedAt, sizes: report.ShardSizes[index]}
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
	isMissing := func(shard shardSizes) bool { return !shard.isReported || shard.receivedAt < earliestTime }
	if len(t.shards) != len(current.Shards) || slices.ContainsFunc(t.shards, isMissing) {
		return nil, false
	}
	for index := range current.Buckets {
		id := current.Buckets[index].ID
		totals = append(totals, usage.BucketSize{Bucket: id, ByteCount: t.totals[id]})
	}
	return totals, true
}
