package storage

import (
	"maps"
	"time"

	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// holdSpaceDivisor is the ratio of the capacity to the free space below which no hold outlasts storagerpc.HoldDuration.
const holdSpaceDivisor = 8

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

// hasRenewedHold reports whether a gateway that is neither dead nor paused holds v. It requires replicaTable.mutex.
func (v *volume) hasRenewedHold(now time.Duration) bool {
	for _, heldAt := range v.holders {
		if now-heldAt < storagerpc.HoldDuration {
			return true
		}
	}
	return false
}
