package replication

import "tenure/internal/backend/backendrpc"

// The members of a replica set remember each other's commit counts. So a running member exposes
// a snapshot of a peer's current boot as an old disk, before that disk takes a boot ID (R24).

// listProgress returns the Heartbeat.Progress of a process that has chosen bootID, which may be 0.
func (r *replicaSet) listProgress(bootID uint64) (progress [backendrpc.ReplicaCount]backendrpc.BootProgress) {
	for position := range progress {
		if maxReported := r.maxReportedProgress[position].Load(); maxReported != nil {
			progress[position] = *maxReported
		}
	}
	progress[r.position] = backendrpc.BootProgress{BootID: bootID, CommitCounts: r.server.getCommitCounts()}
	if bootID == 0 || r.membership.Load().Boots[r.position].ID != bootID {
		progress[r.position] = r.getEndedBoot()
	}
	return progress
}

func (r *replicaSet) getEndedBoot() backendrpc.BootProgress {
	lineage := r.lineage.Load()
	return lineage.GetBoot(r.position, lineage.EndedBootID)
}

// loadProgress takes the counts that this disk has merged of each peer's last boot, so a restarted member exposes snapshots too.
func (r *replicaSet) loadProgress(lineage *backendrpc.Lineage) {
	for _, remote := range r.peers {
		r.maxReportedProgress[remote.position].Store(new(lineage.GetBoot(remote.position, r.membership.Load().Boots[remote.position].GetRunID())))
	}
}

// storeMergedProgress follows a merge that began when the peer had progress. It adds that of the previous merge to
// the lineage, since the latest counts may include a commit whose keys the peer had not published, or a slot that has just moved to the set.
func (p *peer) storeMergedProgress(membership *backendrpc.Membership, progress backendrpc.BootProgress) error {
	previous := p.mergedProgress
	if p.mergedProgress = progress; previous.BootID != progress.BootID || p.getConfirmation(membership) == nil {
		return nil
	}
	return p.set.updateLineage(func(next *backendrpc.Lineage) { next.AddBoot(p.position, previous) })
}

// recordProgress may lose one of two concurrent updates, which the next heartbeat repeats.
func (r *replicaSet) recordProgress(heartbeat *backendrpc.Heartbeat) {
	for position, reported := range heartbeat.Progress {
		switch maxReported := r.maxReportedProgress[position].Load(); {
		case maxReported == nil || reported.BootID > maxReported.BootID:
			r.maxReportedProgress[position].Store(&reported)
		case reported.BootID == maxReported.BootID:
			reported.CommitCounts = reported.CommitCounts.Merge(maxReported.CommitCounts)
			r.maxReportedProgress[position].Store(&reported)
		}
	}
}

func (r *replicaSet) isBehindHeardProgress(position int, ended backendrpc.BootProgress) bool {
	maxReported := r.maxReportedProgress[position].Load()
	return maxReported != nil && maxReported.BootID == ended.BootID && !ended.CommitCounts.Includes(maxReported.CommitCounts)
}

// isBehindOwnBoot reports whether this disk lacks commits of its last boot. Once the process has chosen a boot, Membership.IsOld has the answer.
func (r *replicaSet) isBehindOwnBoot() bool {
	return r.bootID.Load() == 0 && r.isBehindHeardProgress(r.position, r.getEndedBoot())
}

// isPeerBehindOwnBoot is isBehindOwnBoot for the sender of heartbeat.
func (r *replicaSet) isPeerBehindOwnBoot(heartbeat *backendrpc.Heartbeat) bool {
	return heartbeat.BootID == 0 && r.isBehindHeardProgress(heartbeat.Position, heartbeat.Progress[heartbeat.Position])
}
