package collector

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

func TestPlannerFollowsTheChangesOfAnOwner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reports, sum := newUsageTable(), volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}}
		var base []volumeUsage
		for id := range uint64(6) {
			var volumes []volumeUsage
			for volumeID := range clustermap.VolumeID(8) {
				if liveBytes := rapid.Int64Range(-1, 1).Draw(t, "live bytes"); liveBytes >= 0 {
					lifetime := rapid.SampledFrom([]clustermap.ClusterTime{0, 1, 100, 110, 120}).Draw(t, "lifetime")
					entryCount := rapid.Int64Range(90, 130).Draw(t, "entries")
					volumes = append(volumes, volumeUsage{volumeID, liveBytes, entryCount, lifetime, 0, false, rapid.Bool().Draw(t, "cached")})
				}
			}
			report := &usageReport{Shards: []reportedShard{{}}, ID: id + 1, BaseID: id}
			report.setChanges(base, volumes)
			base = report.applyChanges(base)
			require.True(t, reports.recordReport(report))
			require.Equal(t, id == 0, reports.recordReport(report), "a duplicate of changes applies once")
			reports.takeChanges(&sum, 1)
			counts := sum.volumes
			require.Len(t, counts, len(volumes))
			for _, volume := range volumes {
				require.Equal(t, volume.LiveBytes, counts[volume.ID].LiveBytes)
				require.InEpsilon(t, volume.ScanEntryCount, counts[volume.ID].ScanEntryCount, 0.125)
				require.InDelta(t, int64(volume.Lifetime), int64(counts[volume.ID].Lifetime), float64(volume.Lifetime)/8)
			}
		}
	})
}

func TestReportOmitsTheVolumesWhoseLiveBytesAreUnchanged(t *testing.T) {
	var report usageReport
	report.setChanges([]volumeUsage{{1, 10, 1000, 500, 0, false, false}, {2, 10, 1000, 500, 0, false, false}, {3, 10, 1000, 500, 0, false, false}},
		[]volumeUsage{{2, 10, 1010, 505, 0, false, false}, {3, 9, 1010, 505, 0, false, false}})
	require.Equal(t, usageReport{Volumes: []volumeUsage{{3, 9, 1010, 505, 0, false, false}}, RemovedVolumes: []clustermap.VolumeID{1}}, report)
}
