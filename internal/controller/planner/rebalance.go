package planner

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

const (
	// minFillPercent is the share of the mean utilization below which a server receives replicas.
	minFillPercent = 85
	// minDeficitVolumeCount is how many volumes a server must lack, so that no move is undone by the next one.
	minDeficitVolumeCount = 2
	// minSpareVolumeCount is the free space, in volumes, above which a server receives replicas from one that has less than one volume.
	minSpareVolumeCount = 3
)

// serverLoad is a server's space once the running copies have finished.
type serverLoad struct {
	server               *serverState
	usedBytes, freeBytes int64
	// sourceCount and targetCount count the running copies from and to the server.
	sourceCount, targetCount int
}

func (l *serverLoad) getTotalBytes() float64 {
	return float64(max(1, l.server.status.UsedBytes+l.server.getAvailableBytes()))
}

func (l *serverLoad) getUtilization() float64 { return float64(l.usedBytes) / l.getTotalBytes() }

// rebalanceMove is a move whose target is already chosen.
type rebalanceMove struct {
	pendingMove
	target *serverState
}

// rebalancer plans the moves of one round that even out the utilization of the healthy servers.
type rebalancer struct {
	view storageView
	// maxCopyCount limits the copies from, and separately to, one server.
	maxCopyCount    int
	loads           map[string]*serverLoad
	sorted          []*serverLoad // By ascending utilization.
	meanUtilization float64
	// oversized has the known sizes of the volumes that exceed their capacity.
	oversized map[clustermap.VolumeID]int64
	// scannedCount counts the volumes that planMoves has read.
	scannedCount int
}

func newRebalancer(view storageView, maxCopyCount int) *rebalancer {
	r := &rebalancer{view: view, maxCopyCount: maxCopyCount, loads: map[string]*serverLoad{}}
	var usedBytes, totalBytes float64
	for _, server := range view.servers {
		if server.isHealthy() && !server.Draining {
			load := &serverLoad{server: server, usedBytes: server.status.UsedBytes, freeBytes: server.status.FreeBytes}
			r.loads[server.Name], r.sorted = load, append(r.sorted, load)
			usedBytes, totalBytes = usedBytes+float64(load.usedBytes), totalBytes+load.getTotalBytes()
		}
	}
	r.meanUtilization = usedBytes / max(totalBytes, 1)
	slices.SortStableFunc(r.sorted, func(left, right *serverLoad) int { return cmp.Compare(left.getUtilization(), right.getUtilization()) })
	return r
}

// addCopy accounts for a running copy. The controller does not know the size of a sealed volume, so it assumes its capacity.
func (r *rebalancer) addCopy(volume *clustermap.Volume, previous, target string) {
	if load := r.loads[previous]; load != nil {
		load.usedBytes, load.freeBytes, load.sourceCount = load.usedBytes-volume.CapacityBytes, load.freeBytes+volume.CapacityBytes, load.sourceCount+1
	}
	if load := r.loads[target]; load != nil {
		load.usedBytes, load.freeBytes, load.targetCount = load.usedBytes+volume.CapacityBytes, load.freeBytes-volume.CapacityBytes, load.targetCount+1
	}
}

// planMoves prefers the newest volumes, which are the last to expire. isCopying selects the volumes to leave alone.
// No volume has a capacity above maxVolumeBytes.
func (r *rebalancer) planMoves(current *clustermap.Map, maxVolumeBytes int64, isCopying func(clustermap.VolumeID) bool) (moves []rebalanceMove) {
	// Only the emptiest servers are tried, which bounds the work for each volume.
	const maxTargetCount = 8
	targets := slices.DeleteFunc(slices.Clone(r.sorted), func(load *serverLoad) bool {
		return load.freeBytes <= 0 || load.targetCount >= r.maxCopyCount || load.server.directCallFailed || load.server.status.RefillBytes > 0
	})
	targets = slices.DeleteFunc(targets[:min(len(targets), maxTargetCount)], func(target *serverLoad) bool { return !r.mayReceive(target, maxVolumeBytes) })
	for volume := range current.Volumes.IterateNewestFirst(clustermap.VolumeSealed) {
		if len(targets) == 0 {
			break
		}
		if r.scannedCount++; volume.IsUnmerged() {
			continue
		}
		if move, found := r.findMove(volume, targets); found && !isCopying(volume.ID) {
			moves = append(moves, move)
			r.addCopy(volume, move.previous.Name, move.target.Name)
			targets = slices.DeleteFunc(targets, func(load *serverLoad) bool { return load.targetCount >= r.maxCopyCount })
		}
	}
	return moves
}

// findMove tries the replicas of volume in descending order of utilization. It moves none unless all are on servers in r.loads.
func (r *rebalancer) findMove(volume *clustermap.Volume, targets []*serverLoad) (rebalanceMove, bool) {
	loads := make([]*serverLoad, 0, clustermap.MaxReplicaCount)
	for _, replica := range volume.Replicas {
		load := r.loads[replica.Server]
		if load == nil {
			return rebalanceMove{}, false
		}
		loads = append(loads, load)
	}
	slices.SortStableFunc(loads, func(left, right *serverLoad) int { return cmp.Compare(right.getUtilization(), left.getUtilization()) })
	for _, previous := range loads {
		for _, target := range targets {
			if !r.isWorthMoving(previous, target, max(volume.CapacityBytes, r.oversized[volume.ID])) || volume.HasServer(target.server.Name) {
				continue
			}
			replicas := r.view.getReplicas(volume)
			move := newMove(volume, replicas, previous.server, moveForRebalance)
			if move.keepsFailureDomains(target.server) && replicas.areReplicasComplete(volume.ID) {
				return rebalanceMove{move, target.server}, true
			}
		}
	}
	return rebalanceMove{}, false
}

// keepsFailureDomains reports whether the replicas are on at least as many hosts and zones after the move to target.
func (m pendingMove) keepsFailureDomains(target *serverState) bool {
	return !m.kept.hasHost(target.Host) && (!m.kept.hasZone(target.Zone) || m.kept.hasZone(m.previous.Zone))
}

// mayReceive returns false only if isWorthMoving does for every server and every volume of up to maxVolumeBytes. So a balanced cluster reads no volume.
func (r *rebalancer) mayReceive(target *serverLoad, maxVolumeBytes int64) bool {
	return slices.ContainsFunc(r.sorted, func(previous *serverLoad) bool {
		// Each condition of isWorthMoving holds for the least size that it admits, if for any.
		return r.isWorthMoving(previous, target, 0) || r.isWorthMoving(previous, target, min(previous.freeBytes+1, maxVolumeBytes))
	})
}

func (r *rebalancer) isWorthMoving(previous, target *serverLoad, volumeBytes int64) bool {
	if previous.sourceCount >= r.maxCopyCount || target.freeBytes < 2*volumeBytes {
		return false
	}
	// Writes need free space on two hosts, so the last free space must not be on one server.
	if previous.freeBytes < volumeBytes && target.freeBytes >= minSpareVolumeCount*volumeBytes {
		return true
	}
	deficitBytes := (r.meanUtilization - target.getUtilization()) * target.getTotalBytes()
	return previous.getUtilization() > r.meanUtilization && target.getUtilization()*100 < r.meanUtilization*minFillPercent &&
		deficitBytes >= float64(minDeficitVolumeCount*volumeBytes)
}
