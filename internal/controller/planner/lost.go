package planner

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// listHolders returns the servers that may hold records of volume: its replicas, and then its former servers.
func (v storageView) listHolders(volume *clustermap.Volume) serverList {
	return slices.Concat(v.getReplicas(volume), v.findServers(volume.FormerServers))
}

// isUnread reports whether holder, or a disk that it has replaced, may have records of volume that the replicas cannot fetch (R23, R27).
func (v storageView) isUnread(volume *clustermap.Volume, holder *serverState) bool {
	if volume.HasFormerServer(holder.Name) || !holder.isHealthy() {
		return true
	}
	replica := holder.findReplica(volume.ID)
	// A replica that no disk was assigned has replaced none.
	hasAssignedDisk := volume.IsAssignedTo(holder.Name, holder.DiskID) || volume.IsAssignedTo(holder.Name, clustermap.NoDisk)
	return !hasAssignedDisk && replica != nil && (!replica.CaughtUp || replica.HasLostRecords)
}

// listUnreadHolders returns the servers that an operator must declare lost to give up the missing records of volume.
// If no disk is absent, those are the replicas, on each of which the records are corrupt.
func (v storageView) listUnreadHolders(volume *clustermap.Volume) serverList {
	unread := v.listHolders(volume).filterServers(func(holder *serverState) bool { return v.isUnread(volume, holder) })
	if replicas := v.getReplicas(volume); len(unread) == 0 && replicas.haveLostRecords(volume.ID) {
		return replicas
	}
	return unread
}

// listUnreadNames returns the names of listUnreadHolders, sorted.
func (v storageView) listUnreadNames(volume *clustermap.Volume) []string {
	return slices.Sorted(slices.Values(v.listUnreadHolders(volume).listNames()))
}

// listHandovers returns for each volume the running servers that have yet to offer their records
// to the listed replicas. A server that cannot read them counts only while they may be the last copy, and it is not declared lost.
func (v storageView) listHandovers(current *clustermap.Map) map[clustermap.VolumeID]serverList {
	senders := map[clustermap.VolumeID]serverList{}
	for _, server := range v.servers {
		if !server.isReady() {
			continue
		}
		for _, handover := range server.status.Handovers {
			volume := current.FindVolume(handover.Volume)
			if volume == nil {
				continue
			}
			mayBeLastCopy := volume.Lost || !v.getReplicas(volume).hasCompleteReplica(volume.ID)
			if !handover.Unreadable && !server.hasFailedDisk() || mayBeLastCopy && !server.Lost {
				senders[volume.ID] = append(senders[volume.ID], server)
			}
		}
	}
	return senders
}

// isCollected reports whether all replicas of volume are empty after an accepted loss, which has given up its records (R2, R32).
func (v storageView) isCollected(volume *clustermap.Volume) bool {
	isEmpty := func(server *serverState) bool {
		return server.isHealthy() && server.status.MapVersion >= volume.ChangedAt &&
			server.findReplica(volume.ID) != nil && server.findReplica(volume.ID).MayBeCollected
	}
	return volume.State != clustermap.VolumeOpen && !volume.Lost && !volume.IsUnmerged() && v.getReplicas(volume).matchesAll(isEmpty)
}

// mayHaveMoved reports whether volume precedes an accepted loss, and no replica is known to have records of it.
// The abandoned history may then have moved it to any server, which hands it over only once it is healthy (R32).
func (v storageView) mayHaveMoved(volume *clustermap.Volume) bool {
	hasRecords := func(server *serverState) bool {
		if !server.isHealthy() {
			return false
		}
		replica := server.findReplica(volume.ID)
		return replica == nil || replica.CaughtUp && !replica.MayBeCollected
	}
	return volume.ID < v.lossAcceptedBelow && !volume.Lost && !v.getReplicas(volume).matchesAny(hasRecords)
}

// listUnlistedHolders returns the servers to which volume may have moved, and which have neither reported their handovers nor been declared lost (R2).
func (v storageView) listUnlistedHolders(volume *clustermap.Volume) serverList {
	if !v.mayHaveMoved(volume) {
		return nil
	}
	return serverList(v.servers).filterServers(func(server *serverState) bool {
		return !server.isHealthy() && !server.Lost && !volume.RefersTo(server.Name)
	})
}

// mayNeedUnlistedHolders reports whether mayHaveMoved may hold for any volume. candidates is the result of listRepairCandidates.
func (v storageView) mayNeedUnlistedHolders(candidates []*clustermap.Volume) bool {
	isUnreported := func(server *serverState) bool { return server.status == nil && !server.isDown() } // Its volumes are no candidates.
	return v.lossAcceptedBelow > 0 && (slices.ContainsFunc(v.servers, isUnreported) || slices.ContainsFunc(candidates, v.mayHaveMoved))
}

// planLostVolume returns nil unless volume has no complete replica, and every unread server is declared lost (R2).
// If no replica is left, the transition gives the volume empty replicas, which answer that its records are lost.
func (v storageView) planLostVolume(volume *clustermap.Volume, drawRandom func() uint64) transition {
	replicas := v.getReplicas(volume)
	if volume.State == clustermap.VolumeOpen || replicas.hasCompleteReplica(volume.ID) || len(v.listUnlistedHolders(volume)) > 0 {
		return nil
	}
	for _, holder := range v.listHolders(volume) {
		if !holder.isOffline() && (!holder.isReady() || holder.status.MapVersion < volume.ChangedAt) {
			return nil
		}
	}
	unread := v.listUnreadHolders(volume).listEntries()
	if len(unread) == 0 && !volume.Lost || slices.ContainsFunc(unread, func(server clustermap.StorageServer) bool { return !server.Lost }) {
		return nil
	}
	servers := replicas.listEntries()
	if replicas.matchesAll((*serverState).isOffline) {
		targets := slices.DeleteFunc(slices.Clone(v.usable), func(server *serverState) bool { return volume.RefersTo(server.Name) })
		if spansTwoHosts(targets) {
			servers = drawReplicas(targets, nil, clustermap.MinReplicaCount, drawRandom).listEntries()
		}
	}
	if lost := volume.GetLostVolume(servers); lost.Equal(volume) {
		return nil
	}
	return func(draft *clustermap.Draft) { draft.MarkVolumeLost(*volume, unread, servers) }
}
