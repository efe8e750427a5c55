package replication

import "tenure/internal/backend/backendrpc"

// Two disks that have both been written since a rollback hold different values under one key, and each may have deleted
// what the other needs. So their servers record none of each other's boots, and therefore never merge (R32).

// recordWrites runs after each heartbeat, and stores the lineage once for each change of boots.
func (r *replicaSet) recordWrites() {
	if !r.hasUnrecordedWrite.Swap(false) {
		return
	}
	var written backendrpc.Lineage
	for position, boot := range &r.membership.Load().Boots {
		written.WrittenBootIDs[position] = max(boot.GetRunID(), r.lineage.Load().WrittenBootIDs[position])
		written.AddBoot(position, backendrpc.BootProgress{BootID: written.WrittenBootIDs[position]})
	}
	if written.WrittenBootIDs != r.lineage.Load().WrittenBootIDs && r.extendLineage(&written) != nil {
		r.hasUnrecordedWrite.Store(true)
	}
}

// diskHistory is what one member's disk knows.
type diskHistory struct {
	position   int
	membership *backendrpc.Membership
	lineage    *backendrpc.Lineage
}

// checkHistory fails if the sender's disk has diverged from this one. A heartbeat with other boots and no lineage cannot be compared, and the reply asks for one.
func (r *replicaSet) checkHistory(heartbeat *backendrpc.Heartbeat) (isComparable bool, err error) {
	own := diskHistory{position: r.position, membership: r.membership.Load(), lineage: r.lineage.Load()}
	other := diskHistory{position: heartbeat.Position, membership: &heartbeat.Membership, lineage: heartbeat.Lineage}
	if other.lineage == nil {
		return other.membership.Boots == own.membership.Boots, nil
	}
	if hasDiverged(own, other) {
		return true, backendrpc.ErrDiverged
	}
	return true, nil
}

// hasDiverged relies on this: within one history, the later of two disks knows every boot under which the earlier was written.
func hasDiverged(left, right diskHistory) bool {
	return !left.knowsWrittenBoots(right) && !right.knowsWrittenBoots(left) || left.hasGivenUp(right) || right.hasGivenUp(left)
}

func (d diskHistory) knowsWrittenBoots(other diskHistory) bool {
	for position, bootID := range other.lineage.WrittenBootIDs {
		if bootID != 0 && bootID != d.membership.Boots[position].GetRunID() && !d.lineage.IncludesBoot(position, backendrpc.BootProgress{BootID: bootID}) {
			return false
		}
	}
	return true
}

// hasGivenUp reports whether a loss was accepted on this disk without the writes of other.
func (d diskHistory) hasGivenUp(other diskHistory) bool {
	bootID := other.lineage.WrittenBootIDs[other.position]
	return d.lineage.LossCount > other.lineage.LossCount && bootID != 0 && !d.lineage.IncludesBoot(other.position, other.lineage.GetBoot(other.position, bootID))
}
