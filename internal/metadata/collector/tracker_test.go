package collector

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

func drawUsages(t *rapid.T) (volumes []volumeUsage) {
	for id := range clustermap.VolumeID(8) {
		if rapid.Bool().Draw(t, "has row") {
			volumes = append(volumes, volumeUsage{
				ID: id, LiveBytes: rapid.Int64Range(0, 50).Draw(t, "live bytes"), ScanEntryCount: 1,
				Lifetime:       rapid.SampledFrom([]clustermap.ClusterTime{0, 100}).Draw(t, "lifetime"),
				MisplacedBytes: max(0, rapid.Int64Range(-100, 50).Draw(t, "misplaced bytes")), NeedsThreeCopies: rapid.Bool().Draw(t, "needs three copies"),
			})
		}
	}
	return volumes
}

func TestTotalsEqualTheSumOfEachShardsLatestReport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const shardCount = 4
		table, counts := newUsageTable(), volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}}
		var bases [3]usageReport
		var latest [shardCount]*usageReport
		for id := range uint64(20) {
			base := &bases[rapid.IntRange(0, len(bases)-1).Draw(t, "owner")]
			full := usageReport{ID: id + 1, Volumes: drawUsages(t)}
			for _, shard := range rapid.SliceOfNDistinct(rapid.IntRange(0, shardCount-1), 1, 3, rapid.ID).Draw(t, "shards") {
				full.Shards, latest[shard] = append(full.Shards, reportedShard{ID: clustermap.ShardID(shard)}), &full
			}
			changes := usageReport{ID: full.ID, BaseID: base.ID, Shards: full.Shards}
			if changes.setChanges(base.Volumes, full.Volumes); !table.recordReport(&changes) {
				require.True(t, table.recordReport(&full))
			}
			*base = full
			var sums []volumeUsage
			isAdded, expected := map[*usageReport]bool{nil: true}, map[clustermap.VolumeID]volumeUsage{}
			for _, report := range latest {
				if !isAdded[report] {
					isAdded[report], sums = true, addUsages(sums, report.Volumes)
				}
			}
			for _, sum := range sums {
				expected[sum.ID] = sum
			}
			table.takeChanges(&counts, shardCount)
			require.Equal(t, expected, counts.volumes)
		}
	})
}

func TestPlanOfTheWatchedVolumesEqualsThatOfAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := &Options{MaxLivePercent: 67, RelocationBacklogBytes: 1 << 20}
		table, tracker, current := newUsageTable(), newVolumeTracker(options, 0), &clustermap.Map{Members: make([]clustermap.Member, 1)}
		for range 6 {
			current = new(*current)
			current.StorageFull = rapid.Bool().Draw(t, "full")
			sizes := map[clustermap.VolumeID]int64{}
			for _, id := range rapid.SliceOf(rapid.Uint32Range(0, 7)).Draw(t, "changed") {
				volume := clustermap.Volume{
					ID: clustermap.VolumeID(id), State: clustermap.VolumeState(rapid.IntRange(0, 3).Draw(t, "state")), CapacityBytes: 64,
					Class: clustermap.VolumeClass(rapid.IntRange(0, int(clustermap.ClassCount)-1).Draw(t, "class")), Replicas: clustermaptest.NewReplicas("a", "b"),
				}
				if current.Volumes = current.Volumes.RemoveVolume(volume.ID); volume.State <= clustermap.VolumeCondemned {
					current.Volumes, sizes[volume.ID] = current.Volumes.PutVolume(volume), rapid.Int64Range(0, 64).Draw(t, "size")
				}
			}
			if tracker.followMap(current); rapid.Bool().Draw(t, "reported") || len(table.byShard) == 0 {
				table.recordReport(&usageReport{Shards: []reportedShard{{}}, Volumes: drawUsages(t)})
			}
			tracker.recordWrites(sizes, nil)
			tracker.takeCounts(table, 1)
			space := storageSpace{freeBytes: 1 << 20, relocatableBytes: 1 << 20}
			actual := buildPlan(tracker, space)

			rebuilt := newVolumeTracker(options, 0)
			rebuilt.followMap(current)
			for id, observed := range tracker.activity {
				observed.indexed = candidate{}
				rebuilt.activity[id] = observed
			}
			rebuilt.counts = tracker.counts
			all := maps.Clone(rebuilt.changed)
			rebuilt.indexChanges(current.StorageFull)
			rebuilt.watched = all
			require.Equal(t, buildPlan(rebuilt, space), actual)
			for class, ids := range rebuilt.expiring {
				require.ElementsMatch(t, ids, tracker.expiring[class])
			}
		}
	})
}

// buildFirstPlan returns the plan of a tracker that has observed only its arguments.
func buildFirstPlan(current *clustermap.Map, counts *volumeCounts, activity map[clustermap.VolumeID]volumeActivity, space storageSpace, options *Options) plan {
	tracker := newVolumeTracker(options, 0)
	tracker.followMap(current)
	tracker.counts = *counts
	maps.Copy(tracker.activity, activity)
	return buildPlan(tracker, space)
}
