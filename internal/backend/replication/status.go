package replication

import (
	"slices"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

type counters struct {
	putCount, putBytes, getCount, listCount, deletedKeyCount atomic.Int64
	commitCount, refusedWriteCount, purgedTombstoneCount     atomic.Int64
	fetchedKeyCount, fetchedBytes                            atomic.Int64
}

// Statistics holds totals since the start.
type Statistics struct {
	PutCount             int64
	PutBytes             int64
	GetCount             int64
	ListCount            int64
	DeletedKeyCount      int64
	CommitCount          int64
	RefusedWriteCount    int64
	PurgedTombstoneCount int64
}

// GetStatistics returns a snapshot of the counters.
func (s *Server) GetStatistics() Statistics {
	return Statistics{
		PutCount:             s.counters.putCount.Load(),
		PutBytes:             s.counters.putBytes.Load(),
		GetCount:             s.counters.getCount.Load(),
		ListCount:            s.counters.listCount.Load(),
		DeletedKeyCount:      s.counters.deletedKeyCount.Load(),
		CommitCount:          s.counters.commitCount.Load(),
		RefusedWriteCount:    s.counters.refusedWriteCount.Load(),
		PurgedTombstoneCount: s.counters.purgedTombstoneCount.Load(),
	}
}

func (s *Server) countKeys() (total keyCounts) {
	for _, replica := range s.groups {
		counts := replica.getCounts()
		total.values += counts.values
		total.tombstones += counts.tombstones
		total.corruptValues += counts.corruptValues
	}
	return total
}

// estimateSlotBytes divides indexBytes among the slots by their numbers of values.
func (s *Server) estimateSlotBytes(indexBytes int64) (slotBytes [backendrpc.SlotCount]int64) {
	var valueCount int64
	for slot := range slotBytes {
		slotBytes[slot] = s.groups[placement.GetGroupID(backend.ClassIndex, slot)].getCounts().values
		valueCount += slotBytes[slot]
	}
	for slot := range slotBytes {
		slotBytes[slot] *= indexBytes / max(valueCount, 1)
	}
	return slotBytes
}

// GetStatus returns the reply of backendrpc.GetStatus. It never blocks.
func (s *Server) GetStatus() backendrpc.Status {
	usage, current := s.store.GetUsage(), s.view.Load()
	status := backendrpc.Status{
		Name: s.self.Name, FetchedKeyCount: s.counters.fetchedKeyCount.Load(), FetchedBytes: s.counters.fetchedBytes.Load(),
		DiskUsedBytes: usage.UsedBytes, DiskAvailableBytes: usage.AvailableBytes, IsSpaceLow: usage.Level >= backend.SpaceLow, DiskError: s.store.describeError(),
	}
	counts := s.countKeys()
	status.KeyCount, status.TombstoneCount, status.CorruptKeyCount = counts.values, counts.tombstones, counts.corruptValues
	status.IsSpaceExhausted = usage.Level >= backend.SpaceExhausted
	status.SpareBytes, status.SlotBytes = usage.SpareBytes, s.estimateSlotBytes(usage.ValueBytes)
	if current.selfIndex < 0 {
		if names := s.awaitedServers.Load(); names != nil && current.Version == 0 {
			status.AwaitedPeers = *names
		}
		return status
	}
	status.Layout, status.LayoutVersion = current.Layout, current.Version
	status.HasUnrecordedLabels = current.Servers[current.selfIndex].Host != s.self.Host || current.Servers[current.selfIndex].Zone != s.self.Zone
	status.SlotCount, status.IsRefilling = current.CountSlots(current.selfIndex), current.isRefilling()
	for _, set := range current.activeSets {
		set.addStatus(&status, current)
		if names := set.listDisksWithoutImport(current); len(names) > 0 {
			status.BlockingServers, status.IsRefilling, status.LacksImports = append(status.BlockingServers, names...), true, true
		}
	}
	// Without a group, no peer has confirmed the layout, which may be from an old disk.
	if latest, _ := s.directory.GetPlacement(); status.GroupCount == 0 && (!s.directory.IsLayoutConfirmed() || latest.Version > current.Version) || s.directory.IsUnknownToOthers() {
		status.IsLayoutUnconfirmed = true
	}
	s.addRefusedLayout(&status, current)
	for _, names := range []*[]string{&status.FailingPeers, &status.AwaitedPeers, &status.ExcludedPeers, &status.BlockingServers, &status.DivergedPeers, &status.ConflictingPeers} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
	return status
}

func (r *replicaSet) addStatus(status *backendrpc.Status, current *view) {
	membership, groups := r.membership.Load(), current.setGroups[r.members]
	status.GroupCount += len(groups)
	for _, replica := range groups {
		if r.getServingBootID(replica.id) != 0 && !r.lacksCompletedImport(current, replica) {
			status.CaughtUpGroupCount++
		}
	}
	if !r.isCaughtUp(membership) {
		status.BlockingServers = append(status.BlockingServers, r.listBlockingDisks(membership, current)...)
		status.IsEmptyRecoverySource = status.IsEmptyRecoverySource || r.isEmptyRecoverySource(membership)
		if r.havePeersDiverged() {
			status.ConflictingPeers = append(status.ConflictingPeers, r.peers[0].name, r.peers[1].name)
		}
	}
	if err := r.getSwitchRefusal(current); err != nil {
		status.SwitchRefusal = err.Error()
	}
	status.RefusesGrowth = status.RefusesGrowth || r.getSpaceLevel() >= backend.SpaceLow
	status.RefusesDeletes = status.RefusesDeletes || r.getSpaceLevel() >= backend.SpaceExhausted
	for _, remote := range r.peers {
		isFailing := remote.getState().isFailing
		if isFailing {
			status.FailingPeers = append(status.FailingPeers, remote.name)
		}
		if isFailing && !r.isCaughtUp(membership) && !r.canSkipPeer(membership, remote) {
			status.AwaitedPeers = append(status.AwaitedPeers, remote.name)
		}
		if remote.getState().hasDiverged && !r.isCaughtUp(membership) {
			status.DivergedPeers = append(status.DivergedPeers, remote.name)
		}
		if current.isCovered(remote.name) {
			status.ExcludedPeers = append(status.ExcludedPeers, remote.name)
		}
	}
}

// isCovered reports whether every replica set that holds keys and includes the server with name covers its exclusion.
func (v *view) isCovered(name string) bool {
	isCovered := false
	for _, set := range v.activeSets {
		if position := set.members.FindPosition(v.FindServer(name)); position >= 0 && len(v.setGroups[set.members]) > 0 {
			if isCovered = set.membership.Load().IsCovered[position]; !isCovered {
				return false
			}
		}
	}
	return isCovered
}
