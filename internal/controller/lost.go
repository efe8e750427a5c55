package controller

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// listHolders returns the servers that may hold records of volume: its replicas, and then its former server.
func (v storageView) listHolders(volume *clustermap.Volume) []*serverState {
	first, second := v.getReplicas(volume)
	if volume.FormerServer == "" {
		return []*serverState{first, second}
	}
	return []*serverState{first, second, v.byName[volume.FormerServer]}
}

// isUnread reports whether holder, or a disk that it has replaced, may have records of volume that the replicas cannot fetch (R23, R27).
func (v storageView) isUnread(volume *clustermap.Volume, holder *serverState) bool {
	if holder.Name == volume.FormerServer || !holder.isHealthy() {
		return true
	}
	replica := holder.findReplica(volume.ID)
	// A replica that no disk was assigned has replaced none.
	hasAssignedDisk := volume.IsAssignedTo(holder.Name, holder.DiskID) || volume.IsAssignedTo(holder.Name, clustermap.NoDisk)
	return !hasAssignedDisk && replica != nil && (!replica.CaughtUp || replica.HasLostRecords)
}

// listUnreadHolders returns the servers that an operator must declare lost to give up the missing records of volume.
// If no disk is absent, those are the two on which the records are corrupt.
func (v storageView) listUnreadHolders(volume *clustermap.Volume) []*serverState {
	unread := slices.DeleteFunc(v.listHolders(volume), func(holder *serverState) bool { return !v.isUnread(volume, holder) })
	if first, second := v.getReplicas(volume); len(unread) == 0 && first.hasLostRecords(volume.ID) && second.hasLostRecords(volume.ID) {
		return []*serverState{first, second}
	}
	return unread
}

// listUnreadNames returns the names of listUnreadHolders, sorted.
func (v storageView) listUnreadNames(volume *clustermap.Volume) (names []string) {
	for _, holder := range v.listUnreadHolders(volume) {
		names = append(names, holder.Name)
	}
	slices.Sort(names)
	return names
}

// listHandovers returns for each volume the running servers that have yet to offer their records
// to the listed replicas. A server that cannot read them counts only while they may be the last copy, and it is not declared lost.
func (v storageView) listHandovers(current *clustermap.Map) map[clustermap.VolumeID][]*serverState {
	senders := map[clustermap.VolumeID][]*serverState{}
	for _, server := range v.servers {
		if !server.isReady() {
			continue
		}
		for _, handover := range server.status.Handovers {
			volume := current.FindVolume(handover.Volume)
			if volume == nil {
				continue
			}
			first, second := v.getReplicas(volume)
			mayBeLastCopy := volume.Lost || !first.isReplicaComplete(volume.ID) && !second.isReplicaComplete(volume.ID)
			if !handover.Unreadable && !server.hasFailedDisk() || mayBeLastCopy && !server.Lost {
				senders[volume.ID] = append(senders[volume.ID], server)
			}
		}
	}
	return senders
}

// isCollected reports whether both replicas of volume are empty after an accepted loss, which has given up its records (R2, R32).
func (v storageView) isCollected(volume *clustermap.Volume) bool {
	isEmpty := func(server *serverState) bool {
		return server.isHealthy() && server.status.MapVersion >= volume.ChangedAt && server.findReplica(volume.ID) != nil && server.findReplica(volume.ID).MayBeCollected
	}
	first, second := v.getReplicas(volume)
	return volume.State != clustermap.VolumeOpen && !volume.Lost && volume.FormerServer == "" && isEmpty(first) && isEmpty(second)
}

// planLostVolume returns nil unless volume has no complete replica, and every unread server is declared lost (R2).
// If neither replica is left, the transition gives the volume empty replicas, which answer that its records are lost.
func (v storageView) planLostVolume(volume *clustermap.Volume, drawRandom func() uint64) transition {
	first, second := v.getReplicas(volume)
	if volume.State == clustermap.VolumeOpen || first.isReplicaComplete(volume.ID) || second.isReplicaComplete(volume.ID) {
		return nil
	}
	for _, holder := range v.listHolders(volume) {
		if !holder.isOffline() && (!holder.isReady() || holder.status.MapVersion < volume.ChangedAt) {
			return nil
		}
	}
	var unread []clustermap.StorageServer
	for _, holder := range v.listUnreadHolders(volume) {
		unread = append(unread, holder.StorageServer)
	}
	if len(unread) == 0 && !volume.Lost || slices.ContainsFunc(unread, func(server clustermap.StorageServer) bool { return !server.Lost }) {
		return nil
	}
	replicas := [2]clustermap.StorageServer{first.StorageServer, second.StorageServer}
	if first.isOffline() && second.isOffline() {
		targets := slices.DeleteFunc(slices.Clone(v.usable), func(server *serverState) bool { return volume.RefersTo(server.Name) })
		if spansTwoHosts(targets) {
			target := drawByFreeSpace(targets, drawRandom)
			replicas = [2]clustermap.StorageServer{target.StorageServer, drawByFreeSpace(listPartners(targets, target), drawRandom).StorageServer}
		}
	}
	if volume.GetLostVolume(replicas) == *volume {
		return nil
	}
	return func(draft *clustermap.Draft) { draft.MarkVolumeLost(*volume, unread, replicas) }
}
