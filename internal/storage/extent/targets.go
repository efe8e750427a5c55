package extent

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// updateTargets follows the watcher's map. It looks at the open volumes that have changed, or at all of them after a change of the storage servers.
func (p *placer) updateTargets() {
	current := p.watcher.GetMap()
	if current == p.routedMap {
		return
	}
	previous, hasChanged := cmp.Or(p.routedMap, &clustermap.Map{}), false
	p.routedMap = current
	for before, after := range current.Volumes.IterateChanges(previous.Volumes, clustermap.VolumeOpen) {
		p.updateTarget(cmp.Or(after, before), after != nil)
		hasChanged = true
	}
	if !current.HasSameStorageNodes(previous) {
		for volume := range current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
			p.updateTarget(volume, true)
		}
		hasChanged = true
	}
	if hasChanged {
		p.rankTargets()
	}
}

// updateTarget adds, updates or closes the target of volume. Each list of targets is sorted by volume.
func (p *placer) updateTarget(volume *clustermap.Volume, isOpen bool) {
	if int(volume.Class) >= classCount {
		return
	}
	targets := &p.targets[volume.Class]
	index, isKnown := slices.BinarySearchFunc(*targets, volume.ID, func(known *target, id clustermap.VolumeID) int { return cmp.Compare(known.volume, id) })
	replicas := findServers(p.routedMap, volume)
	if !isOpen || !replicas.isComplete() {
		if isKnown {
			(*targets)[index].closed = true
			*targets = slices.Delete(*targets, index, index+1)
		}
		return
	}
	if !isKnown {
		*targets = slices.Insert(*targets, index, &target{volume: volume.ID, capacityBytes: volume.CapacityBytes})
	}
	open := (*targets)[index]
	open.servers, open.spansZones = make([]*peer, replicas.count), replicas.spansZones()
	for replicaIndex, server := range replicas.getServers() {
		open.servers[replicaIndex] = p.peers.getPeer(server)
	}
}

// rankTargets gives the targets within one zone rankSharedZone, if any other spans zones.
func (p *placer) rankTargets() {
	hasSpanningTarget := slices.ContainsFunc(p.targets[:], func(targets []*target) bool {
		return slices.ContainsFunc(targets, func(open *target) bool { return open.spansZones })
	})
	for _, targets := range p.targets {
		for _, open := range targets {
			if open.bestRank = rankHealthy; hasSpanningTarget && !open.spansZones {
				open.bestRank = rankSharedZone
			}
		}
	}
}
