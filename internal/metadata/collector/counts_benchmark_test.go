package collector

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// BenchmarkSumCounts measures what the planner does in each round with the reports of 150 owners, each of which has a row for every volume.
func BenchmarkSumCounts(b *testing.B) {
	const ownerCount = 150
	for _, volumeCount := range []int{25_000, 100_000, 250_000} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) {
			volumes := make([]volumeUsage, volumeCount)
			for index := range volumes {
				volumes[index] = volumeUsage{ID: clustermap.VolumeID(index + 1), LiveBytes: 1 << 26, ScanEntryCount: 2e8}
			}
			var reports latestReports
			for shard := range clustermap.ShardID(ownerCount) {
				reports.recordReport(&usageReport{Shards: []reportedShard{{ID: shard}}, Volumes: volumes})
			}
			// In 5 s at the target's rate, writes change 1,000 open volumes, and evictions as many.
			next := slices.Clone(volumes)
			for index := range 1000 {
				next[index].LiveBytes, next[volumeCount-1-index].LiveBytes = 1, 1
			}
			changes := &usageReport{}
			changes.setChanges(volumes, next)
			for b.Loop() {
				for _, report := range reports {
					changes.applyChanges(report.Volumes)
				}
				reports.sumCounts(ownerCount)
			}
			for unit, report := range map[string]*usageReport{"first-report-bytes": reports[0], "report-bytes": changes} {
				encoded, err := report.MarshalMsg(nil)
				require.NoError(b, err)
				b.ReportMetric(float64(len(encoded)), unit)
			}
		})
	}
}
