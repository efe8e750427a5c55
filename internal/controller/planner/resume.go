package planner

import (
	"maps"

	"tenure/internal/cluster/clustermap"
)

// resumedCopies has, for each volume whose interrupted copy was resumed, the size that the target had then.
// A copy of a large volume takes minutes, so a failed call or a new controller must not start it again elsewhere.
type resumedCopies map[clustermap.VolumeID]int64

// selectTarget returns the one of candidates that has most of an interrupted copy of volume, and space for the rest. It returns
// nil if there is none, or if that copy has not grown since it was last resumed, as when its server cannot reach the source.
func (r resumedCopies) selectTarget(candidates []*serverState, volume *clustermap.Volume) (target *serverState) {
	var copiedBytes int64
	for _, server := range candidates {
		replica := server.findReplica(volume.ID)
		if replica != nil && replica.Unlisted && replica.UsedBytes > copiedBytes && server.getAvailableBytes() >= volume.CapacityBytes-replica.UsedBytes {
			target, copiedBytes = server, replica.UsedBytes
		}
	}
	if target == nil || r[volume.ID] == copiedBytes {
		return nil
	}
	r[volume.ID] = copiedBytes
	return target
}

// forgetFinished removes the volumes that have no pending move.
func (r resumedCopies) forgetFinished(moves []pendingMove) {
	isPending := make(volumeSet, len(moves))
	for _, move := range moves {
		isPending[move.volume.ID] = true
	}
	maps.DeleteFunc(r, func(id clustermap.VolumeID, _ int64) bool { return !isPending[id] })
}
