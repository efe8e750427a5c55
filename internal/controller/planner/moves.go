package planner

import (
	"cmp"
	"iter"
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
	moveForMissingReplica
	moveForDrain
	moveForSharedHost
	moveForIncompleteReplica
	moveForUnrepairableReplica
	moveForFailedDisk
	moveForDownServer
)

func (r moveReason) String() string {
	return [...]string{
		"", "rebalance", "shared zone", "missing replica", "drain", "shared host", "replica incomplete", "replica unrepairable", "disk failed", "server down",
	}[r]
}

// isRepair reports whether only a move gives the volume another copy on a host of its own. It then gets space before clients do.
func (r moveReason) isRepair() bool { return r == moveForSharedHost || r >= moveForUnrepairableReplica }

// restoresCopy reports whether the volume has fewer copies than replicas until the move has finished.
func (r moveReason) restoresCopy() bool { return r >= moveForSharedHost }

// pendingMove is a volume whose replica on previous is due to be moved.
type pendingMove struct {
	volume *clustermap.Volume
	// previous is nil for moveForMissingReplica, which adds a replica.
	previous *serverState
	// kept lists the servers of the other replicas.
	kept   serverList
	reason moveReason
	// copyCount is the number of hosts that have a copy of the volume.
	copyCount int
}

func newMove(volume *clustermap.Volume, replicas serverList, previous *serverState, reason moveReason) pendingMove {
	copyCount := replicas.countHosts(func(server *serverState) bool { return server.countsAsCopy(volume.ID) })
	return pendingMove{volume: volume, previous: previous, kept: replicas.omitServer(previous), reason: reason, copyCount: copyCount}
}

// acceptsTarget reports whether the replica may move to server. An incomplete replica also catches up where
// it is, and a volume in one zone has all copies, so their moves must neither give up a zone nor use up the space that writes need.
func (m pendingMove) acceptsTarget(server *serverState) bool {
	if m.volume.RefersTo(server.Name) || m.kept.hasHost(server.Host) || m.reason == moveForSharedZone && m.kept.hasZone(server.Zone) {
		return false
	}
	if m.reason == moveForIncompleteReplica && !m.previous.Draining && !m.keepsFailureDomains(server) {
		return false
	}
	if m.reason == moveForMissingReplica {
		return server.status.FreeBytes >= minDeficitVolumeCount*m.volume.CapacityBytes
	}
	return m.reason != moveForIncompleteReplica && m.reason != moveForSharedZone || server.hasSpareSpace()
}

func (s *serverState) hasSpareSpace() bool {
	const maxUsedToFreeRatio = 4
	return s.status.UsedBytes < maxUsedToFreeRatio*s.status.FreeBytes
}

// listZonesWithSpace returns up to clustermap.MaxReplicaCount zones that have a usable server with spare space.
func (v storageView) listZonesWithSpace() (zones []string) {
	for _, server := range v.usable {
		if len(zones) < clustermap.MaxReplicaCount && server.hasSpareSpace() && !slices.Contains(zones, server.Zone) {
			zones = append(zones, server.Zone)
		}
	}
	return zones
}

