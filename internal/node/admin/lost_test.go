package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func TestRunningServerIsDrainedOnlyOnceItHasReportedItsVolumes(t *testing.T) {
	for name, test := range map[string]struct {
		edit      func(*fixture)
		isDrained bool
	}{
		"it has reported": {func(*fixture) {}, true},
		"it is stopped":   {func(f *fixture) { f.stopNodes("storage-4") }, true},
		"it has no map":   {func(f *fixture) { f.getStorage("storage-4").Reachable = false }, false},
		"it has not registered": {func(f *fixture) {
			f.controller.StorageServers = slices.DeleteFunc(f.controller.StorageServers, func(server controllerrpc.StorageStatus) bool { return server.Server.Name == "storage-4" })
		}, false},
	} {
		f := newFixture(t, shape{3, 3, 4, 3, 4})
		f.current.Volumes, f.controller.DrainedNames, f.getStorage("storage-4").VolumeCount = clustermap.VolumeList{}, []string{"storage-4"}, 0
		test.edit(f)
		node := f.buildStatus().FindNode("storage-4")
		require.Equal(t, test.isDrained, node.State == StateDrained, name)
		require.Equal(t, test.isDrained, node.SafeToStop, name)
	}
}

func TestRecordsThatAreInvalidInBothCopiesNameTheCommand(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.controller.Volumes.DamagedCount, f.getStorage("storage-2").UnreadVolumeCount = 1, 1
	require.Contains(t, f.buildStatus().FindProblem(KindVolumesDamaged).Message, "tenure drain storage-2 --lost")
}

func TestDrainNeedsFreeSpaceOnTheOtherServers(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	checkDrain := func() error {
		status := f.buildStatus()
		return status.CheckDrainTargets(status.FindNode("storage-3"))
	}
	require.NoError(t, checkDrain())
	f.getStorage("storage-1").FreeBytes, f.getStorage("storage-2").FreeBytes = 1<<38, 1<<38
	require.ErrorContains(t, checkDrain(), "needs 1.0 TiB on the other storage servers, and they have 512 GiB free")
	f.stopNodes("storage-3")
	require.NoError(t, checkDrain())
}
