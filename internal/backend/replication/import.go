package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

const (
	// copyConcurrency limits the groups that a server copies at a time. The imports after a switch all run at once.
	copyConcurrency = 4
	// shortCopyDuration is the duration of a pass after which little is left for the import.
	shortCopyDuration = 500 * time.Millisecond
)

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
	if bootID == 0 || set.lacksCompletedImport(current, replica) {
		return nil, backendrpc.ErrCatchingUp
	}
	if set.needsWitnessCheck(slot) {
		if err := s.checkWitnessed(set, current); err != nil {
			return nil, err
		}
	}
	if slot.Phase == backendrpc.PhaseCopying {
		isCopied = isCopied && set.isCaughtUp(set.membership.Load()) && !current.isRefilling()
	} else {
		isCopied = isCopied && set.membership.Load().ImportedEpoch >= slot.Epoch
	}
	return &backendrpc.ProbeReply{BootIDs: set.getBootIDs(bootID), IsCopied: isCopied, SpaceLevel: uint8(s.store.GetUsage().Level), Losses: set.listLosses()}, nil
}

// listIncomingGroups returns the groups that are moving to this server, and whose slots are in phase.
func (s *Server) listIncomingGroups(current *view, phase backendrpc.Phase) (incoming []*group) {
	for _, replica := range s.groups {
		slot := &current.Slots[replica.id.GetSlot()]
		if _, target := slot.GetMove(); slot.Phase == phase && target.FindPosition(current.selfIndex) >= 0 {
			incoming = append(incoming, replica)
		}
	}
	return incoming
}

// runCopies repeats the copy until the switch. A slot is unavailable while its import fetches what the last pass
// missed, so the copy is reported as complete only once a pass is short, or no shorter than the one before.
func (s *Server) runCopies() {
	runtime, previousDuration := s.endpoint.Runtime, sched.Forever
	for s.ctx.Err() == nil {
		current, startTime := s.view.Load(), runtime.Now()
		groups := s.listIncomingGroups(current, backendrpc.PhaseCopying)
		err := sched.RunParallel(runtime, len(groups), copyConcurrency, func(index int) error { return s.importGroup(current, groups[index]) })
		switch duration := runtime.Now() - startTime; {
		case len(groups) == 0:
			previousDuration = sched.Forever
			s.copyWake.Wait(shutdownPollInterval)
		case err != nil:
			s.logger.Debug("copy failed; retrying", "layout", current.Version, "error", err)
			previousDuration = sched.Forever
			s.copyWake.Wait(s.options.RetryInterval / 5)
		case duration > shortCopyDuration && duration < previousDuration:
			previousDuration = duration
		default:
			for _, replica := range groups {
				replica.markCopied(current)
			}
			previousDuration = sched.Forever
			s.copyWake.Wait(heartbeatInterval)
		}
	}
}

// runImports completes the groups whose slots have switched to this server (R26). It never waits behind a copy.
func (s *Server) runImports() {
	for s.ctx.Err() == nil {
		current := s.view.Load()
		groups := slices.DeleteFunc(s.listIncomingGroups(current, backendrpc.PhaseSwitching), func(replica *group) bool {
			return replica.copiedPhaseVersion.Load() == current.Slots[replica.id.GetSlot()].PhaseVersion
		})
		err := sched.RunParallel(s.endpoint.Runtime, len(groups), placement.GroupCount, func(index int) error {
			err := s.importGroup(current, groups[index])
			if err == nil {
				groups[index].markCopied(current)
			}
			return err
		})
		for _, set := range current.activeSets {
			err = errors.Join(err, set.storeImportedEpoch())
		}
		if err != nil {
			s.logger.Debug("import failed; retrying", "layout", current.Version, "error", err)
			s.importWake.Wait(s.options.RetryInterval / 5)
		} else {
			s.importWake.Wait(shutdownPollInterval)
		}
	}
}

// markCopied records the phase that current has for the group's slot, unless a later one is complete.
func (g *group) markCopied(current *view) {
	g.raiseVersion(&g.copiedPhaseVersion, current.Slots[g.id.GetSlot()].PhaseVersion)
}

// raiseVersion stores version in field, which belongs to g, unless that has a higher one.
func (g *group) raiseVersion(field *atomic.Uint64, version uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	field.Store(max(field.Load(), version))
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
	sourceSet, targetSet := slot.GetMove()
	request := &backendrpc.ProbeRequest{Set: sourceSet, Group: uint16(replica.id), PhaseVersion: slot.PhaseVersion}
	quorum, err := s.directory.ProbeQuorum(request, s.options.PeerTimeout, func(*backendrpc.ProbeReply) bool { return true })
	if err != nil {
		return err
	}
	for _, member := range quorum {
		if err := current.sets[targetSet].inheritLosses(member.Losses); err != nil {
			return err
		}
		source := &mergeSource{
			server: s, peer: member.Peer, route: backendrpc.PeerRoute{Set: sourceSet, BootID: member.BootID},
			isUrgent: slot.Phase == backendrpc.PhaseSwitching, isOutdated: isOutdated,
		}
		if err := source.mergeGroups([]*group{replica}, func(*group) {}); err != nil {
			return err
		}
	}
	return nil
}
