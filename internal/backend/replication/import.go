package replication

import (
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

// importConcurrency limits the groups that a server copies at a time. Imports after a switch all run at once.
const importConcurrency = 4

func (s *Server) handleProbe(request *backendrpc.ProbeRequest) (*backendrpc.ProbeReply, error) {
	replica, err := s.getGroup(placement.GroupID(request.Group))
	if err != nil {
		return nil, err
	}
	current := s.view.Load()
	slot, set := &current.Slots[replica.id.GetSlot()], current.sets[request.Set]
	if set == nil || slot.PhaseVersion != request.PhaseVersion || s.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %s has layout %d, and the probe is for the phase of layout %d", backendrpc.ErrTopologyMismatch, s.self.Name, current.Version, request.PhaseVersion)
	}
	bootID, isCopied := set.getServingBootID(replica.id), replica.copiedPhaseVersion.Load() == slot.PhaseVersion
	if bootID == 0 {
		return nil, backendrpc.ErrCatchingUp
	}
	if slot.Phase == backendrpc.PhaseCopying {
		isCopied = isCopied && set.isCaughtUp(set.membership.Load()) && s.store.GetUsage().Level == backend.SpaceSufficient
	}
	return &backendrpc.ProbeReply{BootIDs: set.getBootIDs(bootID), IsCopied: isCopied}, nil
}

// runImports copies the groups of the slots that are moving to this server (R26).
func (s *Server) runImports() {
	for s.ctx.Err() == nil {
		current, concurrency := s.view.Load(), importConcurrency
		var pending []*group
		for _, replica := range s.groups {
			slot := &current.Slots[replica.id.GetSlot()]
			if slot.Phase == backendrpc.PhaseStable || replica.copiedPhaseVersion.Load() == slot.PhaseVersion {
				continue
			}
			if _, target := slot.GetMove(); target.FindPosition(current.selfIndex) >= 0 {
				pending = append(pending, replica)
			}
			if slot.Phase == backendrpc.PhaseSwitching {
				concurrency = placement.GroupCount
			}
		}
		err := sched.RunParallel(s.endpoint.Runtime, len(pending), concurrency, func(index int) error { return s.importGroup(current, pending[index]) })
		if err != nil {
			s.logger.Debug("import failed; retrying", "layout", current.Version, "error", err)
			s.importWake.Wait(s.options.RetryInterval / 5)
		} else {
			s.importWake.Wait(shutdownPollInterval)
		}
	}
}

// importGroup merges a quorum of the slot's source set. In PhaseSwitching both members have stopped
// serving the slot, so they hold every acknowledged write, and no quorum can acknowledge another.
func (s *Server) importGroup(current *view, replica *group) error {
	slotIndex := replica.id.GetSlot()
	slot := &current.Slots[slotIndex]
	isOutdated := func() bool { return s.view.Load().Slots[slotIndex].PhaseVersion != slot.PhaseVersion }
	if isOutdated() {
		return errMergeOutdated
	}
	sourceSet, _ := slot.GetMove()
	request := &backendrpc.ProbeRequest{Set: sourceSet, Group: uint16(replica.id), PhaseVersion: slot.PhaseVersion}
	quorum, err := s.directory.ProbeQuorum(request, s.options.PeerTimeout, func(*backendrpc.ProbeReply) bool { return true })
	if err != nil {
		return err
	}
	for _, member := range quorum {
		source := &mergeSource{
			server: s, peer: member.Peer, route: backendrpc.PeerRoute{Set: sourceSet, BootID: member.BootID},
			isUrgent: slot.Phase == backendrpc.PhaseSwitching, isOutdated: isOutdated,
		}
		if err := source.mergeGroups([]*group{replica}, func(*group) {}); err != nil {
			return err
		}
	}
	replica.copiedPhaseVersion.Store(slot.PhaseVersion)
	return nil
}
