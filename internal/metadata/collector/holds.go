package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/storagerpc"
)

// holdQueryTimeout limits the delay of a removal by a server that is down. Its partner has the same holds.
const holdQueryTimeout = time.Second

// excludeHeldVolumes returns those of removable that no download is reading. The others stay in the map, so repair keeps their second copy.
// If a hold is missed, its servers still keep their replicas until the download ends.
func (p *volumePlanner) excludeHeldVolumes(current *clustermap.Map, removable []clustermap.VolumeID) []clustermap.VolumeID {
	isAsked, isHeld := map[string]bool{}, map[clustermap.VolumeID]bool{}
	for _, id := range removable {
		for _, name := range current.FindVolume(id).Servers {
			isAsked[name] = true
		}
	}
	servers := slices.DeleteFunc(slices.Clone(current.StorageServers), func(server clustermap.StorageServer) bool { return !isAsked[server.Name] })
	for _, status := range p.fetchStatuses(servers, &storagerpc.StatusRequest{MapVersion: current.Version}, holdQueryTimeout) {
		if status == nil {
			continue
		}
		for _, id := range status.HeldVolumes {
			_, isRemovable := slices.BinarySearch(removable, id)
			isHeld[id] = isRemovable && !current.FindVolume(id).Lost
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isHeld = isHeld
	return slices.DeleteFunc(removable, func(id clustermap.VolumeID) bool { return isHeld[id] })
}
