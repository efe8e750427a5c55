package collector

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// BenchmarkCollectionRound measures what the planner does in each round: it takes the reports of
// 150 owners, each of which has a row for every volume, and plans. It needs 2 GB for 250,000 volumes.
func BenchmarkCollectionRound(b *testing.B) {
	const ownerCount, volumeBytes = 150, 1 << 30
	for _, volumeCount := range []int{25_000, 100_000, 250_000} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) {
			rows, volumes, sizes := make([]volumeUsage, volumeCount), make([]clustermap.Volume, volumeCount), map[clustermap.VolumeID]int64{}
			for index := range rows {
				id := clustermap.VolumeID(index + 1)
				rows[index], sizes[id] = volumeUsage{ID: id, LiveBytes: volumeBytes / ownerCount, ScanEntryCount: 2e8}, volumeBytes
				volumes[index] = clustermap.Volume{ID: id, State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas("a", "b"), CapacityBytes: volumeBytes}
			}
			table, tracker := newUsageTable(), newVolumeTracker(new(GetDefaultOptions()), 0)
			tracker.followMap(&clustermap.Map{Volumes: clustermap.NewVolumeList(volumes...)})
			tracker.recordWrites(sizes, nil)
			runRound := func(report usageReport) {
				for shard := range clustermap.ShardID(ownerCount) {
					report.Shards, report.ID = []reportedShard{{ID: shard}}, uint64(shard+1)
					report.BaseID = min(report.BaseID, 1) * report.ID
					require.True(b, table.recordReport(&report))
				}
				tracker.takeCounts(table, ownerCount)
				buildPlan(tracker, storageSpace{})
			}
			first, changes := usageReport{Volumes: rows}, usageReport{BaseID: 1}
			runRound(first)
			// In 5 s at the target's rate, writes change 1,000 open volumes, and evictions as many.
			next := slices.Clone(rows)
			for index := range 1000 {
				next[index].LiveBytes, next[volumeCount-1-index].LiveBytes = 1, 1
			}
			changes.setChanges(rows, next)
			for b.Loop() {
				runRound(changes)
			}
			for unit, report := range map[string]usageReport{"first-report-bytes": first, "report-bytes": changes} {
				encoded, err := report.MarshalMsg(nil)
				require.NoError(b, err)
				b.ReportMetric(float64(len(encoded)), unit)
			}
		})
	}
}
