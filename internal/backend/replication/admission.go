package replication

import (
	"fmt"

	"tenure/internal/backend/backendrpc"
)

// provisionalVersion is the cluster version that has added backendrpc.Progress.IsCatchingUp.
const provisionalVersion = 13

// admission is the state of a replica before it executes a client's request.
type admission struct {
	group *group
	set   *replicaSet
	epoch uint64
	// bootID is 0 if the replica did not count toward quorums.
	bootID uint64
}

// admitRequest fails unless this server serves the group's slot at the epoch of route.
func (s *Server) admitRequest(route backendrpc.Route, replica *group) (admission, error) {
	if s.ctx.Err() != nil {
		return admission{}, backendrpc.ErrStopped
	}
	current, slotIndex := s.view.Load(), replica.id.GetSlot()
	slot, set := &current.Slots[slotIndex], current.servingSets[slotIndex]
	if current.Version == 0 {
		return admission{}, backendrpc.ErrCatchingUp
	}
	if set == nil || route != current.GetRoute(replica.id) {
		return admission{}, fmt.Errorf("%w: the request is for epoch %d of backend %016x, and %s has epoch %d of backend %016x",
			backendrpc.ErrTopologyMismatch, route.Epoch, route.Fingerprint, s.self.Name, slot.Epoch, current.Fingerprint)
	}
	if err := s.checkSlotNotMoved(current, slotIndex); err != nil {
		return admission{}, err
	}
	admitted := admission{group: replica, set: set, epoch: slot.Epoch}
	if set.lacksCompletedImport(current, replica) {
		return admitted, nil
	}
	if slot.Phase != backendrpc.PhaseSwitching || replica.copiedPhaseVersion.Load() == slot.PhaseVersion {
		admitted.bootID = set.getServingBootID(replica.id)
	}
	return admitted, nil
}

// confirmReply is confirmRequest that also returns the Progress. It reads that first, so a
// boot that is announced too late to show in the reply merges at least that Progress (R32).
func (s *Server) confirmReply(admitted admission) (backendrpc.BootIDs, backendrpc.Progress, error) {
	progress := backendrpc.Progress{LossCount: admitted.set.getLossCount(), CommitCounts: s.getCommitCounts()}
	progress.IsCatchingUp = admitted.set.caughtUpBootID.Load() != admitted.bootID && s.endpoint.GetClusterVersion().IsActive(provisionalVersion)
	if admitted.set.membership.Load().Boots[admitted.set.position].ID != admitted.bootID {
		return backendrpc.BootIDs{}, progress, backendrpc.ErrCatchingUp // The lineage may already have this boot's final counts.
	}
	bootIDs, err := s.confirmRequest(admitted)
	return bootIDs, progress, err
}

// confirmRequest returns the boot IDs of a reply. It must be called after the request's read, or after its
// write is visible to merges: whoever announced a boot or moved the slot earlier is then noticed here (R3, R26).
func (s *Server) confirmRequest(admitted admission) (backendrpc.BootIDs, error) {
	if admitted.bootID == 0 {
		return backendrpc.BootIDs{}, backendrpc.ErrCatchingUp
	}
	if epoch := s.view.Load().Slots[admitted.group.id.GetSlot()].Epoch; epoch != admitted.epoch {
		return backendrpc.BootIDs{}, fmt.Errorf("%w: the slot moved from epoch %d to %d during the request", backendrpc.ErrTopologyMismatch, admitted.epoch, epoch)
	}
	return admitted.set.getBootIDs(admitted.bootID), nil
}
