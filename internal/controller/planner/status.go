package planner

import (
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// storageReport accumulates the status of the servers and volumes of one view.
type storageReport struct {
	view    storageView
	byName  map[string]*controllerrpc.StorageStatus
	summary controllerrpc.VolumeSummary
	// serverRiskCounts and hostRiskCounts count the volumes that have no complete, reachable copy outside a server, and outside a host.
	serverRiskCounts, hostRiskCounts map[string]int
	// zoneCount is the number of the servers' zones. zones is the result of listZonesWithSpace.
	zoneCount int
	zones     []string
}

// addReplicas counts the copies of volume. With isEmptied, its records may be on servers that it does not list.
func (r *storageReport) addReplicas(volume *clustermap.Volume, replicas serverList, isEmptied bool) {
	isCopy := func(server *serverState) bool { return !isEmptied && server.countsAsCopy(volume.ID) }
	for index, state := range replicas {
		server := r.byName[state.Name]
		server.OpenVolumeCount += countIf(volume.State == clustermap.VolumeOpen)
		server.IncompleteVolumeCount += countIf(state.isHealthy() && !state.countsAsCopy(volume.ID))
		if !replicas.matchesAny(func(other *serverState) bool { return other != state && isCopy(other) }) {
			r.serverRiskCounts[state.Name]++
		}
		if !replicas[:index].hasHost(state.Host) && !replicas.matchesAny(func(other *serverState) bool { return other.Host != state.Host && isCopy(other) }) {
			r.hostRiskCounts[state.Host]++
		}
	}
	copyCount := replicas.countHosts(isCopy)
	r.summary.DegradedCount += countIf(copyCount > 0 && copyCount < len(replicas))
	r.summary.UnavailableCount += countIf(copyCount == 0)
	r.summary.SharedHostCount += countIf(replicas.sharesHost())
	r.summary.DelayedCopyCount += countIf(replicas.matchesAny(func(server *serverState) bool { return r.byName[server.Name].RepairStartsIn > 0 }))
	r.summary.DamagedCount += countIf(!isEmptied && replicas.haveLostRecords(volume.ID))
	isOpenWithRecords := volume.State == clustermap.VolumeOpen && replicas[0].reportsRecords(volume.ID)
	hasRecords := volume.State == clustermap.VolumeSealed || isOpenWithRecords
	r.summary.MissingReplicaCount += countIf(hasRecords && volume.LacksReplica())
	r.summary.SingleCopyCount += countIf(copyCount == 1)
	r.summary.SharedZoneCount += countIf(isOpenWithRecords && replicas.countZones() < min(len(replicas), r.zoneCount))
	r.summary.PendingCopyCount += countIf(isOpenWithRecords && canSpanZones(replicas, r.zones))
}

// addOtherHolders counts the servers that may hold records of volume which replicas lack. senders have yet to hand theirs over.
func (r *storageReport) addOtherHolders(volume *clustermap.Volume, replicas, unlisted, senders serverList) {
	var unread serverList
	if !replicas.hasCompleteReplica(volume.ID) {
		unread = r.view.listUnreadHolders(volume)
	} else if volume.Lost {
		unread = r.view.findServers(volume.FormerServers)
	}
	if len(unlisted) > 0 {
		unread = append(unread.filterServers(func(holder *serverState) bool { return r.view.isUnread(volume, holder) }), unlisted...)
	}
	for _, holder := range unlisted {
		r.byName[holder.Name].VolumeCount += countIf(holder.Draining)
	}
	for _, holder := range unread {
		r.byName[holder.Name].UnreadVolumeCount++
	}
	for _, sender := range senders {
		r.byName[sender.Name].HandoverCount++
		r.byName[sender.Name].VolumeCount += countIf(!volume.RefersTo(sender.Name))
		r.serverRiskCounts[sender.Name] += countIf(!volume.HasFormerServer(sender.Name) || !sender.isHealthy())
		r.hostRiskCounts[sender.Host]++
	}
	for _, name := range volume.FormerServers {
		r.serverRiskCounts[name] += countIf(r.view.byName[name].isHealthy())
	}
	r.summary.UnmergedCount += countIf(volume.IsUnmerged())
	r.summary.LostCount += countIf(volume.Lost)
}

// DescribeStorage fills the storage servers, volumes and copies of status.
func (s *Planner) DescribeStorage(current *clustermap.Map, status *controllerrpc.Status) {
	status.Copies = s.repairs.listCopies()
	view := s.getView(current)
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.volumes.followMap(current)
	policy := repairPolicy{view: view, repairDelay: s.options.RepairDelay}
	status.StorageServers, status.Volumes = describeStorage(&s.volumes, s.volumes.listNotableVolumes(view), policy)
	for _, running := range status.Copies {
		status.Volumes.RebalanceCopyCount += countIf(running.Reason == moveForRebalance.String())
	}
}

// describeStorage returns the status of each storage server, and the totals over all volumes. It takes from index the counts of all but notable.
func describeStorage(index *volumeIndex, notable []*clustermap.Volume, policy repairPolicy) ([]controllerrpc.StorageStatus, controllerrpc.VolumeSummary) {
	current, view := index.current, policy.view
	report := &storageReport{
		view: view, byName: make(map[string]*controllerrpc.StorageStatus, len(view.servers)), serverRiskCounts: map[string]int{}, hostRiskCounts: map[string]int{},
		zoneCount: serverList(view.servers).countZones(),
		zones:     view.listZonesWithSpace(),
	}
	servers := make([]controllerrpc.StorageStatus, len(view.servers))
	for serverIndex, state := range view.servers {
		servers[serverIndex], report.byName[state.Name] = describeServer(state, policy), &servers[serverIndex]
		servers[serverIndex].VolumeCount = len(index.byServer[state.Name])
	}
	summary := &report.summary
	summary.PendingCopyCount = len(policy.listPendingMoves(slices.Values(notable)))
	summary.OpenCount, summary.SealedCount = current.Volumes.CountVolumes(clustermap.VolumeOpen), current.Volumes.CountVolumes(clustermap.VolumeSealed)
	summary.CondemnedCount = current.Volumes.CountVolumes(clustermap.VolumeCondemned)
	for zoneCount, sealedCount := range index.sealedSharingZone {
		summary.SharedZoneCount += sealedCount * countIf(zoneCount < report.zoneCount)
	}
	handovers := view.listHandovers(current)
	for _, volume := range notable {
		replicas, unlisted := view.getReplicas(volume), view.listUnlistedHolders(volume).filterServers((*serverState).hasFailed)
		// Most empty volumes were never written. One that has moved has holders on two hosts, or a read has missed its records.
		report.addReplicas(volume, replicas, spansTwoHosts(unlisted) || len(unlisted) > 0 && replicas.haveLostRecords(volume.ID))
		report.addOtherHolders(volume, replicas, unlisted, handovers[volume.ID])
	}
	writable := selectWritable(current, view)
	for serverIndex, state := range view.servers {
		server := &servers[serverIndex]
		if state.Draining && state.isHealthy() {
			// The server reports the handover of a replica only once it has the map that has moved it. A copy to it is discarded when it ends.
			reportedCount := state.status.ListedVolumeCount
			for _, replica := range state.status.Volumes {
				reportedCount += countIf(replica.Unlisted && !replica.Unrepairable)
			}
			server.VolumeCount = max(server.VolumeCount, reportedCount)
		}
		server.StopRisk = findStopRisk(writable, report.serverRiskCounts[state.Name], func(other *serverState) bool { return other == state })
		server.HostStopRisk = findStopRisk(writable, report.hostRiskCounts[state.Host], func(other *serverState) bool { return other.Host == state.Host })
	}
	return servers, *summary
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func describeServer(state *serverState, policy repairPolicy) controllerrpc.StorageStatus {
	server := controllerrpc.StorageStatus{
		Server: state.StorageServer, Reachable: state.isReady(), Relayed: state.isReady() && state.directCallFailed && state.failedPollCount == 0,
		RepairStartsIn: policy.getRemainingDelay(state),
	}
	if state.isDown() {
		server.DownFor = policy.view.now - state.failingSince
	}
	if status := state.status; status != nil {
		server.CapacityBytes, server.FreeBytes, server.UsedBytes = status.CapacityBytes, status.FreeBytes, status.UsedBytes
		server.DiskError, server.ScrubAge, server.ScrubPeriod = status.DiskError, status.ScrubAge, status.ScrubPeriod
	}
	return server
}

// findStopRisk returns why the servers that isStopped selects should keep running, or an empty string.
func findStopRisk(writable []*serverState, soleCopyCount int, isStopped func(*serverState) bool) string {
	if soleCopyCount > 0 {
		return fmt.Sprintf("%d of its volumes have no other complete, reachable copy", soleCopyCount)
	}
	firstHost := ""
	for _, other := range writable {
		if !isStopped(other) && firstHost == "" {
			firstHost = other.Host
		} else if !isStopped(other) && other.Host != firstHost {
			return ""
		}
	}
	if slices.ContainsFunc(writable, isStopped) {
		return "writes need storage servers with free space on two other hosts"
	}
	return ""
}
