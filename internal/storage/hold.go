package storage

import (
	"maps"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// holdSpaceDivisor is the ratio of the capacity to the free space below which no hold outlasts storagerpc.HoldDuration.
const holdSpaceDivisor = 8

// disconnectionDuration is the time between two applied maps from which a server that has skipped a version may also have missed holds.
const disconnectionDuration = storagerpc.HoldDuration / 2

// handleHold delays the deletion of the replicas that a download still needs.
func (t *replicaTable) handleHold(request *storagerpc.HoldRequest, respond func(*rpc.Empty, error)) {
	t.mutex.Lock()
	now := t.runtime.Now()
	for _, id := range request.Volumes {
		v := t.findVolume(id)
		if v == nil {
			continue
		}
		if v.heldUntil = now + storagerpc.HoldDuration; request.Holder != "" {
			if v.holders == nil {
				v.holders = map[string]time.Duration{}
			}
			v.holders[request.Holder] = now
		}
	}
	for _, id := range request.Released {
		if v := t.findVolume(id); v != nil {
			delete(v.holders, request.Holder)
		}
	}
	t.mutex.Unlock()
	respond(&rpc.Empty{}, nil)
}

// isHeld reports whether a download may still need v. It requires t.mutex.
func (t *replicaTable) isHeld(v *volume) bool {
	now := t.runtime.Now()
	maps.DeleteFunc(v.holders, func(_ string, heldAt time.Duration) bool { return now-heldAt >= storagerpc.MaxHoldDuration })
	return now < v.heldUntil || len(v.holders) > 0 && t.space.freeBytes >= t.space.capacityBytes/holdSpaceDivisor
}

// awaitMissedHolds holds the volumes of the previous map for storagerpc.HoldDuration, if next ends a partition or a pause.
// That map can arrive before the next renewal. It requires t.mutex.
func (t *replicaTable) awaitMissedHolds(next *clustermap.Map, now time.Duration) {
	if next.Version == t.getMapVersion()+1 || now-t.mapAppliedAt < disconnectionDuration {
		return
	}
	for _, v := range t.volumes {
		if v.entry != nil {
			v.heldUntil = now + storagerpc.HoldDuration
		}
	}
}
