package controller

import (
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// describeStorage returns the status of each storage server, and the totals over all volumes.
func describeStorage(current *clustermap.Map, policy repairPolicy) ([]controllerrpc.StorageStatus, controllerrpc.VolumeSummary) {
	view := policy.view
	servers, byName := make([]controllerrpc.StorageStatus, len(view.servers)), make(map[string]*controllerrpc.StorageStatus, len(view.servers))
	for index, state := range view.servers {
		servers[index], byName[state.Name] = describeServer(state, policy), &servers[index]
	}
	summary := controllerrpc.VolumeSummary{PendingCopyCount: len(policy.listPendingMoves(current))}
	stateCounts := [...]*int{clustermap.VolumeOpen: &summary.OpenCount, clustermap.VolumeSealed: &summary.SealedCount, clustermap.VolumeCondemned: &summary.CondemnedCount}
	// These count the volumes that have no complete, reachable copy outside a server, and outside a host.
	serverRiskCounts, hostRiskCounts := map[string]int{}, map[string]int{}
	spansZones := slices.ContainsFunc(view.servers, func(server *serverState) bool { return server.Zone != view.servers[0].Zone })
	handovers, zones := view.listHandovers(current), view.listZonesWithSpace()
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		*stateCounts[volume.State]++
		first, second := view.getReplicas(volume)
		sharesHost, copyCount := first.Host == second.Host, 0
		for _, pair := range [2][2]*serverState{{first, second}, {second, first}} {
			state, partner, server := pair[0], pair[1], byName[pair[0].Name]
			server.VolumeCount++
			server.OpenVolumeCount += countIf(volume.State == clustermap.VolumeOpen)
			if state.countsAsCopy(volume.ID) {
				copyCount++
				continue
			}
			server.IncompleteVolumeCount += countIf(state.isHealthy())
			serverRiskCounts[partner.Name]++
			hostRiskCounts[partner.Host] += countIf(!sharesHost)
		}
		hostRiskCounts[first.Host] += countIf(sharesHost)
		summary.SharedHostCount += countIf(sharesHost)
		summary.DegradedCount += countIf(copyCount == 1 || copyCount == 2 && sharesHost)
		summary.UnavailableCount += countIf(copyCount == 0)
		summary.DelayedCopyCount += countIf(byName[first.Name].RepairStartsIn > 0 || byName[second.Name].RepairStartsIn > 0)
		summary.LostCount += countIf(volume.Lost)
		isOpenWithRecords := volume.State == clustermap.VolumeOpen && first.reportsRecords(volume.ID)
		summary.SharedZoneCount += countIf(spansZones && first.Zone == second.Zone && (volume.State == clustermap.VolumeSealed || isOpenWithRecords))
		summary.PendingCopyCount += countIf(isOpenWithRecords && canSpanZones(first, second, zones))
		summary.DamagedCount += countIf(first.hasLostRecords(volume.ID) && second.hasLostRecords(volume.ID))
		if !first.isReplicaComplete(volume.ID) && !second.isReplicaComplete(volume.ID) {
			for _, holder := range view.listUnreadHolders(volume) {
				byName[holder.Name].UnreadVolumeCount++
			}
		} else if volume.Lost && volume.FormerServer != "" {
			byName[volume.FormerServer].UnreadVolumeCount++
		}
		for _, sender := range handovers[volume.ID] {
			byName[sender.Name].HandoverCount++
			byName[sender.Name].VolumeCount += countIf(!volume.RefersTo(sender.Name))
			serverRiskCounts[sender.Name] += countIf(sender.Name != volume.FormerServer || !sender.isHealthy())
			hostRiskCounts[sender.Host]++
		}
		if volume.FormerServer != "" {
			summary.UnmergedCount++
			byName[volume.FormerServer].VolumeCount++
			serverRiskCounts[volume.FormerServer] += countIf(view.byName[volume.FormerServer].isHealthy())
		}
	}
	writable := selectWritable(current, view)
	for index, state := range view.servers {
		if state.Draining && state.isHealthy() {
			// The server reports the handover of a replica only once it has the map that has moved it. A copy to it is discarded when it ends.
			reportedCount := state.status.ListedVolumeCount
			for _, replica := range state.status.Volumes {
				reportedCount += countIf(replica.Unlisted && !replica.Unrepairable)
			}
			servers[index].VolumeCount = max(servers[index].VolumeCount, reportedCount)
		}
		servers[index].StopRisk = findStopRisk(writable, serverRiskCounts[state.Name], func(other *serverState) bool { return other == state })
		servers[index].HostStopRisk = findStopRisk(writable, hostRiskCounts[state.Host], func(other *serverState) bool { return other.Host == state.Host })
	}
	return servers, summary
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
