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
	moveForDrain
	moveForSharedHost
	moveForIncompleteReplica
	moveForFailedDisk
	moveForDownServer
)

func (r moveReason) String() string {
	return [...]string{"", "rebalance", "drain", "shared host", "replica incomplete", "disk failed", "server down"}[r]
}

// pendingMove is a volume whose replica on previous is due to be moved.
type pendingMove struct {
	volume         *clustermap.Volume
	previous, kept *serverState
	reason         moveReason
}

// acceptsTarget reports whether the replica may move to server. An incomplete replica also
// catches up where it is, so its move must not use up the space that writes need.
func (m pendingMove) acceptsTarget(server *serverState) bool {
	const maxUsedToFreeRatio = 4
	return !m.volume.RefersTo(server.Name) && (m.reason != moveForIncompleteReplica || server.status.UsedBytes < maxUsedToFreeRatio*server.status.FreeBytes)
}

// repairPolicy decides from one view which replicas must move. It has no side effects.
type repairPolicy struct {
	view        storageView
	repairDelay time.Duration
}

// getRemainingDelay returns the time until the replicas of a failed server move, or 0.
func (p repairPolicy) getRemainingDelay(server *serverState) time.Duration {
	if since, isFailed := server.getFailureTime(); isFailed && !server.Draining {
		return max(0, since+p.repairDelay-p.view.now)
	}
	return 0
}

// isOverdue reports whether the replica has been damaged or not caught up for the repair delay.
func (p repairPolicy) isOverdue(server *serverState, volume clustermap.VolumeID) bool {
	since, isIncomplete := server.incompleteSince[volume]
	return isIncomplete && server.isReady() && p.view.now-since >= p.repairDelay
}

func (p repairPolicy) findReason(volume *clustermap.Volume, server, partner *serverState) moveReason {
	_, isFailed := server.getFailureTime()
	switch isDue := isFailed && p.getRemainingDelay(server) == 0; {
	case isDue && server.isDown():
		return moveForDownServer
	case isDue:
		return moveForFailedDisk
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
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		first, second := p.view.getReplicas(volume)
		move := pendingMove{volume: volume, previous: first, kept: second, reason: p.findReason(volume, first, second)}
		if reason := p.findReason(volume, second, first); reason > move.reason {
			move = pendingMove{volume: volume, previous: second, kept: first, reason: reason}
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
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		if markLost := p.view.planLostVolume(volume, drawRandom); markLost != nil {
			transitions = append(transitions, markLost)
			continue
		}
		first, second := p.view.getReplicas(volume)
		isMerged := func(server *serverState) bool {
			return server.isReplicaComplete(volume.ID) && server.status.MapVersion >= volume.ChangedAt
		}
		isStalled := p.isOverdue(first, volume.ID) && p.isOverdue(second, volume.ID) &&
			(first.findReplica(volume.ID).Damaged || second.findReplica(volume.ID).Damaged)
		if volume.FormerServer != "" {
			if isMerged(first) && isMerged(second) || p.view.byName[volume.FormerServer].Lost && (isMerged(first) || isMerged(second)) {
				transitions = append(transitions, func(draft *clustermap.Draft) { draft.ReleaseFormerServer(*volume) })
				continue
			}
			isStalled = p.isOverdue(first, volume.ID) || p.isOverdue(second, volume.ID)
		}
		if isStalled && volume.State == clustermap.VolumeSealed {
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.CondemnVolume(volume.ID) })
		}
	}
	return transitions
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
