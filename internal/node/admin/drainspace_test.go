package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Half of the volumes of storage-3 have their other copy on storage-1, so only storage-2 can take those.
func TestDrainNeedsFreeSpaceOutsideTheHostOfTheOtherCopy(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	checkDrain := func(freeBytes int64) error {
		f.getStorage("storage-1").FreeBytes, f.getStorage("storage-2").FreeBytes = 1<<41, freeBytes
		status := f.buildStatus()
		return status.CheckDrainTargets(status.FindNode("storage-3"))
	}
	require.NoError(t, checkDrain(600<<30))
	require.ErrorContains(t, checkDrain(256<<30), "needs about 512 GiB outside host")
}

func TestDrainingServerWithOpenVolumesKeepsWritesAvailable(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.controller.DrainedNames = []string{"storage-1"}
	f.getStorage("storage-3").FreeBytes = 0
	reportsFailingWrites := func(openVolumeCount int) bool {
		f.getStorage("storage-1").OpenVolumeCount = openVolumeCount
		return slices.ContainsFunc(f.buildStatus().Problems, func(problem Problem) bool { return problem.Kind == KindWritesUnavailable })
	}
	require.False(t, reportsFailingWrites(1))
	require.True(t, reportsFailingWrites(0))
	f.stopNodes("storage-1")
	require.True(t, reportsFailingWrites(1))
}
