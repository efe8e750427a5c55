package replication

import (
	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

// This file keeps a replica set from serving a slot that none of its disks has imported (R32). Observations
// cannot expose snapshots from before a move if no client has used the target set since.

// checkImports reports whether each move that next has completed to a set of this disk, and whose switch current lacks, has reached a peer
// in that set. Such a move needs the imports of two targets (R26), so in this disk's history both peers have stored the switch.
func (s *Server) checkImports(current, next *backendrpc.Layout) bool {
	installed := s.view.Load()
	for index, moved := range &next.Slots {
		set := installed.sets[moved.Replicas]
		if set == nil || !set.membership.Load().HasCaughtUp || moved.Epoch <= current.Version || moved.Phase == backendrpc.PhaseSwitching {
			continue
		}
		earlierNames, hasImporter := set.comparePeerLayouts(moved.Epoch)
		if hasImporter {
			continue
		}
		if s.hasCopiedSlot(current, index) { // This process ran before the switch, so its last heartbeats may precede that too.
			return false
		}
		set.missedEpoch.Store(moved.Epoch)
		if !s.options.AcceptsLoss || len(earlierNames) == 0 {
			return false
		}
	}
	return true
}

// hasCopiedSlot reports whether this process has completed the copy or import that current has for the slot at slotIndex.
func (s *Server) hasCopiedSlot(current *backendrpc.Layout, slotIndex int) bool {
	slot := &current.Slots[slotIndex]
	return slot.Phase != backendrpc.PhaseStable && s.groups[placement.GetGroupID(backend.ClassControl, slotIndex)].copiedPhaseVersion.Load() == slot.PhaseVersion
}

// comparePeerLayouts returns the peers whose disks are empty or precede epoch, and whether any other has answered.
func (r *replicaSet) comparePeerLayouts(epoch uint64) (earlierNames []string, hasImporter bool) {
	for _, remote := range r.peers {
		switch heartbeat := remote.getState().heartbeat; {
		case heartbeat == nil:
		case heartbeat.Membership.HasCaughtUp && heartbeat.LayoutVersion >= epoch:
			hasImporter = true
		default:
			earlierNames = append(earlierNames, remote.name)
		}
	}
	return earlierNames, hasImporter
}

// listDisksWithoutImport returns the members that have missed an import, if they are at least two and no peer has it.
func (r *replicaSet) listDisksWithoutImport(current *view) []string {
	epoch := r.missedEpoch.Load()
	if names, hasImporter := r.comparePeerLayouts(epoch); epoch > current.Version && !hasImporter && len(names) > 0 {
		return append(names, r.server.self.Name)
	}
	return nil
}

// acceptMissedImports precedes the write of next, which checkImports may have passed only because of Options.AcceptsLoss.
func (s *Server) acceptMissedImports(next *backendrpc.Layout) error {
	current := s.view.Load()
	for _, set := range current.activeSets {
		if s.options.AcceptsLoss && next.Version > set.missedEpoch.Load() && len(set.listDisksWithoutImport(current)) > 0 {
			if err := set.raiseLossCount(set.getLossCount() + 1); err != nil {
				return err
			}
		}
	}
	return nil
}
