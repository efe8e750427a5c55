package clustermap_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// Unless the map names a holder, the planner takes the emptied replicas for a collected volume while that holder is down.
func TestAcceptedLossRecordsTheHoldersOfAMovedVolume(t *testing.T) {
	const sealedID = 1 // Its replicas are on a and b.
	for name, testCase := range map[string]struct{ holderNames, absentNames, removedNames, expectedNames, formerNames []string }{
		"unmoved":                 {holderNames: []string{"a", "b", "d"}, expectedNames: []string{"a", "b"}},
		"collected":               {expectedNames: []string{"a", "b"}},
		"one replica moved":       {holderNames: []string{"b", "d"}, expectedNames: []string{"d", "b"}},
		"both replicas moved":     {holderNames: []string{"d", "e"}, expectedNames: []string{"d", "e"}},
		"one holder is absent":    {holderNames: []string{"d"}, absentNames: []string{"e"}, expectedNames: []string{"d", "b"}},
		"a repair was running":    {holderNames: []string{"b", "d"}, absentNames: []string{"a"}, expectedNames: []string{"a", "b"}},
		"both listed are absent":  {holderNames: []string{"d", "e"}, absentNames: []string{"a", "b"}, expectedNames: []string{"d", "b"}, formerNames: []string{"a"}},
		"source is absent":        {holderNames: []string{"d"}, absentNames: []string{"a", "b"}, expectedNames: []string{"d", "b"}, formerNames: []string{"a"}},
		"absent beside emptied":   {holderNames: []string{"d"}, absentNames: []string{"a"}, expectedNames: []string{"a", "d"}},
		"two holders, one absent": {holderNames: []string{"d", "e"}, absentNames: []string{"a"}, expectedNames: []string{"e", "d"}, formerNames: []string{"a"}},
		"one listed was removed":  {holderNames: []string{"b", "d"}, removedNames: []string{"a"}, expectedNames: []string{"a", "b"}},
		"both listed are removed": {holderNames: []string{"d", "e"}, removedNames: []string{"a", "b"}, expectedNames: []string{"d", "b"}, formerNames: []string{"a"}},
		"all holders are absent":  {absentNames: []string{"d", "e"}, removedNames: []string{"a", "b"}, expectedNames: []string{"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			var configured []clustermap.StorageServer
			var remainingNames []string
			for index, name := range []string{"a", "b", "c", "d", "e"} {
				if slices.Contains(testCase.removedNames, name) {
					continue
				}
				configured = append(configured, clustermap.StorageServer{Node: clustermap.Node{Name: name, Host: name}, DiskID: clustermap.DiskID(index + 1)})
				if !slices.Contains(testCase.absentNames, name) {
					remainingNames = append(remainingNames, name)
				}
			}
			earlier := newPlannedMap()
			recovered := changeMap(earlier, func(draft *clustermap.Draft) {
				draft.AcceptLoss(earlier.GetPosition())
				draft.AdoptStorageServers(configured, remainingNames)
				draft.AdoptMovedReplicas(clustermap.VolumeHolders{sealedID: testCase.holderNames}, remainingNames)
			})
			require.Len(t, recovered.StorageServers, 5)
			volume := recovered.FindVolume(sealedID)
			require.Equal(t, testCase.expectedNames, volume.ListServers())
			require.Equal(t, testCase.formerNames, volume.FormerServers)
			for _, server := range recovered.StorageServers {
				require.Equal(t, volume.HasServer(server.Name), volume.IsAssignedTo(server.Name, server.DiskID), server.Name)
				require.False(t, server.Lost, server.Name)
				require.Equal(t, earlier.IsDrained(server.Name), server.Draining, server.Name)
				require.Equal(t, !slices.Contains(remainingNames, server.Name), server.BootID == clustermap.AbsentBootID, server.Name)
			}
		})
	}
}

// The planner gives up a volume as soon as all its servers are down and declared lost.
func TestAcceptedLossRevokesTheDeclaredLossOfANewHolder(t *testing.T) {
	const movedID, laterID = 1, 4
	for _, id := range []clustermap.VolumeID{movedID, laterID} {
		earlier := changeMap(newPlannedMap(), func(draft *clustermap.Draft) {
			draft.DeclareLost("b")
			draft.DeclareLost("c")
		})
		recovered := changeMap(earlier, func(draft *clustermap.Draft) {
			holders := clustermap.VolumeHolders{id: {"c"}}
			draft.AcceptLoss(earlier.GetPosition())
			draft.AdoptMovedReplicas(holders, []string{"a", "b", "c"})
			draft.AdoptVolumes(holders)
		})
		require.True(t, recovered.FindVolume(id).HasServer("c"), "volume=%d", id)
		require.False(t, recovered.FindStorageServer("c").Lost, "volume=%d", id)
		require.True(t, recovered.FindStorageServer("c").Draining, "volume=%d", id)
		require.True(t, recovered.FindStorageServer("b").Lost, "volume=%d", id)
	}
}

// A replica that is assigned to no disk never catches up.
func TestSecondRecoveryListsTheDiskOfAServerThatTheFirstHasLacked(t *testing.T) {
	joined := clustermap.StorageServer{Node: clustermap.Node{Name: "d", Host: "d"}}
	first := changeMap(newPlannedMap(), func(draft *clustermap.Draft) { draft.AdoptStorageServers([]clustermap.StorageServer{joined}, nil) })
	joined.DiskID = 7
	second := changeMap(first, func(draft *clustermap.Draft) {
		draft.AdoptStorageServers([]clustermap.StorageServer{joined}, []string{"d"})
	})
	require.Equal(t, joined.DiskID, second.FindStorageServer("d").DiskID)
}
