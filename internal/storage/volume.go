package storage

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
)

type loadState uint8

const (
	loaded         loadState = iota // stored is complete.
	manifestUnread                  // The volume was found on disk at start.
	scanRequired                    // The volume has no valid manifest.
)

// volume is the state of one replica. Server.mutex guards its fields.
type volume struct {
	id clustermap.VolumeID
	// entry is the volume in the current map, or nil.
	entry *clustermap.Volume
	// listed is set if entry names this server.
	listed bool
	// assignedAt is the highest ChangedAt under which this server was listed or was asked to copy.
	assignedAt clustermap.Version
	// handedOverAt is the latest ChangedAt under which both listed replicas had every record of this one.
	handedOverAt clustermap.Version
	// openAt is when the replica last saw the volume open in its map.
	openAt time.Duration

	loadState     loadState
	sealed        bool
	caughtUp      bool
	manifestSaved bool
	// matchesPartner is set once the replica has all that its partner can read, although it awaits the former server.
	matchesPartner bool
	// verifiedAt is when the last complete scrub of the replica started, or when this process added the replica.
	verifiedAt time.Duration
	// heldUntil delays the deletion of a volume that the map has dropped, for downloads in progress.
	heldUntil time.Duration
	// removed is set once deletion has begun. No disk operation starts afterwards.
	removed bool

	// stored holds the records that were synced, and damaged those of them that have since failed to verify.
	stored    record.Set
	damaged   record.Set
	usedBytes int64
	// expectedBytes is the size that the running copy or catch-up leads to.
	expectedBytes int64

	writeQueues        map[uint64]*writeQueue
	tails              map[uint64]*extentTail // Of the extents that this process has appended to.
	pendingAppendCount int
	// userCount counts the reads and write queues that may have a file open.
	userCount int

	// taskRunning is set while a maintenance task or a copy runs. They exclude each other.
	taskRunning  bool
	retryAt      time.Duration
	failureCount int
	copyProgress copyProgress
}

func (v *volume) isOpenInMap() bool { return v.listed && v.entry.State == clustermap.VolumeOpen }

func (v *volume) setStored(stored record.Set) {
	v.stored, v.usedBytes = stored, stored.GetCount()*record.Size
}

// The methods below require Server.mutex.

func (s *Server) searchVolumes(id clustermap.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(s.volumes, id, func(v *volume, id clustermap.VolumeID) int { return cmp.Compare(v.id, id) })
}

// findVolume returns nil if the server has no replica of the volume, or is deleting it.
func (s *Server) findVolume(id clustermap.VolumeID) *volume {
	if index, found := s.searchVolumes(id); found && !s.volumes[index].removed {
		return s.volumes[index]
	}
	return nil
}

// addVolume returns the replica of the volume. A new one is empty, sealed and not caught up.
func (s *Server) addVolume(id clustermap.VolumeID) *volume {
	index, found := s.searchVolumes(id)
	if !found {
		s.volumes = slices.Insert(s.volumes, index, &volume{id: id, sealed: true, verifiedAt: s.runtime.Now()})
	}
	return s.volumes[index]
}

// updateVolumes makes next the current map. A volume that was allocated after this process
// registered is empty when it first appears: no other process acts on a map that lists this one (R23).
func (s *Server) updateVolumes(next *clustermap.Map) {
	now, firstNewVolumeID := s.runtime.Now(), next.NextVolumeID
	if self := next.FindStorageServer(s.dependencies.Name); self != nil {
		firstNewVolumeID = self.FirstVolumeID
	}
	if s.clusterMap != nil {
		firstNewVolumeID = max(firstNewVolumeID, s.clusterMap.NextVolumeID)
	}
	for _, v := range s.volumes {
		if v.isOpenInMap() {
			v.openAt = now
		}
		v.entry, v.listed = next.FindVolume(v.id), false
	}
	for index := range next.Volumes {
		entry := &next.Volumes[index]
		if entry.Servers[0] != s.dependencies.Name && entry.Servers[1] != s.dependencies.Name {
			continue
		}
		v := s.addVolume(entry.ID)
		v.entry, v.listed, v.assignedAt = entry, true, max(v.assignedAt, entry.ChangedAt)
		if entry.ID >= firstNewVolumeID && v.loadState == loaded {
			v.caughtUp, v.sealed, v.openAt = true, entry.State != clustermap.VolumeOpen, now
			v.tails = map[uint64]*extentTail{}
		}
	}
	s.clusterMap = next
	s.maintenanceWake.Notify()
}

// isObsolete reports whether the current map permits deleting the replica.
func (s *Server) isObsolete(v *volume) bool {
	if v.entry == nil {
		// An ID that the map has not allocated yet belongs to a newer map.
		return s.clusterMap != nil && v.id < s.clusterMap.NextVolumeID && s.runtime.Now() >= v.heldUntil
	}
	return s.isMoved(v) && v.handedOverAt == v.entry.ChangedAt
}

// isMoved reports whether the current map keeps the volume on other servers, and no longer needs this replica.
func (s *Server) isMoved(v *volume) bool {
	return v.entry != nil && !v.listed && !s.isFormerServer(v.entry) && v.loadState != manifestUnread && v.entry.ChangedAt > v.assignedAt
}

// isAssigned reports whether the replica is on a disk that was given the volume (R23). A
// replacement of that disk lacks records without any sign of it. Two replacements therefore
// prove nothing to each other, unless an operator has declared a replaced disk lost.
func (s *Server) isAssigned(v *volume) bool {
	self := s.clusterMap.FindStorageServer(s.dependencies.Name)
	if !v.listed {
		return s.isFormerServer(v.entry) && len(v.stored) > 0
	}
	return self != nil && (self.Lost || v.entry.IsAssignedTo(self.Name, self.DiskID))
}

// isFormerServer reports whether entry, which may be nil, tells this server to keep a replaced replica (R27).
func (s *Server) isFormerServer(entry *clustermap.Volume) bool {
	return entry != nil && entry.FormerServer == s.dependencies.Name
}

// listPeers returns the other servers that hold the volume's replicas.
func (s *Server) listPeers(v *volume) []rpc.Peer {
	if v.entry == nil {
		return nil
	}
	var peers []rpc.Peer
	for _, name := range [...]string{v.entry.Servers[0], v.entry.Servers[1], v.entry.FormerServer} {
		if server := s.clusterMap.FindStorageServer(name); server != nil && name != s.dependencies.Name {
			peers = append(peers, server.GetPeer())
		}
	}
	return peers
}

// releaseVolume ends one use of the replica's files.
func (s *Server) releaseVolume(v *volume) {
	if v.userCount--; v.userCount == 0 && v.removed {
		s.maintenanceWake.Notify()
	}
}

// markDamaged schedules the repair of those of the invalid records that the replica should hold.
func (s *Server) markDamaged(v *volume, invalid record.Set) {
	if added := invalid.Subtract(invalid.Subtract(v.stored)).Subtract(v.damaged); len(added) > 0 {
		s.dependencies.Logger.Warn("stored records are missing or corrupt", "volume", v.id, "record_count", added.GetCount())
		v.damaged.AddAll(added)
		v.matchesPartner = false
		s.maintenanceWake.Notify()
	}
}