// canSpanZones reports whether two of replicas share a zone, although one of zones, which have space, has no replica.
func canSpanZones(replicas serverList, zones []string) bool {
	return replicas.sharesZone() && slices.ContainsFunc(zones, func(zone string) bool { return !replicas.hasZone(zone) })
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

func (p repairPolicy) findReason(volume *clustermap.Volume, replicas serverList, server *serverState) moveReason {
	isCompleteOnSameHost := func(other *serverState) bool {
		return other != server && other.Host == server.Host && !other.Draining && other.isReplicaComplete(volume.ID)
	}
	switch isDue := p.isRepairDue(server); {
	case isDue && server.isDown():
		return moveForDownServer
	case isDue:
		return moveForFailedDisk
	case p.isOverdue(server, volume.ID) && server.isUnrepairable(volume.ID):
		return moveForUnrepairableReplica
	case p.isOverdue(server, volume.ID) && replicas.hasCompleteReplica(volume.ID):
		// An emptied server receives only its own repair rate. Moving its replicas uses that of every server.
		return moveForIncompleteReplica
	case replicas.matchesAny(isCompleteOnSameHost):
		return moveForSharedHost
	case server.Draining:
		return moveForDrain
	}
	return noMove
}

// findMove returns the next move of volume, or one with the reason noMove. zones is the result of listZonesWithSpace.
// That is the most urgent move with a possible target, since a replica on a lost host must not block the repair of another.
func (p repairPolicy) findMove(volume *clustermap.Volume, zones []string) pendingMove {
	replicas := p.view.getReplicas(volume)
	if p.findRemoval(volume, replicas) != nil {
		return pendingMove{}
	}
	var moves []pendingMove
	if addition := p.findAddition(volume, replicas); addition.reason != noMove {
		moves = append(moves, addition)
	}
	for _, server := range replicas {
		if reason := p.findReason(volume, replicas, server); reason != noMove {
			moves = append(moves, newMove(volume, replicas, server, reason))
		}
	}
	if len(moves) == 1 {
		return moves[0]
	}
	if len(moves) > 1 {
		slices.SortStableFunc(moves, compareUrgency)
		return moves[max(0, slices.IndexFunc(moves, p.view.hasTarget))]
	}
	if volume.State == clustermap.VolumeSealed && canSpanZones(replicas, zones) && replicas.areReplicasComplete(volume.ID) {
		return newMove(volume, replicas, slices.MinFunc(replicas.filterServers(replicas.sharesZoneWith), compareFreeBytes), moveForSharedZone)
	}
	return pendingMove{}
}

// hasTarget reports whether a working server would accept move if it had the space.
func (v storageView) hasTarget(move pendingMove) bool {
	return slices.ContainsFunc(v.servers, func(server *serverState) bool {
		return server.isHealthy() && !server.Draining && move.acceptsTarget(server)
	})
}

// compareUrgency orders the moves that restore a copy first, and of those the volumes with the fewest copies.
func compareUrgency(left, right pendingMove) int {
	if left.reason.restoresCopy() && right.reason.restoresCopy() && left.copyCount != right.copyCount {
		return cmp.Compare(left.copyCount, right.copyCount)
	}
	return cmp.Compare(right.reason, left.reason)
}

func compareFreeBytes(left, right *serverState) int {
	return cmp.Compare(left.status.FreeBytes, right.status.FreeBytes)
}

// listPendingMoves returns at most one move for each of volumes, the most urgent first.
func (p repairPolicy) listPendingMoves(volumes iter.Seq[*clustermap.Volume]) (moves []pendingMove) {
	zones := p.view.listZonesWithSpace()
	for volume := range volumes {
		if move := p.findMove(volume, zones); move.reason != noMove {
			moves = append(moves, move)
		}
	}
	slices.SortStableFunc(moves, compareUrgency)
	return moves
}

// planUnmergedVolumes releases the former servers that are no longer needed (R27), marks the volumes that are lost (R2), removes replicas (R39),
// and condemns the volumes that no copy can complete. Collection then moves their intact objects, and removes them if none is damaged (R19).
func (p repairPolicy) planUnmergedVolumes(current *clustermap.Map, volumes []*clustermap.Volume, drawRandom func() uint64) (transitions []transition) {
	handovers := p.view.listHandovers(current)
	for _, volume := range volumes {
		if planned := p.planUnmergedVolume(volume, handovers[volume.ID], drawRandom); planned != nil {
			transitions = append(transitions, planned)
		}
	}
	return transitions
}

// planUnmergedVolume returns nil or the next change of volume. handovers lists the servers that have yet to offer their records of it.
func (p repairPolicy) planUnmergedVolume(volume *clustermap.Volume, handovers serverList, drawRandom func() uint64) transition {
	replicas := p.view.getReplicas(volume)
	senders := handovers.filterServers(func(sender *serverState) bool { return !volume.HasServer(sender.Name) })
	if len(senders) > 0 && volume.Lost && !replicas.matchesAny((*serverState).isOffline) {
		if volume.IsUnmerged() {
			return nil
		}
		sender := senders[0].Name
		return func(draft *clustermap.Draft) { draft.AddFormerServer(*volume, sender) }
	}
	if len(handovers) == 0 && p.view.isCollected(volume) && len(p.view.listUnlistedHolders(volume)) == 0 {
		servers := replicas.listEntries()
		return func(draft *clustermap.Draft) { draft.MarkVolumeLost(*volume, nil, servers) }
	}
	if markLost := p.view.planLostVolume(volume, drawRandom); markLost != nil {
		if volume.Lost || len(senders) == 0 {
			return markLost
		}
		return func(draft *clustermap.Draft) { // No map may give up the records that a sender still offers.
			markLost(draft)
			if marked := draft.FindVolume(volume.ID); marked != nil && marked.Lost {
				draft.AddFormerServer(*marked, senders[0].Name)
			}
		}
	}
	if released := p.view.listReleasableServers(volume, replicas); len(released) > 0 {
		return func(draft *clustermap.Draft) { draft.ReleaseFormerServers(*volume, released) }
	}
	if removed := p.findRemoval(volume, replicas); removed != nil {
		return func(draft *clustermap.Draft) { draft.RemoveReplica(*volume, removed.Name) }
	}
	if volume.State == clustermap.VolumeSealed && p.isStalled(volume, replicas) {
		return func(draft *clustermap.Draft) { draft.CondemnVolume(volume.ID) }
	}
	return nil
}

// listReleasableServers returns the names of the former servers of volume whose records are no longer needed (R27).
func (v storageView) listReleasableServers(volume *clustermap.Volume, replicas serverList) []string {
	isMerged := func(server *serverState) bool {
		return server.isReplicaComplete(volume.ID) && server.status.MapVersion >= volume.ChangedAt
	}
	return v.findServers(volume.FormerServers).filterServers(func(former *serverState) bool {
		// The replicas of a lost volume may have caught up without former, which then has to show that it has handed over.
		hasHandedOver := !volume.Lost || former.isReady() && former.status.MapVersion >= volume.ChangedAt
		return replicas.matchesAll(isMerged) && hasHandedOver || former.Lost && replicas.matchesAny(isMerged)
	}).listNames()
}

// isStalled reports whether some replica of volume is overdue, and only the relocation of its objects can restore their copies.
func (p repairPolicy) isStalled(volume *clustermap.Volume, replicas serverList) bool {
	isOverdue := func(server *serverState) bool { return p.isOverdue(server, volume.ID) }
	if volume.IsUnmerged() {
		return replicas.matchesAny(isOverdue)
	}
	if replicas.matchesAll(isOverdue) && replicas.matchesAny(func(server *serverState) bool { return server.findReplica(volume.ID).Damaged }) {
		return true
	}
	return replicas.matchesAny(func(server *serverState) bool {
		return isOverdue(server) && p.needsRelocation(volume, replicas, server)
	})
}

// needsRelocation reports whether neither a repair nor a move can complete the overdue replica on server.
func (p repairPolicy) needsRelocation(volume *clustermap.Volume, replicas serverList, server *serverState) bool {
	move := newMove(volume, replicas, server, moveForUnrepairableReplica)
	return server.hasLostRecords(volume.ID) ||
		server.isUnrepairable(volume.ID) && spansTwoHosts(p.view.usable) && !slices.ContainsFunc(p.view.usable, move.acceptsTarget)
}

// listSources returns the servers from which the volume may be copied, or none if the copy could not be published.
func (m pendingMove) listSources() serverList {
	if m.volume.State == clustermap.VolumeOpen {
		return nil
	}
	complete := m.kept.filterServers(func(server *serverState) bool { return server.isReplicaComplete(m.volume.ID) })
	switch {
	case len(complete) > 0:
		return complete
	case m.previous.isReplicaComplete(m.volume.ID):
		return serverList{m.previous}
	case m.volume.CanAddFormerServer() || m.previous.Lost: // The copy may be partial.
		return m.kept.filterServers((*serverState).isReady)
	}
	return nil
}
