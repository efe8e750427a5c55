package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// planMoves returns the pending moves of sealed volumes on replicaNames, whose IDs start at 1, once the servers downNames are down.
func planMoves(view storageView, downNames []string, replicaNames ...[]string) []pendingMove {
	for _, name := range downNames {
		view.byName[name].failedPollCount = downPollCount
	}
	view.usable = serverList(view.servers).filterServers((*serverState).acceptsVolumes)
	current := &clustermap.Map{}
	for index, names := range replicaNames {
		volume := clustermap.Volume{ID: clustermap.VolumeID(index + 1), State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas(names...)}
		volume.Class = volume.Class.WithCopyCount(len(names))
		current.Volumes = current.Volumes.PutVolume(volume)
	}
	return repairPolicy{view: view}.listPendingMoves(current.Volumes.IterateVolumes())
}

func TestRepairTakesTheVolumesWithTheFewestCopiesFirst(t *testing.T) {
	view := newStorageView(8, 8, 1)
	view.byName["7"].Draining = true
	moves := planMoves(view, []string{"0", "1"}, []string{"7", "2"}, []string{"0", "2", "3"}, []string{"0", "1", "2"}, []string{"1", "4"}, []string{"4", "5"})
	var order []clustermap.VolumeID
	for _, move := range moves {
		order = append(order, move.volume.ID)
	}
	require.Equal(t, []clustermap.VolumeID{3, 4, 2, 1}, order)
}

// Host 0 is lost with both of its servers, and host 1 has one left.
func TestReplicaWithoutATargetDoesNotBlockTheRepairOfAnother(t *testing.T) {
	view := newStorageView(6, 3, 1)
	moves := planMoves(view, []string{"0", "3", "1"}, []string{"0", "1", "2"})
	require.Len(t, moves, 1)
	require.Equal(t, "1", moves[0].previous.Name)
	require.True(t, moves[0].acceptsTarget(view.byName["4"]))
	require.Equal(t, []string{"2"}, moves[0].listSources().listNames())
}

// A server's zone is its name modulo 3.
func TestOneOfTwoReplicasInAZoneMovesToTheUnusedZone(t *testing.T) {
	view := newStorageView(9, 9, 3)
	view.byName["1"].status.FreeBytes, view.byName["3"].status.FreeBytes = 1<<30, 1<<35
	moves := planMoves(view, nil, []string{"1", "0", "3"}, []string{"0", "1", "2"})
	require.Len(t, moves, 1)
	require.Equal(t, "3", moves[0].previous.Name)
	require.Equal(t, []string{"2", "5", "8"}, serverList(view.servers).filterServers(moves[0].acceptsTarget).listNames())
	require.Empty(t, planMoves(newStorageView(6, 6, 2), nil, []string{"0", "1", "2"}), "no third zone exists")
}

func TestDrainOfThreeReplicasNeedsSpaceOutsideBothKeptHosts(t *testing.T) {
	view := newStorageView(4, 4, 1)
	drained := view.byName["0"]
	drained.Draining, drained.status.UsedBytes, drained.status.ListedVolumeCount = true, 1<<30, 1
	moves := planMoves(view, nil, []string{"0", "1", "2"})
	view.usable = view.servers[1:]
	require.Len(t, repairPolicy{view: view}.omitOversizedDrains(moves), 1)
	view.byName["3"].status.FreeBytes = 1 << 20
	require.Empty(t, repairPolicy{view: view}.omitOversizedDrains(moves))
}
