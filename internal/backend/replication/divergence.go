package replication

import (
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
)

// Two disks that have both been written since a rollback hold different values under one key, and each may have deleted
// what the other needs. So no disk merges both, and their servers record none of each other's boots (R32).
//
// Only lineages are compared. A membership proves nothing, since an empty or older disk would pass on the boots of either history.

// markWritten takes the boot that serves a client's write.
func (r *replicaSet) markWritten(bootID uint64) {
	if r.lineage.Load().WrittenBootIDs[r.position] < bootID && !r.hasUnrecordedWrite.Swap(true) {
		r.notifyLoops()
	}
}

// recordWrites runs with each heartbeat. It waits for the catch-up, after which the lineage lists every boot that was written earlier.
func (r *replicaSet) recordWrites() {
	membership := r.membership.Load()
	if !r.isCaughtUp(membership) || !r.hasUnrecordedWrite.Swap(false) {
		return
	}
	var written backendrpc.Lineage
	written.AddWrittenBoot(r.position, membership.Boots[r.position].ID)
	if r.recordHistory(&written) != nil {
		r.hasUnrecordedWrite.Store(true)
	}
}

// recordHistory assigns this disk to the history of source, before it stores any of its values. It claims none of its commits.
func (r *replicaSet) recordHistory(source *backendrpc.Lineage) error {
	own, isRecorded := r.lineage.Load(), true
	for position, bootID := range source.WrittenBootIDs {
		isRecorded = isRecorded && bootID <= own.WrittenBootIDs[position]
	}
	if isRecorded && knowsBoots(own, source.WrittenBootIDs) {
		return nil
	}
	return r.extendLineage(&backendrpc.Lineage{Boots: omitCommits(*source).Boots, WrittenBootIDs: source.WrittenBootIDs})
}

// recordMergingBoot runs on each source of a catch-up. So a quorum of disks lists a boot before a client can write to it.
func (r *replicaSet) recordMergingBoot(request *backendrpc.LineageRequest) error {
	var merging backendrpc.Lineage
	for position, bootID := range request.MergingBootIDs {
		if bootID != 0 && !r.lineage.Load().IncludesBoot(position, backendrpc.BootProgress{BootID: bootID}) {
			merging.AddBoot(position, backendrpc.BootProgress{BootID: bootID})
			return r.extendLineage(&merging)
		}
	}
	return nil
}

// inferLineage describes a disk that has run without a lineage, as format 3 did. Its own last boot counts as written.
func inferLineage(membership *backendrpc.Membership, ownPosition int) *backendrpc.Lineage {
	lineage := &backendrpc.Lineage{}
	if !membership.HasCaughtUp || membership.OwnBootID == 0 {
		return lineage
	}
	for position, boot := range &membership.Boots {
		if boot.GetRunID() != 0 {
			lineage.AddBoot(position, backendrpc.BootProgress{BootID: boot.GetRunID()})
		}
	}
	lineage.AddWrittenBoot(ownPosition, membership.OwnBootID)
	return lineage
}

// diskHistory is the lineage of the member at position.
type diskHistory struct {
	position int
	lineage  *backendrpc.Lineage
}

// getOwnHistory also lists the disk's last boot if that has not ended.
func (r *replicaSet) getOwnHistory() diskHistory {
	lineage := *r.lineage.Load()
	if bootID := r.membership.Load().OwnBootID; bootID != 0 {
		lineage.AddBoot(r.position, backendrpc.BootProgress{BootID: bootID})
	}
	return diskHistory{position: r.position, lineage: &lineage}
}

// needsLineages reports whether this disk and the sender's must be compared in full. The next heartbeat to the sender then asks for that.
func (r *replicaSet) needsLineages(received *backendrpc.Heartbeat, membership *backendrpc.Membership) bool {
	return received.Membership.Boots != membership.Boots || !knowsBoots(r.lineage.Load(), received.WrittenBootIDs)
}

// checkHistory fails if the sender's disk has diverged from this one, and otherwise reports whether the heartbeat may be recorded.
func (r *replicaSet) checkHistory(sender *peer, heartbeat *backendrpc.Heartbeat) (isRecordable bool, err error) {
	membership := r.membership.Load()
	if heartbeat.Lineage == nil {
		return !r.needsLineages(heartbeat, membership), nil
	}
	own := r.getOwnHistory()
	if hasDiverged(own, diskHistory{position: sender.position, lineage: heartbeat.Lineage}) {
		return false, backendrpc.ErrDiverged
	}
	sender.updateState(func(state *peerState) { state.compared, state.lineage = heartbeat, heartbeat.Lineage })
	if r.isCaughtUp(membership) || r.hasRecorded(heartbeat.Membership.Boots) {
		return true, nil
	}
	isBehind := !knowsBoots(own.lineage, heartbeat.WrittenBootIDs)
	return !r.havePeersDiverged() && (!isBehind || !r.awaitsOtherPeer(sender, heartbeat) && !r.isSoleNewerDisk(sender)), nil
}

// isIncompleteBeside reports whether the disk at position, which holds stored, is empty or old by the record of newer.
func isIncompleteBeside(stored *backendrpc.Membership, position int, newer *backendrpc.Heartbeat) bool {
	return !stored.HasCaughtUp || isOldDisk(stored, &newer.Membership, position)
}

