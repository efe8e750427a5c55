package storage

import (
	"maps"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// leaseSpaceDivisor is the ratio of the capacity to the free space below which no read lease outlasts storagerpc.ReadLeaseDuration.
const leaseSpaceDivisor = 8

// disconnectionDuration is the time between two applied maps from which a server that has skipped a version may also have missed renewals.
const disconnectionDuration = storagerpc.ReadLeaseDuration / 2

// handleRenewReadLeases delays the deletion of the replicas that a download still needs.
func (t *replicaTable) handleRenewReadLeases(request *storagerpc.ReadLeaseRequest, respond func(*rpc.Empty, error)) {
	t.mutex.Lock()
	now := t.runtime.Now()
	for _, id := range request.Volumes {
		v := t.findVolume(id)
		if v == nil {
			continue
		}
		if v.leaseExpiry = now + storagerpc.ReadLeaseDuration; request.Holder != "" {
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

// hasReadLease reports whether a download may still need v. It requires t.mutex.
func (t *replicaTable) hasReadLease(v *volume) bool {
	now := t.runtime.Now()
	maps.DeleteFunc(v.holders, func(_ string, renewedAt time.Duration) bool { return now-renewedAt >= storagerpc.MaxReadLeaseDuration })
	return now < v.leaseExpiry || len(v.holders) > 0 && t.space.freeBytes >= t.space.capacityBytes/leaseSpaceDivisor
}

// awaitMissedRenewals leases the volumes of the previous map for storagerpc.ReadLeaseDuration, if next ends a partition or a pause.
// That map can arrive before the next renewal. It requires t.mutex.
func (t *replicaTable) awaitMissedRenewals(next *clustermap.Map, now time.Duration) {
	if next.Version == t.getMapVersion()+1 || now-t.mapAppliedAt < disconnectionDuration {
		return
	}
	for _, v := range t.volumes {
		if v.entry != nil {
			v.leaseExpiry = now + storagerpc.ReadLeaseDuration
		}
	}
}
