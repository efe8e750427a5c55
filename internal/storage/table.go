package storage

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const mapWaitTimeout = time.Second

// replicaTable holds the state of every replica, and applies maps to it. Its mutex also guards the
// fields of each volume, and is never held across a disk operation or a call.
type replicaTable struct {
	runtime sched.Runtime
	logger  *slog.Logger
	watcher clustermap.Watcher
	name    string
	bootID  clustermap.BootID
	// maintenanceWake asks for a round of maintenance.
	maintenanceWake sched.Signal
	// volumeChanged is broadcast when a sealed replica becomes idle, and when a task ends.
	volumeChanged sched.Condition
	// statusChanged is broadcast when isStatusChanged is set.
	statusChanged sched.Condition

	mutex sync.Mutex
	// hasListedVolumes is set once volumes includes those on the disk. No map is applied earlier.
	hasListedVolumes bool
	// clusterMap is the last map that was applied, or nil until the server is ready.
	clusterMap *clustermap.Map
	volumes    []*volume // Sorted by ID.
	space      diskSpace
	statistics Statistics
	// statusCount counts the statuses that were built. isStatusChanged is set by an event for which the planner waits.
	statusCount     uint64
	isStatusChanged bool
	// mapAppliedAt is the Runtime.Now at which clusterMap was applied.
	mapAppliedAt time.Duration
	// scheduled lists the replicas that have changed since the last round of maintenance. nextScanAt is when a round looks at all.
	scheduled  []*volume
	nextScanAt time.Duration
}

// applyMap ignores next unless it is newer than the current map and belongs to this process (R23).
func (t *replicaTable) applyMap(next *clustermap.Map) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasListedVolumes || next == nil || next.Version <= t.getMapVersion() {
		return
	}
	// A map without the name follows a drain, and gives the server no replica.
	if self := next.FindStorageServer(t.name); self == nil && t.clusterMap != nil || self != nil && self.BootID == t.bootID {
		t.updateVolumes(next)
	}
}

// waitForMap returns nil once the server has applied a map whose version is at least minimum.
func (t *replicaTable) waitForMap(minimum clustermap.Version) error {
	t.applyMap(t.watcher.WaitForVersion(minimum, mapWaitTimeout))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getMapVersion() < max(minimum, 1) {
		return fmt.Errorf("%w: map version is %d, expected at least %d", storagerpc.ErrNotReady, t.getMapVersion(), minimum)
	}
	return nil
}

// The methods below require t.mutex.

func (t *replicaTable) getMapVersion() clustermap.Version {
	if t.clusterMap == nil {
		return 0
	}
	return t.clusterMap.Version
}

func (t *replicaTable) recordStatusChange() {
	t.isStatusChanged = true
	t.statusChanged.Broadcast()
}

func (t *replicaTable) searchVolumes(id clustermap.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(t.volumes, id, func(v *volume, id clustermap.VolumeID) int { return cmp.Compare(v.id, id) })
}

// findVolume returns nil if the server has no replica of the volume, or is deleting it.
func (t *replicaTable) findVolume(id clustermap.VolumeID) *volume {
	if index, found := t.searchVolumes(id); found && !t.volumes[index].removed {
		return t.volumes[index]
	}
	return nil
}

// addVolume returns the replica of the volume. A new one is empty, sealed and not caught up.
func (t *replicaTable) addVolume(id clustermap.VolumeID) *volume {
	index, found := t.searchVolumes(id)
	if !found {
		t.volumes = slices.Insert(t.volumes, index, &volume{id: id, verifiedAt: t.runtime.Now()})
	}
	return t.volumes[index]
}

// updateVolumes makes next the current map. A volume that was allocated after this process
// registered is empty when it first appears: no other process acts on a map that lists this one (R23).
func (t *replicaTable) updateVolumes(next *clustermap.Map) {
	now, firstNewVolumeID := t.runtime.Now(), next.NextVolumeID
	if self := next.FindStorageServer(t.name); self != nil {
		firstNewVolumeID = self.FirstVolumeID
	}
	var previous clustermap.VolumeList
	if t.clusterMap != nil {
		previous, firstNewVolumeID = t.clusterMap.Volumes, max(firstNewVolumeID, t.clusterMap.NextVolumeID)
	} else {
		t.recordStatusChange()
		t.nextScanAt = now // The scan reserves the space that the replicas have to fetch.
	}
	t.awaitMissedRenewals(next, now)
	for before, entry := range next.Volumes.IterateChanges(previous) {
		id := cmp.Or(entry, before).ID
		_, isStored := t.searchVolumes(id) // A replica that precedes its volume is from another history (R32).
		if v := t.applyEntry(id, entry); v != nil && id >= firstNewVolumeID && !isStored {
			v.state, v.openAt = stateOpen, now
			if entry.State != clustermap.VolumeOpen {
				v.stopAppends()
			}
		}
	}
	t.clusterMap, t.mapAppliedAt = next, now
}

