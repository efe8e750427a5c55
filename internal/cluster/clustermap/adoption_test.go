package clustermap_test

import (
	"fmt"
	"testing"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
)

// Unless the map names a holder, the planner takes the emptied replicas for a collected volume while that holder is down.
func TestAcceptedLossRecordsTheHoldersOfAMovedVolume(t *testing.T) {
	const sealedID = 1
	earlier, holderNames := newPlannedMap(), []string{"added-1", "added-2"}
	recovered := changeMap(earlier, func(draft *clustermap.Draft) {
		draft.AcceptLoss(earlier.GetPosition())
		draft.AdoptVolumes(clustermap.VolumeHolders{sealedID: holderNames})
	})
	var violation error
	if volume := recovered.FindVolume(sealedID); !volume.RefersTo(holderNames[0]) && !volume.RefersTo(holderNames[1]) {
		violation = fmt.Errorf("volume %d lists %v, and refers to none of its holders %v", volume.ID, volume.ListServers(), holderNames)
	}
	knownissue.Check(t, 1439, violation)
}
