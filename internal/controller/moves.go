package controller

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

// moveReason is why a replica should move to another server. A higher value is more urgent.
type moveReason uint8

const (
	noMove moveReason = iota
	moveForRebalance
	moveForSharedZone
	moveForDrain
	moveForSharedHost
	moveForIncompleteReplica
	moveForUnrepairableReplica
	moveForFailedDisk
	moveForDownServer
)

func (r moveReason) String() string {
	return [...]string{"", "rebalance", "shared zone", "drain", "shared host", "replica incomplete", "replica unrepairable", "disk failed", "server down"}[r]
}

// isRepair reports whether only a move gives the volume a second copy on another host. It then gets space before clients do.
func (r moveReason) isRepair() bool { return r == moveForSharedHost || r >= moveForUnrepairableReplica }

// pendingMove is a volume whose replica on previous is due to be moved.
type pendingMove struct {
	volume         *clustermap.Volume
	previous, kept *serverState
	reason         moveReason
}

// acceptsTarget reports whether the replica may move to server. An incomplete replica also catches up where
// it is, and a volume in one zone has two copies, so their moves must neither give up a zone nor use up the space that writes need.
func (m pendingMove) acceptsTarget(server *serverState) bool {
	if m.volume.RefersTo(server.Name) || server.Host == m.kept.Host || m.reason == moveForSharedZone && server.Zone == m.kept.Zone {
		return false
	}
	if m.reason == moveForIncompleteReplica && !m.previous.Draining && !keepsFailureDomains(m.previous, m.kept, server) {
		return false
	}
	return m.reason != moveForIncompleteReplica && m.reason != moveForSharedZone || server.hasSpareSpace()
}

func (s *serverState) hasSpareSpace() bool {
	const maxUsedToFreeRatio = 4
	return s.status.UsedBytes < maxUsedToFreeRatio*s.status.FreeBytes
}

// listZonesWithSpace returns up to two zones that have a usable server with spare space.
func (v storageView) listZonesWithSpace() (zones []string) {
	for _, server := range v.usable {
		if len(zones) < 2 && server.hasSpareSpace() && !slices.Contains(zones, server.Zone) {
			zones = append(zones, server.Zone)
		}
	}
	return zones
}

// canSpanZones reports whether first and second share a zone, although another of zones has space.
func canSpanZones(first, second *serverState, zones []string) bool {
	return first.Zone == second.Zone && slices.ContainsFunc(zones, func(zone string) bool { return zone != first.Zone })
}

// repairPolicy decides from one view which replicas must move. It has no side effects.
type repairPolicy struct {
	view        storageView
	repairDelay time.Duration
}

// getRemainingDelay returns the time until the replicas of a failed server move, or 0.
func (p repairPolicy) getRemainingDelay(server *serverState) time.Duration {
	if server.hasFailed() && !server.Draining {
		return max(0, p.repairDelay-server.downtime.getDowntime(p.view.now))
	}
	return 0
}

// isRepairDue reports whether the replicas of server move because it has failed.
func (p repairPolicy) isRepairDue(server *serverState) bool {
	return server.hasFailed() && p.getRemainingDelay(server) == 0
}

// isOverdue reports whether the replica has been damaged or not caught up for the repair delay.
func (p repairPolicy) isOverdue(server *serverState, volume clustermap.VolumeID) bool {
	since, isIncomplete := server.incompleteSince[volume]
	return isIncomplete && server.isReady() && p.view.now-since >= p.repairDelay
}

func (p repairPolicy) findReason(volume *clustermap.Volume, server, partner *serverState) moveReason {
	switch isDue := p.isRepairDue(server); {
	case isDue && server.isDown():
		return moveForDownServer
	case isDue:
		return moveForFailedDisk
	case p.isOverdue(server, volume.ID) && server.isUnrepairable(volume.ID):
		return moveForUnrepairableReplica
	case p.isOverdue(server, volume.ID) && partner.isReplicaComplete(volume.ID):
		// An emptied server receives only its own repair rate. Moving its replicas uses that of every server.
		return moveForIncompleteReplica
	case server.Host == partner.Host && !partner.Draining && partner.isReplicaComplete(volume.ID):
		return moveForSharedHost
	case server.Draining:
		return moveForDrain
	}
	return noMove
}