// applyEntry records that the map has entry, which may be nil, for the volume id. It returns the replica, or nil if the server neither has nor needs one.
func (t *replicaTable) applyEntry(id clustermap.VolumeID, entry *clustermap.Volume) *volume {
	isListed := entry != nil && entry.HasServer(t.name)
	if _, isKnown := t.searchVolumes(id); !isKnown && !isListed {
		return nil
	}
	v := t.addVolume(id)
	if v.isOpenInMap() {
		v.openAt = t.runtime.Now()
	}
	if v.entry, v.listed = entry, isListed; isListed {
		v.assignedAt = max(v.assignedAt, entry.ChangedAt)
	}
	t.scheduleMaintenance(v)
	return v
}

// scheduleMaintenance has v looked at now, and not only by the next scan.
func (t *replicaTable) scheduleMaintenance(v *volume) {
	t.scheduled = append(t.scheduled, v)
	t.maintenanceWake.Notify()
}

// isObsolete reports whether the current map permits deleting the replica.
func (t *replicaTable) isObsolete(v *volume) bool {
	if v.entry == nil {
		// An ID that the map has not allocated yet belongs to a newer map.
		return t.clusterMap != nil && v.id < t.clusterMap.NextVolumeID && !t.hasReadLease(v)
	}
	return t.isMoved(v) && v.handedOverAt == v.entry.ChangedAt
}

// isMoved reports whether the current map keeps the volume on other servers, and no longer needs this replica.
func (t *replicaTable) isMoved(v *volume) bool {
	return v.entry != nil && !v.listed && !t.isFormerServer(v.entry) && v.loadState != catalogUnread && v.entry.ChangedAt > v.assignedAt
}

// isAssigned reports whether the replica is on a disk that was given the volume (R23). A
// replacement of that disk lacks records without any sign of it. Replacements therefore
// prove nothing to each other, until an operator has declared the replaced disks lost and a map has assigned them the volume.
func (t *replicaTable) isAssigned(v *volume) bool {
	self := t.clusterMap.FindStorageServer(t.name)
	if !v.listed {
		return t.isFormerServer(v.entry) && len(v.stored) > 0
	}
	return self != nil && v.entry.IsAssignedTo(self.Name, self.DiskID)
}

// isFormerServer reports whether entry, which may be nil, tells this server to keep a replaced replica (R27).
func (t *replicaTable) isFormerServer(entry *clustermap.Volume) bool {
	return entry != nil && entry.HasFormerServer(t.name)
}

// listPeers returns the other servers that hold the volume's replicas, followed by its former servers.
func (t *replicaTable) listPeers(v *volume) []rpc.Peer {
	if v.entry == nil {
		return nil
	}
	var peers []rpc.Peer
	for _, name := range append(v.entry.ListServers(), v.entry.FormerServers...) {
		if server := t.clusterMap.FindStorageServer(name); server != nil && name != t.name {
			peers = append(peers, server.GetPeer())
		}
	}
	return peers
}

// releaseVolume ends one use of the replica's files.
func (t *replicaTable) releaseVolume(v *volume) {
	if v.userCount--; v.userCount == 0 && v.removed {
		t.scheduleMaintenance(v)
	}
}

// markDamaged schedules the repair of those of the invalid records that the replica should hold.
func (t *replicaTable) markDamaged(v *volume, invalid record.Set) {
	if added := invalid.Intersect(v.stored).Subtract(v.damaged); len(added) > 0 {
		t.logger.Warn("stored records are missing or corrupt", "volume", v.id, "record_count", added.GetCount())
		v.damaged.AddAll(added)
		v.matchesReplicas = false
		v.invalidateCatalog()
		t.scheduleMaintenance(v)
	}
}

// markMissing is markDamaged for records that belong to the volume, even if the replica has never received them.
func (t *replicaTable) markMissing(v *volume, missing record.Set) {
	v.stored.AddAll(missing)
	v.setStored(v.stored)
	t.markDamaged(v, missing)
}

// markIntact records that a read from the disk has verified valid.
func (t *replicaTable) markIntact(v *volume, valid record.Set) {
	if len(valid.Intersect(v.damaged)) > 0 {
		v.damaged, v.lost = v.damaged.Subtract(valid), v.lost.Subtract(valid)
		v.invalidateCatalog()
	}
}

func (t *replicaTable) sumUsage() (usage replicaUsage) {
	for _, v := range t.volumes {
		if usage.usedBytes += v.usedBytes; !v.listed {
			continue
		}
		if usage.maxCapacityBytes = max(usage.maxCapacityBytes, v.entry.CapacityBytes); v.entry.State == clustermap.VolumeCondemned {
			usage.condemnedBytes += v.usedBytes
		}
	}
	return usage
}
