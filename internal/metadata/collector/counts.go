package collector

import (
	"math"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// volumeCounts is the sum of usage reports that together cover every shard. No removal of a volume depends on it: see confirmationTable.
type volumeCounts struct {
	volumes map[clustermap.VolumeID]volumeUsage
	// countedAt is the lowest of any report.
	countedAt clustermap.ClusterTime
	// mapVersion is the lowest of any reported shard.
	mapVersion clustermap.Version
	// isExact is clear if a shard that has moved is counted in the reports of two owners.
	isExact bool
}

// latestReports holds, for each shard, the most recent report that includes it. A report
// outlasts the handoffs of its shards, so the counts do not need a moment without any.
type latestReports []*usageReport

// recordReport returns false if report holds changes to one that l lacks. Otherwise it keeps report with all its volumes.
func (l *latestReports) recordReport(report *usageReport) bool {
	if report.BaseID != 0 {
		index := slices.IndexFunc(*l, func(base *usageReport) bool { return base != nil && base.ID == report.BaseID })
		if index < 0 {
			return false
		}
		report = &usageReport{ID: report.ID, Shards: report.Shards, CountedAt: report.CountedAt, Volumes: report.applyChanges((*l)[index].Volumes)}
	}
	for _, shard := range report.Shards {
		*l = append(*l, make(latestReports, max(0, int(shard.ID)+1-len(*l)))...)
		if previous := (*l)[shard.ID]; previous == nil || previous.CountedAt <= report.CountedAt {
			(*l)[shard.ID] = report
		}
	}
	return true
}

// sumCounts returns nil unless each of shardCount shards has been reported.
func (l latestReports) sumCounts(shardCount int) *volumeCounts {
	if len(l) != shardCount || slices.Contains(l, nil) {
		return nil
	}
	sum, isAdded, countedShardCount := &volumeCounts{countedAt: clustermap.EndOfTime, mapVersion: math.MaxUint64}, map[*usageReport]bool{}, 0
	var volumes []volumeUsage
	for _, report := range l {
		if isAdded[report] {
			continue
		}
		isAdded[report], sum.countedAt, countedShardCount = true, min(sum.countedAt, report.CountedAt), countedShardCount+len(report.Shards)
		volumes = addUsages(volumes, report.Volumes)
		for _, shard := range report.Shards {
			sum.mapVersion = min(sum.mapVersion, shard.MapVersion)
		}
	}
	sum.volumes = make(map[clustermap.VolumeID]volumeUsage, len(volumes))
	for _, volume := range volumes {
		sum.volumes[volume.ID] = volume
	}
	sum.isExact = countedShardCount == shardCount
	return sum
}

func hasCurrentEpoch(current *clustermap.Map, shard reportedShard) bool {
	return int(shard.ID) < len(current.Shards) && current.Shards[shard.ID].Epoch == shard.Epoch
}

func hasCurrentEpochs(current *clustermap.Map, shards []reportedShard) bool {
	return !slices.ContainsFunc(shards, func(shard reportedShard) bool { return !hasCurrentEpoch(current, shard) })
}
