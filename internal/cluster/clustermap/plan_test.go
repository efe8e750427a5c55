package clustermap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func changeMap(current *clustermap.Map, change func(*clustermap.Draft)) *clustermap.Map {
	draft := clustermap.NewDraft(current)
	change(draft)
	return &draft.Map
}

// newPlannedMap returns a map with a bucket, the sealed volumes 1 and 2, the condemned volume 3, and the drained server "c".
func newPlannedMap() *clustermap.Map {
	current := changeMap(&clustermap.Map{}, func(draft *clustermap.Draft) {
		draft.Initialize(1)
		draft.CreateBucket("bucket", 0)
		for index, name := range []string{"a", "b", "c"} {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: clustermap.Node{Name: name, Host: name}, DiskID: clustermap.DiskID(index + 1)}, 0)
		}
		for id := range clustermap.VolumeID(3) {
			draft.AddVolume(clustermap.ClassStable, []string{"a", "b"}, 1)
			draft.SealVolume(id + 1)
		}
		draft.CondemnVolume(3)
		draft.SetDrained("c", true)
	})
	current.SetTerm(1, 0)
	return current
}

func runPlannerTransitions(draft *clustermap.Draft) {
	draft.CondemnVolume(1)
	draft.RemoveVolumes(3)
	draft.AddVolume(clustermap.ClassStable, []string{"b", "a"}, 1)
	draft.RemoveStorageServer("c", 0)
	draft.RefuseDisk(clustermap.Position{Version: 100, TermID: 2})
	draft.StorageFull = true
	bucket := draft.Buckets[0]
	bucket.Retention = clustermap.Retention{Groups: []clustermap.Group{{Cutoff: 5}}, GroupsChangedAt: draft.Version}
	draft.UpdateBucket(bucket)
}

func buildPlan(base *clustermap.Map) *clustermap.Delta {
	draft := clustermap.NewDraft(base)
	runPlannerTransitions(draft)
	return new(draft.BuildPlan())
}

func TestPlanHasTheEffectOfItsTransitionsOnALaterMap(t *testing.T) {
	base := newPlannedMap()
	later := changeMap(changeMap(base, func(*clustermap.Draft) {}), func(draft *clustermap.Draft) { draft.ClusterTime = 2000 })
	draft := clustermap.NewDraft(later)
	require.True(t, draft.ApplyPlan(buildPlan(base), base.Version))
	require.Equal(t, *changeMap(later, runPlannerTransitions), draft.Map)
}

func TestStalePlanChangesNothing(t *testing.T) {
	base := newPlannedMap()
	later := changeMap(base, func(*clustermap.Draft) {})
	otherHistory := *base
	otherHistory.Terms = []clustermap.Term{{ID: 2}}
	drained := clustermap.NewDraft(base)
	drained.SetDrained("a", true)
	for name, test := range map[string]struct {
		draft     *clustermap.Draft
		base      *clustermap.Map
		plannedAt clustermap.Version
	}{
		"a later map has changed the storage": {clustermap.NewDraft(later), base, later.Version},
		"the draft has changed the storage":   {drained, base, base.Version},
		"the base is of another history":      {clustermap.NewDraft(later), &otherHistory, base.Version},
		"the base is newer than the map":      {clustermap.NewDraft(base), later, base.Version},
	} {
		expected := test.draft.Map
		require.False(t, test.draft.ApplyPlan(buildPlan(test.base), test.plannedAt), name)
		require.Equal(t, expected, test.draft.Map, name)
	}
}

func TestPlanOmitsABucketWhoseSettingsHaveChanged(t *testing.T) {
	base := newPlannedMap()
	later := changeMap(base, func(draft *clustermap.Draft) {
		bucket := draft.Buckets[0]
		bucket.Limits.CacheBytes = 1
		draft.UpdateBucket(bucket)
	})
	draft := clustermap.NewDraft(later)
	require.True(t, draft.ApplyPlan(buildPlan(base), base.Version))
	require.Equal(t, later.Buckets, draft.Buckets)
	require.Equal(t, clustermap.VolumeCondemned, draft.FindVolume(1).State)
}
