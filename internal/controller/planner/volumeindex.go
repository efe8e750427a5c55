package planner

import (
	"maps"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
)

type volumeSet map[clustermap.VolumeID]bool

// volumeIndex finds the volumes that may need a repair without reading the others. It follows the maps by their changes.
type volumeIndex struct {
	current *clustermap.Map
	// byServer has the volumes that refer to each server.
	byServer map[string]volumeSet
	// irregular has the volumes that are unmerged or lost, have two replicas on one host, or have another number of replicas than their class.
	irregular volumeSet
	// sharingZone has the volumes with two replicas in one zone, by the list of their zones.
	sharingZone map[string]volumeSet
	// sealedSharingZone counts those of sharingZone that are sealed, by their number of zones.
	sealedSharingZone [clustermap.MaxReplicaCount]int
	// sealedBytes has, for each class, the sum of the capacities of all replicas of sealed volumes.
	sealedBytes map[clustermap.VolumeClass]int64
	// maxCapacityBytes is the highest capacity of any volume that was indexed.
	maxCapacityBytes int64
}

// followMap makes next the current map. It reads every volume only at first, and if a server's host or zone has changed.
func (x *volumeIndex) followMap(next *clustermap.Map) {
	previous := x.current
	if previous == nil || hasRelabeledServer(previous, next) {
		previous = &clustermap.Map{}
		*x = volumeIndex{byServer: map[string]volumeSet{}, irregular: volumeSet{}, sharingZone: map[string]volumeSet{}}
		x.sealedBytes = map[clustermap.VolumeClass]int64{}
	}
	for before, after := range next.Volumes.IterateChanges(previous.Volumes) {
		if before != nil {
			x.setIndexed(previous, before, false)
		}
		if after != nil {
			x.setIndexed(next, after, true)
			x.maxCapacityBytes = max(x.maxCapacityBytes, after.CapacityBytes)
		}
	}
	x.current = next
}

func hasRelabeledServer(previous, next *clustermap.Map) bool {
	return !next.HasSameStorageNodes(previous) && slices.ContainsFunc(next.StorageServers, func(server clustermap.StorageServer) bool {
		earlier := previous.FindStorageServer(server.Name)
		return earlier != nil && (earlier.Host != server.Host || earlier.Zone != server.Zone)
	})
}

// setIndexed adds or removes volume, which source lists.
func (x *volumeIndex) setIndexed(source *clustermap.Map, volume *clustermap.Volume, isIndexed bool) {
	var hosts, zones []string
	for _, replica := range volume.Replicas {
		server := source.FindStorageServer(replica.Server)
		hosts, zones = append(hosts, server.Host), append(zones, server.Zone)
	}
	for _, name := range append(volume.ListServers(), volume.FormerServers...) {
		setGroupMember(x.byServer, name, volume.ID, isIndexed)
	}
	if delete(x.irregular, volume.ID); isIndexed && (volume.IsUnmerged() || volume.Lost || countDistinct(hosts) < len(hosts) ||
		volume.LacksReplica() || volume.HasExtraReplica()) {
		x.irregular[volume.ID] = true
	}
	if slices.Sort(zones); countDistinct(zones) < len(zones) {
		setGroupMember(x.sharingZone, strings.Join(zones, zoneSeparator), volume.ID, isIndexed)
		if volume.State == clustermap.VolumeSealed {
			x.sealedSharingZone[countDistinct(zones)] += 2*countIf(isIndexed) - 1
		}
	}
	if size := volume.CapacityBytes * int64(len(volume.Replicas)); volume.State == clustermap.VolumeSealed && isIndexed {
		x.sealedBytes[volume.Class] += size
	} else if volume.State == clustermap.VolumeSealed {
		x.sealedBytes[volume.Class] -= size
	}
}

// zoneSeparator is in no label.
const zoneSeparator = "\x00"

// setGroupMember keeps no empty group.
func setGroupMember(groups map[string]volumeSet, key string, id clustermap.VolumeID, isMember bool) {
	switch {
	case !isMember:
		if delete(groups[key], id); len(groups[key]) == 0 {
			delete(groups, key)
		}
	case groups[key] == nil:
		groups[key] = volumeSet{id: true}
	default:
		groups[key][id] = true
	}
}

// listRepairCandidates returns, in the order of their IDs, every volume for which repairPolicy.findMove or repairPolicy.planUnmergedVolume may have a result.
// Any other volume is merged, spans the hosts and zones that it can, and is on servers that work, stay, and report nothing about it.
func (x *volumeIndex) listRepairCandidates(view storageView) []*clustermap.Volume {
	return x.listVolumes(x.selectRepairCandidates(view))
}

// listNotableVolumes returns every volume but the sealed ones that need no repair, and whose replicas are all known to be complete.
func (x *volumeIndex) listNotableVolumes(view storageView) []*clustermap.Volume {
	selected := x.selectRepairCandidates(view)
	for volume := range x.current.Volumes.IterateVolumes(clustermap.VolumeOpen, clustermap.VolumeCondemned) {
		selected[volume.ID] = true
	}
	for _, server := range view.servers {
		if server.status == nil {
			maps.Copy(selected, x.byServer[server.Name])
		}
	}
	return x.listVolumes(selected)
}

func (x *volumeIndex) selectRepairCandidates(view storageView) volumeSet {
	selected, zonesWithSpace := maps.Clone(x.irregular), view.listZonesWithSpace()
	for key, ids := range x.sharingZone {
		zones := strings.Split(key, zoneSeparator)
		if slices.ContainsFunc(zonesWithSpace, func(zone string) bool { return !slices.Contains(zones, zone) }) {
			maps.Copy(selected, ids)
		}
	}
	for _, server := range view.servers {
		if server.hasFailed() || server.Draining {
			maps.Copy(selected, x.byServer[server.Name])
		}
		if server.status == nil {
			continue
		}
		for _, replica := range server.status.Volumes {
			if !replica.CaughtUp || replica.Damaged || replica.MayBeCollected {
				selected[replica.ID] = true
			}
		}
		for _, handover := range server.status.Handovers {
			selected[handover.Volume] = true
		}
	}
	return selected
}

func (x *volumeIndex) listVolumes(selected volumeSet) (volumes []*clustermap.Volume) {
	for _, id := range slices.Sorted(maps.Keys(selected)) {
		if volume := x.current.FindVolume(id); volume != nil {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}
