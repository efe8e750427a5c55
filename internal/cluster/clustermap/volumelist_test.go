package clustermap_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// volumeModel is the reference of a VolumeList.
type volumeModel map[clustermap.VolumeID]clustermap.Volume

func (m volumeModel) findVolume(id clustermap.VolumeID, states []clustermap.VolumeState) *clustermap.Volume {
	if volume, found := m[id]; found && (len(states) == 0 || slices.Contains(states, volume.State)) {
		return &volume
	}
	return nil
}

func drawVolumeChanges(t *rapid.T, list clustermap.VolumeList, model volumeModel) (clustermap.VolumeList, volumeModel) {
	model = maps.Clone(model)
	for range rapid.IntRange(0, 40).Draw(t, "change count") {
		id := rapid.SampledFrom([]clustermap.VolumeID{0, 240, 1 << 20, math.MaxUint32 - 20}).Draw(t, "base")
		id += clustermap.VolumeID(rapid.IntRange(0, 20).Draw(t, "offset"))
		if state := clustermap.VolumeState(rapid.IntRange(0, 3).Draw(t, "state")); state > clustermap.VolumeCondemned {
			list = list.RemoveVolume(id)
			delete(model, id)
		} else {
			names := rapid.Permutation([]string{"a", "b", "c", "d"}).Draw(t, "servers")
			volume := clustermap.Volume{ID: id, State: state, Replicas: clustermaptest.NewReplicas(names[:2]...)}
			if rapid.Bool().Draw(t, "unmerged") {
				volume.FormerServers = names[2:3]
			}
			model[id] = volume
			list = list.PutVolume(model[id])
		}
	}
	return list, model
}

func requireServerCounts(t *rapid.T, list clustermap.VolumeList) {
	for _, name := range []string{"a", "b", "c", "d"} {
		require.Len(t, slices.DeleteFunc(list.ListVolumes(), func(volume clustermap.Volume) bool { return !volume.HasServer(name) }), list.CountReplicas(name))
		require.Equal(t, list.HasVolume(func(volume clustermap.Volume) bool { return volume.RefersTo(name) }), list.RefersTo(name))
	}
}

func TestVolumeListMatchesItsModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous, previousModel := drawVolumeChanges(t, clustermap.VolumeList{}, volumeModel{})
		next, nextModel := drawVolumeChanges(t, previous, previousModel)
		states := rapid.SliceOfN(rapid.SampledFrom([]clustermap.VolumeState{0, 1, 2}), 0, 2).Draw(t, "states")
		ids := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(previousModel)), maps.Keys(nextModel)))))
		var expectedVolumes []*clustermap.Volume
		var expectedChanges [][2]*clustermap.Volume
		for _, id := range ids {
			require.Equal(t, previousModel.findVolume(id, nil), previous.FindVolume(id), "a change must leave its source as it was")
			require.Equal(t, nextModel.findVolume(id, nil), next.FindVolume(id))
			before, after := previousModel.findVolume(id, states), nextModel.findVolume(id, states)
			if after != nil {
				expectedVolumes = append(expectedVolumes, after)
			}
			if (before == nil) != (after == nil) || after != nil && !after.Equal(before) {
				expectedChanges = append(expectedChanges, [2]*clustermap.Volume{before, after})
			}
		}
		require.Equal(t, expectedVolumes, slices.Collect(next.IterateVolumes(states...)))
		require.Equal(t, len(expectedVolumes), next.CountVolumes(states...))
		slices.Reverse(expectedVolumes)
		require.Equal(t, expectedVolumes, slices.Collect(next.IterateNewestFirst(states...)))

		requireServerCounts(t, previous)
		requireServerCounts(t, next)

		var decoded clustermap.VolumeList
		encoded, err := next.MarshalMsg(nil)
		require.NoError(t, err)
		_, err = decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Equal(t, next, decoded)
		for _, compared := range []clustermap.VolumeList{next, decoded} {
			var changes [][2]*clustermap.Volume
			for before, after := range compared.IterateChanges(previous, states...) {
				changes = append(changes, [2]*clustermap.Volume{before, after})
			}
			require.Equal(t, expectedChanges, changes)
		}
	})
}

func TestDeltaSharesTheUnchangedVolumes(t *testing.T) {
	base := clustermaptest.NewLargeMap(5000)
	next, err := base.ApplyDeltas(clustermap.Deltas{clustermap.ComputeDelta(base, clustermaptest.ReplaceOpenVolume(base))})
	require.NoError(t, err)
	unsharedCount := 0
	for volume := range next.Volumes.IterateVolumes() {
		if volume != base.FindVolume(volume.ID) {
			unsharedCount++
		}
	}
	require.Equal(t, 2, unsharedCount)
}

func FuzzVolumeList(f *testing.F) {
	for _, volumes := range [][]clustermap.Volume{{{ID: 1}, {ID: 300, State: clustermap.VolumeSealed}}, {{ID: 2}, {ID: 2}}, {{ID: 1, State: 3}}} {
		encoded := msgp.AppendArrayHeader(nil, uint32(len(volumes)))
		for _, volume := range volumes {
			encoded, _ = volume.MarshalMsg(encoded)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var list clustermap.VolumeList
		if _, err := list.UnmarshalMsg(encoded); err == nil {
			require.Equal(t, clustermap.NewVolumeList(list.ListVolumes()...), list)
		}
	})
}
