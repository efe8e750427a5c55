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
	return !hasAssignedDisk && replica != nil && !replica.CaughtUp
}

// planLostVolume returns nil unless volume has no complete replica, and every unread server is declared lost (R2).
// If neither replica is left, the transition gives the volume empty replicas, which answer that its records are lost.
func (v storageView) planLostVolume(volume *clustermap.Volume, drawRandom func() uint64) transition {
	first, second := v.getReplicas(volume)
	if volume.State == clustermap.VolumeOpen || first.isReplicaComplete(volume.ID) || second.isReplicaComplete(volume.ID) {
		return nil
	}
	var unread []clustermap.StorageServer
	for _, holder := range v.listHolders(volume) {
		if !holder.isDown() && (!holder.isReady() || holder.status.MapVersion < volume.ChangedAt) {
			return nil
		}
		if v.isUnread(volume, holder) {
			unread = append(unread, holder.StorageServer)
		}
	}
	if len(unread) == 0 && !volume.Lost || slices.ContainsFunc(unread, func(server clustermap.StorageServer) bool { return !server.Lost }) {
		return nil
	}
	replicas := [2]clustermap.StorageServer{first.StorageServer, second.StorageServer}
	if first.isDown() && second.isDown() {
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
