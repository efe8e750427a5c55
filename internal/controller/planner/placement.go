package planner

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/storage/storagerpc"
)

// The number of distinct hosts with which each storage server shares an open
// volume. With two or more, the loss of any one host leaves open volumes.
const (
	stablePartnerCount   = 3
	volatilePartnerCount = 2
	// lowSpaceDivisor: a server with less than this fraction of the mean free space needs only one partner.
	lowSpaceDivisor = 4
)

// relocationVolumeCount is the number of volumes beyond controllerrpc.MaxVolumeCount that only relocation fills. Without open volumes, it could empty no other.
const relocationVolumeCount = 10_000

type transition = func(*clustermap.Draft)

func refusesAppends(replica storagerpc.VolumeStatus) bool { return replica.Full || replica.Sealed }

func isOpenVolume(current *clustermap.Map, id clustermap.VolumeID) bool {
	volume := current.FindVolume(id)
	return volume != nil && volume.State == clustermap.VolumeOpen
}

// planVolumes seals the open volumes that cannot take appends, and allocates their replacements.
func (s *Planner) planVolumes(current *clustermap.Map, view storageView) (transitions []transition) {
	view = view.withholdFreeSpace(s.repairs.reservedHosts)
	policy := repairPolicy{view: view, repairDelay: s.options.RepairDelay}
	lacksIDs := current.NextVolumeID >= controllerrpc.MaxID
	if isFull := lacksIDs || current.Volumes.CountVolumes() >= controllerrpc.MaxVolumeCount || isStorageFull(current, policy); isFull != current.StorageFull {
		transitions = append(transitions, func(draft *clustermap.Draft) { draft.StorageFull = isFull })
	}
	writable := selectWritable(current, view)
	canReplace, refusing, closing := spansTwoHosts(writable), view.listRefusingVolumes(), policy.listClosingServers(writable)
	sizer := newVolumeSizer(s.options, &s.volumes, writable)
	isClosing := func(server *serverState) bool { return closing[server.Name] }
	var open []clustermap.Volume
	partnerCounts, standbys := getPartnerCounts(current, s.options.BucketCopyCount), newStandbyPolicy(policy, current.ClusterTime)
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		switch {
		case refusing[volume.ID] || partnerCounts[volume.Class] == 0 || view.getReplicas(volume).matchesAny(isClosing) || view.getReplicas(volume).sharesHost():
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.SealVolume(volume.ID) })
		case canReplace && sizer.isOversized(volume) || standbys.isSealDue(volume):
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.SealVolume(volume.ID) })
		default:
			open = append(open, *volume)
		}
	}
	if !canReplace || lacksIDs || current.Volumes.CountVolumes() >= controllerrpc.MaxVolumeCount+relocationVolumeCount {
		return transitions
	}
	for class := range clustermap.ClassCount {
		for _, replicas := range chooseReplicaSets(view, writable, open, class, partnerCounts[class], s.runtime.Random) {
			capacityBytes := sizer.computeCapacity(class, replicas)
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.AddVolume(class, replicas.listNames(), capacityBytes) })
		}
	}
	return append(transitions, s.planRequestedVolume(view, open, sizer, partnerCounts)...)
}

// listRefusingVolumes selects the volumes of which a listed replica refuses appends.
func (v storageView) listRefusingVolumes() volumeSet {
	refusing := volumeSet{}
	for _, server := range v.servers {
		if server.status != nil {
			for _, replica := range server.status.Volumes {
				refusing[replica.ID] = refusing[replica.ID] || refusesAppends(replica) && !replica.Unlisted
			}
		}
	}
	return refusing
}

// listClosingServers selects the servers whose open volumes are to be sealed.
func (p repairPolicy) listClosingServers(writable []*serverState) map[string]bool {
	// Gateways may reach a server that the controller cannot, so its volumes stay open unless others can replace them.
	canReplace, closing := spansTwoHosts(writable), map[string]bool{}
	for _, server := range p.view.servers {
		closing[server.Name] = canReplace && (server.Draining || server.hasFailedDisk() || server.isDown() || server.isReady() || p.isRepairDue(server))
	}
	for _, server := range writable {
		closing[server.Name] = false
	}
	return closing
}

