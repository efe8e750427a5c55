package collector

import (
	"cmp"
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// volumeActivity is what the planner has observed of one volume.
type volumeActivity struct {
	// storedBytes is the size of the larger replica.
	storedBytes int64
	// isMeasured is set once a replica has reported its size.
	isMeasured bool
	// firstActive is when the volume was allocated, or last seen empty.
	firstActive clustermap.ClusterTime
	// lastActive is when the volume entered the state in which it was first seen, last grew, or was last in an upload report.
	lastActive clustermap.ClusterTime
	// peakLiveBytes is the highest count of live bytes that this planner has seen.
	peakLiveBytes int64
	// hasCachedObjects is that of the latest counts, and hadCachedObjects is set if that of any was.
	hasCachedObjects, hadCachedObjects bool
	// indexed is what the totals of the volumeTracker include for the volume. Its volume is nil at first.
	indexed candidate
}

// isLeftByCaches reports whether the cutoffs have passed all that caches had in a sealed volume.
func (a volumeActivity) isLeftByCaches() bool {
	return a.hadCachedObjects && !a.hasCachedObjects && a.indexed.volume.State == clustermap.VolumeSealed
}

// volumeTracker follows the maps, the sizes and the counts by their changes, so that a plan reads only the volumes that it may act on.
type volumeTracker struct {
	options *Options
	// startedAt is the time of the first map.
	startedAt clustermap.ClusterTime
	current   *clustermap.Map
	counts    volumeCounts
	// activity has every volume of current.
	activity map[clustermap.VolumeID]volumeActivity
	// changed has the volumes that indexChanges has yet to read.
	changed volumeSet

	// watched has the volumes that isWatched has selected, with isSpaceShort.
	watched      volumeSet
	isSpaceShort bool
	// expiring has, for each class, the sealed volumes with a lifetime, in ascending order.
	expiring [clustermap.ClassCount][]clustermap.VolumeID
	// The totals over all volumes, and the stored bytes of those with a replica on each server.
	storedBytes, liveBytes int64
	serverBytes            map[string]int64
	// thirdCopyBytes is the part of serverBytes in volumes with three replicas.
	thirdCopyBytes map[string]int64
	// relocatingBytes is that of the previous plan.
	relocatingBytes int64
	// movedAt is when a replica last moved, or a storage server was added or drained.
	movedAt clustermap.ClusterTime
}

func newVolumeTracker(options *Options, startedAt clustermap.ClusterTime) *volumeTracker {
	return &volumeTracker{
		options: options, startedAt: startedAt, current: &clustermap.Map{}, counts: volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}},
		activity: map[clustermap.VolumeID]volumeActivity{}, changed: volumeSet{}, watched: volumeSet{},
		serverBytes: map[string]int64{}, thirdCopyBytes: map[string]int64{},
	}
}

// followMap takes the last write of a new volume from the map, so a new planner continues its predecessor's grace periods.
func (t *volumeTracker) followMap(next *clustermap.Map) {
	for before, after := range next.Volumes.IterateChanges(t.current.Volumes) {
		if t.changed[cmp.Or(after, before).ID] = true; before == nil {
			t.activity[after.ID] = volumeActivity{firstActive: after.StateSince, lastActive: after.StateSince}
		} else if after == nil {
			t.addToTotals(t.activity[before.ID].indexed, -1)
			t.setExpiring(t.activity[before.ID].indexed.volume, false)
			delete(t.activity, before.ID)
			delete(t.watched, before.ID)
		} else if !slices.Equal(before.Replicas, after.Replicas) {
			t.movedAt = next.ClusterTime
		}
	}
	if !slices.EqualFunc(next.StorageServers, t.current.StorageServers, func(left, right clustermap.StorageServer) bool {
		return left.Name == right.Name && left.Draining == right.Draining
	}) {
		t.movedAt = next.ClusterTime
	}
	t.current = next
}

// recordWrites dates the last write of the volumes in sizes and in uploadVolumes.
func (t *volumeTracker) recordWrites(sizes map[clustermap.VolumeID]int64, uploadVolumes volumeSet) {
	for id, storedBytes := range sizes {
		volume, observed := t.current.FindVolume(id), t.activity[id]
		if volume == nil {
			continue
		}
		if storedBytes == 0 {
			observed.firstActive = t.current.ClusterTime
		}
		hasGrown := storedBytes > observed.storedBytes && (observed.isMeasured || volume.State == clustermap.VolumeOpen && volume.StateSince >= t.startedAt)
		if hasGrown && volume.State == clustermap.VolumeOpen {
			observed.lastActive = t.current.ClusterTime
		} else if hasGrown { // It grew before its seal.
			observed.lastActive = max(observed.lastActive, volume.StateSince)
		}
		observed.storedBytes, observed.isMeasured = max(observed.storedBytes, storedBytes), true
		t.activity[id], t.changed[id] = observed, true
	}
	for id := range uploadVolumes {
		if observed, isListed := t.activity[id]; isListed {
			observed.lastActive = t.current.ClusterTime
			t.activity[id] = observed
		}
	}
}

