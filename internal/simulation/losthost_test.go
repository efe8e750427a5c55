package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// The final check accepts a replica on a lost host only if every surviving host has an intact copy (bug 1220).
func TestFinalCheckAcceptsOnlyAnIrreplaceableCopyOnALostHost(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ hostCount, copyCount int }{{3, 2}, {3, 3}, {4, 3}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			runConversionTest(t, testCase.hostCount, func(f *conversionFixture) {
				f.setCopies(mainBucket, testCase.copyCount)
				name := f.putInto(mainBucket)
				volumeID := f.getPiece(name).Volume
				getVolume := func() *clustermap.Volume { return f.maps.latest.FindVolume(volumeID) }
				var holders []*node
				for _, n := range f.servers {
					if getVolume().HasServer(n.name) {
						holders = append(holders, n)
					}
				}
				require.Len(t, holders, testCase.copyCount)
				lost := holders[0]
				f.cutPower(lost)
				f.lostHost = lost.getHost()
				f.waitForCondition("the server has failed", func() bool { return f.maps.latest.FindStorageServer(lost.name).Failed })
				hasTarget := testCase.hostCount > testCase.copyCount
				require.NoError(t, f.waitForSuccess("reading every copy", func() error { return f.verifyCopies(name) }))
				require.Equal(t, !hasTarget, getVolume().HasServer(lost.name))
				require.Equal(t, min(testCase.copyCount, testCase.hostCount-1)+1, f.countDiskCopies(name), "the count includes the lost disk")
				if !hasTarget {
					f.waitForCondition("the status reports the pending copy", func() bool { return f.getStatus().Volumes.PendingCopyCount > 0 })
				}

				restart := f.cutPower(holders[1])
				require.ErrorContains(t, f.verifyCopies(name), holders[1].name)
				restart()
			})
		})
	}
}