// listPendingMoves returns at most one move per volume, the most urgent first.
func (p repairPolicy) listPendingMoves(current *clustermap.Map) (moves []pendingMove) {
	zones := p.view.listZonesWithSpace()
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		first, second := p.view.getReplicas(volume)
		move := pendingMove{volume: volume, previous: first, kept: second, reason: p.findReason(volume, first, second)}
		if reason := p.findReason(volume, second, first); reason > move.reason {
			move = pendingMove{volume: volume, previous: second, kept: first, reason: reason}
		}
		if move.reason == noMove && volume.State == clustermap.VolumeSealed && canSpanZones(first, second, zones) &&
			first.isReplicaComplete(volume.ID) && second.isReplicaComplete(volume.ID) {
			if move.reason = moveForSharedZone; second.status.FreeBytes < first.status.FreeBytes {
				move.previous, move.kept = second, first
			}
		}
		if move.reason != noMove {
			moves = append(moves, move)
		}
	}
	slices.SortStableFunc(moves, func(left, right pendingMove) int { return cmp.Compare(right.reason, left.reason) })
	return moves
}

// planUnmergedVolumes releases the former servers that are no longer needed (R27), marks the volumes that are lost (R2), and condemns those
// that no copy can complete. Collection then moves their intact objects, and removes them if none is damaged (R19).
func (p repairPolicy) planUnmergedVolumes(current *clustermap.Map, drawRandom func() uint64) (transitions []transition) {
	handovers := p.view.listHandovers(current)
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		first, second := p.view.getReplicas(volume)
		senders := slices.DeleteFunc(handovers[volume.ID], func(sender *serverState) bool { return volume.HasServer(sender.Name) })
		if len(senders) > 0 && volume.Lost && !first.isOffline() && !second.isOffline() {
			if volume.FormerServer == "" {
				transitions = append(transitions, func(draft *clustermap.Draft) { draft.SetFormerServer(*volume, senders[0].Name) })
			}
			continue
		}
		if len(handovers[volume.ID]) == 0 && p.view.isCollected(volume) {
			transitions = append(transitions, func(draft *clustermap.Draft) {
				draft.MarkVolumeLost(*volume, nil, [2]clustermap.StorageServer{first.StorageServer, second.StorageServer})
			})
			continue
		}
		if markLost := p.view.planLostVolume(volume, drawRandom); markLost != nil {
			transitions = append(transitions, markLost)
			continue
		}
		isMerged := func(server *serverState) bool {
			return server.isReplicaComplete(volume.ID) && server.status.MapVersion >= volume.ChangedAt
		}
		isStalled := p.isOverdue(first, volume.ID) && p.isOverdue(second, volume.ID) &&
			(first.findReplica(volume.ID).Damaged || second.findReplica(volume.ID).Damaged)
		if former := p.view.byName[volume.FormerServer]; former != nil {
			// The replicas of a lost volume may have caught up without former, which then has to show that it has handed over.
			hasHandedOver := !volume.Lost || former.isReady() && former.status.MapVersion >= volume.ChangedAt
			if isMerged(first) && isMerged(second) && hasHandedOver || former.Lost && (isMerged(first) || isMerged(second)) {
				transitions = append(transitions, func(draft *clustermap.Draft) { draft.ReleaseFormerServer(*volume) })
				continue
			}
			isStalled = p.isOverdue(first, volume.ID) || p.isOverdue(second, volume.ID)
		}
		if volume.State == clustermap.VolumeSealed && (isStalled || p.needsRelocation(volume, first, second) || p.needsRelocation(volume, second, first)) {
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.CondemnVolume(volume.ID) })
		}
	}
	return transitions
}

// needsRelocation reports whether the replica on server is overdue, and neither its repair nor a move can complete it.
func (p repairPolicy) needsRelocation(volume *clustermap.Volume, server, partner *serverState) bool {
	if !p.isOverdue(server, volume.ID) {
		return false
	}
	move := pendingMove{volume: volume, previous: server, kept: partner, reason: moveForUnrepairableReplica}
	return server.hasLostRecords(volume.ID) ||
		server.isUnrepairable(volume.ID) && spansTwoHosts(p.view.usable) && !slices.ContainsFunc(p.view.usable, move.acceptsTarget)
}

// selectSource returns the server to copy the volume from, or nil if the copy could not be published.
func (p repairPolicy) selectSource(move pendingMove) *serverState {
	id := move.volume.ID
	switch {
	case move.volume.State == clustermap.VolumeOpen:
		return nil
	case move.previous.isReplicaComplete(id) && !move.kept.isReplicaComplete(id):
		return move.previous
	case !move.kept.isReady():
		return nil
	case move.kept.isReplicaComplete(id) || move.volume.FormerServer == "" || move.previous.Lost:
		return move.kept
	}
	return nil // The copy would be partial, and a volume has room for one former server.
}