// reportsRecords reports whether the server is ready, and its replica of an open volume is not empty.
func (s *serverState) reportsRecords(volume clustermap.VolumeID) bool {
	if !s.isReady() {
		return false
	}
	replica := s.findReplica(volume)
	return replica != nil && replica.UsedBytes > 0
}

// isStorageFull reports whether it is space, and not a running server, that writes lack on a second host.
// A server that has just failed counts with its last status, so that writes wait for its restart.
func isStorageFull(current *clustermap.Map, policy repairPolicy) bool {
	var counted, withSpace []*serverState
	for _, server := range policy.view.servers {
		if current.IsDrainFinished(&server.StorageServer) {
			continue
		}
		isStarting := !server.isReady() && !server.isOffline() && !policy.isRepairDue(server)
		if isStarting || server.status == nil && policy.getRemainingDelay(server) > 0 {
			// The server's space is unknown, so the flag is not set. It is cleared if the others suffice.
			return current.StorageFull && !spansTwoHosts(policy.view.usable)
		}
		if server.status != nil && !server.Lost && (server.isHealthy() || policy.getRemainingDelay(server) > 0) {
			if counted = append(counted, server); server.status.FreeBytes > 0 {
				withSpace = append(withSpace, server)
			}
		}
	}
	return spansTwoHosts(counted) && !spansTwoHosts(withSpace)
}

// getPartnerCounts returns the number of partners for each class, which is 0 for a class that no bucket uses. The first bucket will have firstCopyCount copies.
func getPartnerCounts(current *clustermap.Map, firstCopyCount int) (counts [clustermap.ClassCount]int) {
	usedClasses := current.ListUsedClasses()
	if copyCount := max(firstCopyCount, clustermap.MinReplicaCount); len(current.Buckets) == 0 {
		usedClasses[clustermap.ClassStable.WithCopyCount(copyCount)], usedClasses[clustermap.ClassVolatile.WithCopyCount(copyCount)] = true, true
	}
	for class, isUsed := range usedClasses {
		if isUsed && clustermap.VolumeClass(class).GetLifetimeClass() == clustermap.ClassVolatile {
			counts[class] = volatilePartnerCount
		} else if isUsed {
			counts[class] = stablePartnerCount
		}
	}
	return counts
}

// selectWritable returns the servers that should hold open volumes. If the usable
// ones are not on two hosts, those whose drain has not finished are better than refusing every write.
func selectWritable(current *clustermap.Map, view storageView) []*serverState {
	isUnobserved := func(server *serverState) bool { return server.status == nil && !server.isDown() }
	if spansTwoHosts(view.usable) || slices.ContainsFunc(view.servers, isUnobserved) {
		return view.usable
	}
	withHeadroom := slices.DeleteFunc(slices.Clone(view.servers), func(server *serverState) bool {
		return !server.isHealthy() || server.Lost || server.getAvailableBytes() <= 0 || current.IsDrainFinished(&server.StorageServer)
	})
	withSpace := slices.DeleteFunc(slices.Clone(withHeadroom), func(server *serverState) bool { return server.status.FreeBytes <= 0 })
	if spansTwoHosts(withSpace) {
		return withSpace
	}
	// Clients cannot write, but relocation needs open volumes to free space.
	return withHeadroom
}

func spansTwoHosts(servers []*serverState) bool {
	return slices.ContainsFunc(servers, func(server *serverState) bool { return server.Host != servers[0].Host })
}

