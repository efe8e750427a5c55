package clustermap

import (
	"cmp"
	"maps"
	"slices"
)

// VolumeHolders has, for each volume, the names of the storage servers whose disks have a replica of it.
type VolumeHolders map[VolumeID][]string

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
			case !server.Draining:
				return 1
			}
			return 2
		}
		servers := slices.SortedStableFunc(slices.Values(d.StorageServers), func(left, right StorageServer) int { return cmp.Compare(rankServer(left), rankServer(right)) })
		if second := slices.IndexFunc(servers, func(server StorageServer) bool { return server.Host != servers[0].Host }); second >= 0 {
			replicas := AssignReplicas([]StorageServer{servers[0], servers[second]})
			d.putVolume(Volume{ID: id, State: VolumeSealed, Class: ClassStable, CapacityBytes: capacityBytes, Replicas: replicas})
		}
	}
}
