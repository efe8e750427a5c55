package extent

import (
	"cmp"
	"slices"
	"time"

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
	open.servers, open.zoneCount = make([]*peer, replicas.count), replicas.countZones()
	for replicaIndex, server := range replicas.getServers() {
		open.servers[replicaIndex] = p.peers.getPeer(server)
	}
}

// rankTargets compares each target with the best of its copy count, in the numbers of replicas and of zones.
func (p *placer) rankTargets() {
	for classes := range slices.Chunk(p.targets[:], lifetimeClassCount) {
		targets, maxReplicaCount, maxZoneCount := slices.Concat(classes...), 0, 0
		for _, open := range targets {
			maxReplicaCount, maxZoneCount = max(maxReplicaCount, len(open.servers)), max(maxZoneCount, open.zoneCount)
		}
		for _, open := range targets {
			switch {
			case len(open.servers) < maxReplicaCount:
				open.bestRank = rankFallback
			case open.zoneCount < maxZoneCount:
				open.bestRank = rankSharedZone
			default:
				open.bestRank = rankHealthy
			}
		}
	}
}

// getTargets returns the targets of the class that is offset classes after class, among those of its copy count (R39).
func (p *placer) getTargets(class clustermap.VolumeClass, offset int) []*target {
	return p.targets[(class + clustermap.VolumeClass(offset)).WithCopyCount(class.GetCopyCount())]
}

// findUsedClass returns class, unless no bucket has its copy count, and no such volume is open.
// A write that began before that change then takes the other count.
func (p *placer) findUsedClass(class clustermap.VolumeClass) clustermap.VolumeClass {
	for classOffset := range lifetimeClassCount {
		if len(p.getTargets(class, classOffset)) > 0 {
			return class
		}
	}
	if p.routedMap == nil || p.routedMap.ListUsedClasses()[clustermap.ClassStable.WithCopyCount(class.GetCopyCount())] {
		return class
	}
	return class.WithCopyCount(clustermap.MinReplicaCount + clustermap.MaxReplicaCount - class.GetCopyCount())
}

// findBestRankInService returns the lowest bestRank of the targets with the copy count of class that have no server out of service, or rankFallback.
// No body gets fewer replicas or zones than that. So a target that is only slow, overloaded or about to be replaced is waited for.
// A zone is not waited for once its server has delayed writes for outOfServiceDelay in all.
func (p *placer) findBestRankInService(class clustermap.VolumeClass, now time.Duration) rank {
	best := rankFallback
	for classOffset := range lifetimeClassCount {
		for _, open := range p.getTargets(class, classOffset) {
			if open.bestRank >= best || slices.ContainsFunc(open.servers, func(server *peer) bool { return server.isOutOfService(now) }) {
				continue
			}
			if best = open.bestRank; slices.ContainsFunc(open.servers, func(server *peer) bool { return server.hasDelayedWrites(now) }) {
				best = rankSharedZone
			}
		}
	}
	return best
}