// isSoleNewerDisk reports whether remote was last heard with writes that both other disks lack. Those may be a restore
// that has missed remote, so they wait (R24) and record nothing of its history, until an operator has approved the merge.
func (r *replicaSet) isSoleNewerDisk(remote *peer) bool {
	otherState := r.getOtherPeer(remote).getState()
	newer, other := remote.getState().compared, otherState.compared
	if newer == nil || otherState.lineage == nil || r.isMergeApproved.Load() || len(r.server.view.Load().setGroups[r.members]) == 0 {
		return false
	}
	return !knowsBoots(r.lineage.Load(), newer.WrittenBootIDs) && isIncompleteBeside(r.membership.Load(), r.position, newer) &&
		!knowsBoots(other.Lineage, newer.WrittenBootIDs) && isIncompleteBeside(&other.Membership, other.Position, newer) &&
		!hasDiverged(diskHistory{newer.Position, newer.Lineage}, diskHistory{other.Position, other.Lineage})
}

// awaitsOtherPeer keeps a disk that precedes the sender's from choosing between two histories by whose heartbeat comes first.
// If the other peer is down, only a disk that cannot catch up without it waits.
func (r *replicaSet) awaitsOtherPeer(sender *peer, heartbeat *backendrpc.Heartbeat) bool {
	other := r.getOtherPeer(sender)
	state := other.getState()
	isRequired := isIncompleteBeside(r.membership.Load(), r.position, heartbeat) && !heartbeat.Membership.IsCovered[other.position] && !r.isMergeApproved.Load()
	return state.lineage == nil && (!state.isFailing || isRequired)
}

// requestLayout asks for the sender's newer layout. Until the sender has confirmed that, only its disk's history
// vouches for it, so this disk first joins that history. The handler of a request must not write to the disk.
func (r *replicaSet) requestLayout(sender *peer, heartbeat *backendrpc.Heartbeat, isReply bool) {
	if isReply && heartbeat.Membership.HasCaughtUp && (heartbeat.Lineage == nil || r.recordHistory(heartbeat.Lineage) == nil) {
		r.server.directory.RequestLayoutFromPeer(sender.name)
	} else {
		r.server.directory.RequestLayout(sender.name)
	}
}

// havePeersDiverged compares two peers that both answer, and of which neither has diverged from this disk.
func (r *replicaSet) havePeersDiverged() bool {
	left, right := r.peers[0].getState().lineage, r.peers[1].getState().lineage
	return left != nil && right != nil && hasDiverged(diskHistory{r.peers[0].position, left}, diskHistory{r.peers[1].position, right})
}

// checkSources fails if source has diverged from any disk that is merged with it.
func checkSources(merged []diskHistory, source diskHistory) error {
	if slices.ContainsFunc(merged, func(other diskHistory) bool { return hasDiverged(other, source) }) {
		return fmt.Errorf("merge position %d: %w", source.position, backendrpc.ErrDiverged)
	}
	return nil
}

// hasDiverged relies on this: within one history, the later of two disks knows every boot under which the earlier was written.
func hasDiverged(left, right diskHistory) bool {
	isOrdered := left.knowsWrittenBoots(right) || right.knowsWrittenBoots(left)
	return !isOrdered || left.hasGivenUp(right) || right.hasGivenUp(left)
}

func knowsBoots(lineage *backendrpc.Lineage, bootIDs backendrpc.BootIDs) bool {
	for position, bootID := range bootIDs {
		if bootID != 0 && !lineage.IncludesBoot(position, backendrpc.BootProgress{BootID: bootID}) {
			return false
		}
	}
	return true
}

// knowsWrittenBoots allows for inferLineage: of two lineages that begin with different generations, the later includes the other's first boot.
func (d diskHistory) knowsWrittenBoots(other diskHistory) bool {
	bootIDs := other.lineage.WrittenBootIDs
	for position, bootID := range bootIDs {
		own, others := d.lineage.Boots[position], other.lineage.Boots[position]
		if len(own) > 0 && len(others) > 0 && others[0].BootID == bootID && bootID>>generationShift < own[0].BootID>>generationShift {
			bootIDs[position] = 0
		}
	}
	return knowsBoots(d.lineage, bootIDs)
}

// hasRun reports whether the disk lists bootID as one of its own server.
func (d diskHistory) hasRun(bootID uint64) bool {
	return bootID != 0 && d.lineage.IncludesBoot(d.position, backendrpc.BootProgress{BootID: bootID})
}

// hasGivenUp reports whether a loss was accepted on this disk without the writes of other.
func (d diskHistory) hasGivenUp(other diskHistory) bool {
	bootID, coveredID := other.lineage.WrittenBootIDs[other.position], d.lineage.CoveredBootIDs[other.position]
	if d.lineage.LossCount <= other.lineage.LossCount || other.hasRun(d.lineage.RetainedBootIDs[other.position]) || bootID <= coveredID && other.hasRun(coveredID) {
		return false
	}
	lacksCommits := !d.lineage.GetBoot(other.position, bootID).CommitCounts.Includes(other.lineage.GetBoot(other.position, bootID).CommitCounts)
	return lacksCommits || !d.knowsWrittenBoots(other)
}
