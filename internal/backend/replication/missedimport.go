package replication

import "tenure/internal/backend/backendrpc"

// This file keeps a replica from serving a slot whose import its disk lacks (R32). Observations
// cannot expose snapshots from before a move if no client has used the target set since.

// initialEpoch is that of the first layout, whose slots need no import.
const initialEpoch = 1

// hasImport reports whether this disk holds the writes that replica had when its slot switched to the set at epoch.
func (r *replicaSet) hasImport(replica *group, epoch uint64) bool {
	return epoch <= max(initialEpoch, r.membership.Load().ImportedEpoch, replica.copiedPhaseVersion.Load(), replica.mergedEpoch.Load())
}

// lacksCompletedImport reports whether current has completed the move of replica's slot to the set without this disk.
func (r *replicaSet) lacksCompletedImport(current *view, replica *group) bool {
	slot := &current.Slots[replica.id.GetSlot()]
	isImporting := slot.Replicas == r.members && slot.Phase == backendrpc.PhaseSwitching
	return !isImporting && !r.hasImport(replica, slot.GetEpoch(r.members))
}

// listMissedImports returns the groups for which lacksCompletedImport is true, and the lowest epoch of their slots.
func (r *replicaSet) listMissedImports(current *view) (missed []*group, firstEpoch uint64) {
	firstEpoch = current.Version
	for _, replica := range current.setGroups[r.members] {
		if r.lacksCompletedImport(current, replica) {
			missed, firstEpoch = append(missed, replica), min(firstEpoch, current.Slots[replica.id.GetSlot()].GetEpoch(r.members))
		}
	}
	return missed, firstEpoch
}

// markMergedImport follows a merge of replica from a peer whose Membership.ImportedEpoch was importedEpoch before that merge.
func (r *replicaSet) markMergedImport(current *view, replica *group, importedEpoch uint64) {
	if epoch := current.Slots[replica.id.GetSlot()].GetEpoch(r.members); epoch != 0 && epoch <= importedEpoch {
		replica.raiseVersion(&replica.mergedEpoch, epoch)
	}
}

// storeImportedEpoch raises Membership.ImportedEpoch to the highest epoch up to which hasImport is true for all groups of the set.
func (r *replicaSet) storeImportedEpoch() error {
	current := r.server.view.Load()
	lastEpoch, limit := uint64(0), current.Version
	for _, replica := range current.setGroups[r.members] {
		switch epoch := current.Slots[replica.id.GetSlot()].GetEpoch(r.members); {
		case r.hasImport(replica, epoch):
			lastEpoch = max(lastEpoch, epoch)
		default:
			limit = min(limit, epoch-1)
		}
	}
	return r.updateMembership(func(next *backendrpc.Membership) { next.ImportedEpoch = max(next.ImportedEpoch, min(lastEpoch, limit)) })
}

// mergeMissedImports takes from the peers what they have imported without this disk. A move completes once two of its targets have imported (R26).
func (r *replicaSet) mergeMissedImports(membership *backendrpc.Membership) error {
	current := r.server.view.Load()
	missed, firstEpoch := r.listMissedImports(current)
	if len(missed) == 0 {
		return nil
	}
	isImporter := func(remote *peer) bool { return remote.getImportedEpoch(membership) >= firstEpoch }
	for _, remote := range r.peers {
		if isImporter(remote) && !remote.getState().isAbsent {
			return remote.mergeGroups(membership, missed, func(*group) {})
		}
	}
	return nil
}

// getImportedEpoch returns the last Membership.ImportedEpoch of the peer's boot that membership names, or 0.
func (p *peer) getImportedEpoch(membership *backendrpc.Membership) uint64 {
	if heartbeat := p.getState().heartbeat; heartbeat != nil && isFromRecordedBoot(heartbeat, membership) {
		return heartbeat.Membership.ImportedEpoch
	}
	return 0
}

// hasMissedImport reports whether the peer lacked the import of epoch when it had layoutVersion. An earlier heartbeat may precede the move.
func (p *peer) hasMissedImport(epoch, layoutVersion uint64) bool {
	heartbeat := p.getState().heartbeat
	return heartbeat != nil && heartbeat.LayoutVersion >= layoutVersion && heartbeat.Membership.ImportedEpoch < epoch
}

// listDisksWithoutImport returns the members that have missed an import, if they are at least two and no other one answers.
func (r *replicaSet) listDisksWithoutImport(current *view) (names []string) {
	missed, firstEpoch := r.listMissedImports(current)
	for _, remote := range r.peers {
		if remote.hasMissedImport(firstEpoch, current.Version) {
			names = append(names, remote.name)
		} else if !remote.getState().isFailing {
			return nil
		}
	}
	if len(missed) == 0 || len(names) == 0 {
		return nil
	}
	return append(names, r.server.self.Name)
}

// upgradeMemberships gives each membership of format 5 or earlier an ImportedEpoch. Those formats served every slot of stored, which is the disk's layout.
func (s *Server) upgradeMemberships(stored *backendrpc.Layout) error {
	lastEpochs := map[string]uint64{}
	for _, slot := range &stored.Slots {
		key := getMembershipKey(slot.Replicas)
		lastEpochs[key] = max(lastEpochs[key], slot.Epoch)
	}
	for _, key := range s.listMembershipKeys() {
		var membership backendrpc.Membership
		err := s.loadRecord(key, &membership)
		if err == nil && membership.HasCaughtUp && membership.ImportedEpoch == 0 {
			membership.ImportedEpoch = max(initialEpoch, lastEpochs[key])
			err = s.storeRecord(key, &membership)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
