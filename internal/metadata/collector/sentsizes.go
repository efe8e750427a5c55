package collector

import (
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/clusterversion"
)

// sizeChangesVersion is the cluster version from which a partial report keeps a shard's sizes from expiring at the planner.
const sizeChangesVersion clusterversion.Version = 13

// sentSizes is what the planner holds of a server's shards, while it has received every report since a full one.
type sentSizes map[reportedShard][]usage.BucketSize

// recordReport keeps the memory of a full report.
func (s *sentSizes) recordReport(report *sizeReport) {
	if !report.IsPartial {
		*s = make(sentSizes, len(report.Shards))
	}
	for index, shard := range report.Shards {
		if sizes, isSent := (*s)[shard]; isSent {
			(*s)[shard] = usage.ReplaceSizes(sizes, report.ShardSizes[index])
		} else if !report.IsPartial {
			(*s)[shard] = report.ShardSizes[index]
		}
	}
}

// omitUnchanged returns a partial report with the effect of full. It returns full itself if that adds a shard or removes a bucket.
func (s sentSizes) omitUnchanged(full *sizeReport) *sizeReport {
	partial := &sizeReport{IsPartial: true, Shards: full.Shards, ShardSizes: make([][]usage.BucketSize, len(full.Shards))}
	for index, shard := range full.Shards {
		sent, isSent := s[shard]
		for _, size := range full.ShardSizes[index] {
			isKnown := len(sent) > 0 && sent[0].Bucket == size.Bucket
			if !isKnown || sent[0] != size {
				partial.ShardSizes[index] = append(partial.ShardSizes[index], size)
			}
			if isKnown {
				sent = sent[1:]
			}
		}
		if !isSent || len(sent) > 0 {
			return full
		}
	}
	return partial
}