// chooseReplicaSets returns the servers of the new volumes of class that give every writable server partners on partnerCount hosts, or on as many
// as there are. No host is then in every volume, if two others have servers. A volume has the replicas of class, or one on each host that it may use.
func chooseReplicaSets(
	view storageView, writable []*serverState, open []clustermap.Volume, class clustermap.VolumeClass, partnerCount int, drawRandom func() uint64,
) (added []serverList) {
	partnerHosts := make(map[*serverState][]string, len(view.servers))
	// commonHosts lists the hosts that have a replica of every volume so far.
	var commonHosts []string
	replicaCount, isFirstVolume := class.GetCopyCount(), true
	recordVolume := func(replicas serverList) {
		if isFirstVolume {
			for _, server := range replicas {
				commonHosts = append(commonHosts, server.Host)
			}
		}
		commonHosts, isFirstVolume = slices.DeleteFunc(commonHosts, func(host string) bool { return !replicas.hasHost(host) }), false
		if len(replicas) < replicaCount && slices.ContainsFunc(writable, func(server *serverState) bool { return !replicas.hasHost(server.Host) }) {
			return // Gateways use this standby only while a host has failed.
		}
		for _, server := range replicas {
			for _, partner := range replicas.omitServer(server) {
				partnerHosts[server] = append(partnerHosts[server], partner.Host)
			}
		}
	}
	addVolume := func(replicas serverList) {
		recordVolume(replicas)
		added = append(added, replicas)
	}
	for _, volume := range open {
		if volume.Class == class {
			recordVolume(view.getReplicas(&volume))
		}
	}
	var meanFreeBytes int64
	for _, server := range writable {
		meanFreeBytes += server.status.FreeBytes / int64(len(writable))
	}
	for _, server := range writable {
		expectedCount := partnerCount
		if server.status.FreeBytes < meanFreeBytes/lowSpaceDivisor {
			expectedCount = min(partnerCount, 1)
		}
		for countDistinct(partnerHosts[server]) < expectedCount {
			candidates := slices.DeleteFunc(listPartners(writable, serverList{server}), func(other *serverState) bool {
				return slices.Contains(partnerHosts[server], other.Host)
			})
			// Partners may exceed partnerCount by one. Otherwise the two servers of a full
			// volume would pair again forever, and a repair would have few sources.
			partner := drawByFreeSpace(preferServers(candidates, func(other *serverState) bool { return len(partnerHosts[other]) <= partnerCount }), drawRandom)
			if partner == nil {
				break
			}
			addVolume(drawReplicas(writable, serverList{server, partner}, replicaCount, drawRandom))
		}
	}
	for _, host := range slices.Clone(commonHosts) {
		others := slices.DeleteFunc(slices.Clone(writable), func(server *serverState) bool { return server.Host == host })
		if slices.Contains(commonHosts, host) && spansTwoHosts(others) {
			addVolume(drawReplicas(others, nil, replicaCount, drawRandom))
		}
	}
	return added
}

// drawReplicas appends to replicas servers of candidates, each on another host, until it has replicaCount or no host is left.
func drawReplicas(candidates []*serverState, replicas serverList, replicaCount int, drawRandom func() uint64) serverList {
	for len(replicas) < replicaCount {
		next := drawByFreeSpace(listPartners(candidates, replicas), drawRandom)
		if next == nil {
			break
		}
		replicas = append(replicas, next)
	}
	return replicas
}

func countDistinct(hosts []string) (count int) {
	for index, host := range hosts {
		if !slices.Contains(hosts[:index], host) {
			count++
		}
	}
	return count
}

// listPartners returns the servers that may share a volume with replicas: those
// on other hosts, and in other zones if there are any.
func listPartners(servers []*serverState, replicas serverList) []*serverState {
	partners := slices.DeleteFunc(slices.Clone(servers), func(other *serverState) bool { return replicas.hasHost(other.Host) })
	return preferServers(partners, func(other *serverState) bool { return !replicas.hasZone(other.Zone) })
}

// preferServers returns the preferred servers, or all if there are none. It reuses servers.
func preferServers(servers []*serverState, isPreferred func(*serverState) bool) []*serverState {
	if !slices.ContainsFunc(servers, isPreferred) {
		return servers
	}
	return slices.DeleteFunc(servers, func(server *serverState) bool { return !isPreferred(server) })
}

// drawByFreeSpace returns one of the usable servers with a probability proportional to its free space, or nil.
func drawByFreeSpace(servers []*serverState, drawRandom func() uint64) *serverState {
	var totalBytes uint64
	for _, server := range servers {
		totalBytes += uint64(server.getAvailableBytes())
	}
	if totalBytes == 0 {
		return nil
	}
	remaining := drawRandom() % totalBytes
	for _, server := range servers {
		if remaining < uint64(server.getAvailableBytes()) {
			return server
		}
		remaining -= uint64(server.getAvailableBytes())
	}
	return nil
}
