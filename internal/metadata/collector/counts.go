package collector

import (
	"math"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// volumeCounts is the sum of usage reports that together cover every shard.
type volumeCounts struct {
	volumes map[clustermap.VolumeID]volumeUsage
	// countedAt and mapVersion are the lowest of any shard.
	countedAt  clustermap.ClusterTime
	mapVersion clustermap.Version
}

// sumVolumeCounts sums the reports whose shards all have their epochs in current. It
// returns nil unless those cover every shard.
func sumVolumeCounts(current *clustermap.Map, reports []*usageReport) *volumeCounts {
	sum := &volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}, countedAt: math.MaxInt64, mapVersion: math.MaxUint64}
	isCovered := make([]bool, len(current.Shards))
	for _, report := range reports {
		if !hasCurrentEpochs(current, report.Shards) {
			continue
		}
		for _, scanned := range report.Shards {
			isCovered[scanned.ID], sum.mapVersion = true, min(sum.mapVersion, scanned.MapVersion)
		}
		sum.countedAt = min(sum.countedAt, report.CountedAt)
		for _, volume := range report.Volumes {
			sum.volumes[volume.ID] = sum.volumes[volume.ID].addUsage(volume)
		}
	}
	if slices.Contains(isCovered, false) {
		return nil
	}
	return sum
}

func hasCurrentEpochs(current *clustermap.Map, shards []reportedShard) bool {
	return !slices.ContainsFunc(shards, func(scanned reportedShard) bool {
		return int(scanned.ID) >= len(current.Shards) || current.Shards[scanned.ID].Epoch != scanned.Epoch
	})
}

// isRemovable is the condition of R19: every shard had no row of volume in
// a state after which its owner knew of the condemnation. Later owners know of
// it too, since their epochs are higher versions, so a true result stays true.
func (c *volumeCounts) isRemovable(volume clustermap.Volume) bool {
	return volume.State == clustermap.VolumeCondemned && volume.ChangedAt <= c.mapVersion && c.volumes[volume.ID].LiveBytes == 0
}
