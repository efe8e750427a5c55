package clustermap

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// AbsentBootID is the BootID of a storage server whose disk a recovery lacks. It has recorded nothing since, so it is no witness until it registers (R32).
const AbsentBootID BootID = math.MaxUint64

// VolumeHolders has, for each volume, the names of the storage servers whose disks have a replica of it.
type VolumeHolders map[VolumeID][]string

// AdoptStorageServers lists the known servers that joined in an abandoned history, and gives AbsentBootID to every server that is not in remainingNames (R32).
// None is drained or declared lost: its disk, or an absent one that took over its replicas, may return (R2).
func (d *Draft) AdoptStorageServers(known []StorageServer, remainingNames []string) {
	for _, server := range known {
		// An earlier recovery may have listed the server without knowing its disk.
		if listed := d.FindStorageServer(server.Name); listed == nil || listed.DiskID == 0 && server.DiskID != 0 {
			d.RegisterStorageServer(server, AbsentBootID)
		}
	}
	for _, listed := range slices.Clone(d.StorageServers) {
		if !slices.Contains(remainingNames, listed.Name) {
			listed.BootID = AbsentBootID
			d.putStorageServer(listed)
		}
	}
}

// AdoptMovedReplicas lists the servers to which an abandoned history has moved replicas, instead of those that lack them (R32).
// Otherwise the emptied replicas would count as complete. remainingNames has the servers that holders covers.
func (d *Draft) AdoptMovedReplicas(holders VolumeHolders, remainingNames []string) {
	for volume := range d.base.Volumes.IterateVolumes() {
		var substitutes []StorageServer
		for _, name := range holders[volume.ID] {
			if server := d.FindStorageServer(name); server != nil && !volume.RefersTo(name) {
				substitutes = append(substitutes, *server)
			}
		}
		if len(substitutes) == 0 {
			continue
		}
		changed, hasListedHolder := *d.FindVolume(volume.ID), slices.ContainsFunc(holders[volume.ID], volume.RefersTo)
		changed.Replicas = slices.Clone(volume.Replicas)
		replaceReplica := func(index int) {
			d.revokeDeclaredLoss(substitutes[0].Name)
			changed.Replicas[index], substitutes = Replica{Server: substitutes[0].Name, Disk: substitutes[0].DiskID}, substitutes[1:]
			changed.State = max(changed.State, VolumeSealed)
		}
		var absentIndexes []int
		for index, replica := range volume.Replicas {
			if !slices.Contains(remainingNames, replica.Server) && !d.FindStorageServer(replica.Server).Lost {
				absentIndexes = append(absentIndexes, index)
			} else if len(substitutes) > 0 && !slices.Contains(holders[volume.ID], replica.Server) {
				replaceReplica(index)
			}
		}
		// A substitute may be the partial copy of a repair, and an absent disk may have the only complete one (R27).
		for _, index := range absentIndexes {
			if len(substitutes) > 0 && !hasListedHolder && changed.CanAddFormerServer() {
				changed.FormerServers = slices.Concat(changed.FormerServers, []string{volume.Replicas[index].Server})
				replaceReplica(index)
			}
		}
		d.putVolume(changed)
	}
}

// AdoptVolumes lists, as sealed, the volumes that an abandoned history has allocated (R32). What remains of the index may
// point into them, even for old objects, which collection moves. Collection removes those into which nothing points.
func (d *Draft) AdoptVolumes(holders VolumeHolders) {
	var capacityBytes int64
	for volume := range d.Volumes.IterateVolumes() {
		capacityBytes = max(capacityBytes, volume.CapacityBytes)
	}
	for _, id := range slices.Sorted(maps.Keys(holders)) {
		if id < d.base.NextVolumeID || id >= d.NextVolumeID {
			continue
		}
		// A holder that is not chosen, or that the map lacks, hands its replica over.
		rankServer := func(server StorageServer) int {
			switch {
			case slices.Contains(holders[id], server.Name):
				return 0
			case !server.Draining && server.BootID != AbsentBootID:
				return 1
			}
			return 2
		}
		servers := slices.SortedStableFunc(slices.Values(d.StorageServers), func(left, right StorageServer) int { return cmp.Compare(rankServer(left), rankServer(right)) })
		if second := slices.IndexFunc(servers, func(server StorageServer) bool { return server.Host != servers[0].Host }); second >= 0 {
			replicas := AssignReplicas([]StorageServer{servers[0], servers[second]})
			d.revokeDeclaredLoss(holders[id]...)
			d.putVolume(Volume{ID: id, State: VolumeSealed, Class: ClassStable, CapacityBytes: capacityBytes, Replicas: replicas})
		}
	}
}

// revokeDeclaredLoss keeps the servers with names drained, but not declared lost: that declaration preceded the replicas that they have received since (R2).
func (d *Draft) revokeDeclaredLoss(names ...string) {
	for _, name := range names {
		if server := d.FindStorageServer(name); server != nil {
			changed := *server
			changed.Lost = false
			d.putStorageServer(changed)
		}
	}
}