// takeCounts brings the counts up to date. No other tracker takes those of table.
func (t *volumeTracker) takeCounts(table *usageTable, shardCount int) {
	maps.Copy(t.changed, table.takeChanges(&t.counts, shardCount))
}

// indexChanges precedes a plan. It reads every volume only if isSpaceShort has changed.
func (t *volumeTracker) indexChanges(isSpaceShort bool) {
	if isSpaceShort != t.isSpaceShort {
		for id := range t.activity {
			t.changed[id] = true
		}
	}
	t.isSpaceShort = isSpaceShort
	for _, id := range slices.Sorted(maps.Keys(t.changed)) {
		if volume := t.current.FindVolume(id); volume != nil {
			t.indexVolume(volume)
		}
	}
	if t.counts.isExact { // Otherwise the peaks have yet to be raised.
		t.changed = volumeSet{}
	}
}

func (t *volumeTracker) indexVolume(volume *clustermap.Volume) {
	observed, counted := t.activity[volume.ID], t.counts.volumes[volume.ID]
	if t.counts.isExact {
		observed.peakLiveBytes = max(observed.peakLiveBytes, counted.LiveBytes)
	}
	observed.hasCachedObjects, observed.hadCachedObjects = counted.HasCachedObjects, observed.hadCachedObjects || counted.HasCachedObjects
	if previous := observed.indexed.volume; previous != nil && previous.Class != volume.Class {
		t.setExpiring(previous, false)
	}
	t.addToTotals(observed.indexed, -1)
	observed.indexed = candidate{volume, observed.storedBytes, counted.LiveBytes}
	t.addToTotals(observed.indexed, 1)
	t.setExpiring(volume, volume.State == clustermap.VolumeSealed && counted.Lifetime > 0)
	if t.activity[volume.ID] = observed; t.isWatched(observed, counted) {
		t.watched[volume.ID] = true
	} else {
		delete(t.watched, volume.ID)
	}
}

// isWatched is false only for a volume that no plan acts on, until it, its size or its counts change.
func (t *volumeTracker) isWatched(observed volumeActivity, counted volumeUsage) bool {
	usage := observed.indexed
	return usage.volume.State != clustermap.VolumeSealed || usage.volume.Demoting || counted.MisplacedBytes != 0 || usage.isSmall() ||
		observed.isLeftByCaches() || usage.hasEnoughGarbage(observed.peakLiveBytes, t.isSpaceShort, t.options)
}

func (t *volumeTracker) addToTotals(usage candidate, sign int64) {
	if usage.volume == nil {
		return
	}
	t.storedBytes, t.liveBytes = t.storedBytes+sign*usage.storedBytes, t.liveBytes+sign*usage.liveBytes
	for _, replica := range usage.volume.Replicas {
		if t.serverBytes[replica.Server] += sign * usage.storedBytes; len(usage.volume.Replicas) == clustermap.MaxReplicaCount {
			t.thirdCopyBytes[replica.Server] += sign * usage.storedBytes
		}
	}
}

func (t *volumeTracker) setExpiring(volume *clustermap.Volume, isExpiring bool) {
	if volume == nil || volume.Class >= clustermap.ClassCount || volume.Class.GetLifetimeClass() < clustermap.ClassExpiring {
		return
	}
	ids := &t.expiring[volume.Class]
	if index, isFound := slices.BinarySearch(*ids, volume.ID); isFound && !isExpiring {
		*ids = slices.Delete(*ids, index, index+1)
	} else if !isFound && isExpiring {
		*ids = slices.Insert(*ids, index, volume.ID)
	}
}

// listWatched returns the watched volumes in the order of their IDs.
func (t *volumeTracker) listWatched() (volumes []*clustermap.Volume) {
	for _, id := range slices.Sorted(maps.Keys(t.watched)) {
		volumes = append(volumes, t.current.FindVolume(id))
	}
	return volumes
}

// sumRepairBytes returns the size of the replicas on the unusable servers of space.
func (t *volumeTracker) sumRepairBytes(space storageSpace) (repairBytes int64) {
	for name, isUnusable := range space.isUnusable {
		if isUnusable {
			repairBytes += t.serverBytes[name]
		}
	}
	return repairBytes
}
