package collector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// countCondemned plans 20 sealed volumes of 100 bytes on servers. Only the servers "a" and "b" answer, with hostBytes of space.
func countCondemned(servers []string, liveBytes int64, hostBytes [2]int64) int {
	current, counts := &clustermap.Map{StorageFull: true, Members: make([]clustermap.Member, 1)}, &volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}}
	activity := map[clustermap.VolumeID]volumeActivity{}
	for id := range clustermap.VolumeID(20) {
		current.Volumes = current.Volumes.PutVolume(clustermap.Volume{
			ID: id, State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas(servers...), CapacityBytes: 100,
		})
		counts.volumes[id], activity[id] = volumeUsage{LiveBytes: liveBytes}, volumeActivity{storedBytes: 100, isMeasured: true}
	}
	relocatableBytes := min(hostBytes[0], hostBytes[1])
	space := storageSpace{
		relocatableBytes: relocatableBytes, exclusiveBytes: min(relocatableBytes, 400), isUnusable: map[string]bool{"dead": true},
		serverHosts: map[string]string{"a": "a", "b": "b"}, hostBytes: map[string]int64{"a": hostBytes[0], "b": hostBytes[1]},
	}
	return len(buildFirstPlan(current, counts, activity, space, &Options{RelocationBacklogBytes: 1 << 20, MaxLivePercent: 90}).condemned)
}

func TestDegradedVolumesLeaveSpaceForRelocation(t *testing.T) {
	intact, degraded := []string{"a", "b"}, []string{"a", "dead"}
	require.Equal(t, 5, countCondemned(intact, 80, [2]int64{800, 800}))
	require.Zero(t, countCondemned(degraded, 80, [2]int64{800, 800}), "relocation would write more than it frees")
	require.Equal(t, 10, countCondemned(intact, 40, [2]int64{800, 800}))
	require.Equal(t, 5, countCondemned(degraded, 40, [2]int64{800, 800}), "repair may take all but exclusiveBytes")
	require.Equal(t, 2, countCondemned(degraded, 10, [2]int64{800, 120}), "host b keeps the capacity of one volume")
	require.Equal(t, 4, countCondemned(degraded, 10, [2]int64{80, 800}), "the volumes free space on the fuller host")
	require.Equal(t, 20, countCondemned(degraded, 0, [2]int64{0, 0}), "a volume without live bytes needs no space")
}

func TestSmallVolumesAreMergedOnlyIfTheScanIsShort(t *testing.T) {
	for entryCount, expectedCount := range map[int64]int{20_000_000: 20, 30_000_000_000: 0} {
		current, counts := &clustermap.Map{Members: make([]clustermap.Member, 1)}, &volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}}
		activity := map[clustermap.VolumeID]volumeActivity{}
		for id := range clustermap.VolumeID(20) {
			current.Volumes = current.Volumes.PutVolume(clustermap.Volume{ID: id, State: clustermap.VolumeSealed, CapacityBytes: 1000})
			counts.volumes[id], activity[id] = volumeUsage{LiveBytes: 100, ScanEntryCount: entryCount}, volumeActivity{storedBytes: 100, isMeasured: true}
		}
		planned := buildFirstPlan(current, counts, activity, storageSpace{relocatableBytes: 1 << 20}, &Options{RelocationBacklogBytes: 1 << 20})
		require.Len(t, planned.condemned, expectedCount)
	}
}
