package replication

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

func (r *replicaSet) excludeBoot(position int, boot backendrpc.Boot) error {
	boot.ID |= 1
	return r.updateMembership(func(next *backendrpc.Membership) { raiseBoot(next, position, boot) })
}

// excludeSilentPeers excludes a peer that both other members fail to hear, if those two can go on alone.
// A wrong exclusion costs the peer one catch-up and no wrong answer (R25).
func (r *replicaSet) excludeSilentPeers() {
	membership := r.membership.Load()
	for _, remote := range r.peers {
		other, boot := r.getOtherPeer(remote), membership.Boots[remote.position]
		// other is read before remote, because discardSharedSilence updates remote before other.isAbsent is cleared.
		if boot.IsExcluded() || !r.isCaughtUp(membership) || other.getState().isAbsent || !remote.isSilent(membership) {
			continue
		}
		if confirmation := other.getConfirmation(membership); confirmation != nil && confirmation.IsCaughtUp && confirmation.IsSilent[remote.position] {
			if last := remote.getState().heartbeat; last != nil && last.BootID == boot.ID {
				remote.silentBootID.Store(boot.ID)
			}
			if r.excludeBoot(remote.position, boot) == nil {
				r.server.logger.Info("excluded a silent backend peer from quorums", "peer", remote.name)
			}
		}
	}
}

// discardSharedSilence restarts the other peer's ExclusionDelay if sender is heard after an absence of at least PeerTimeout.
// Calls that failed while neither peer was heard are no evidence against one of them. A shorter absence changes nothing,
// so that a lossy or one-way link to sender cannot postpone an exclusion indefinitely.
func (r *replicaSet) discardSharedSilence(sender *peer) {
	now := r.server.endpoint.Runtime.Now()
	if state := sender.getState(); state.isAbsent && now-state.absentSince >= r.server.options.PeerTimeout {
		r.getOtherPeer(sender).updateState(func(other *peerState) { other.absentSince, other.refusedBootID = now, 0 })
	}
}

func (r *replicaSet) findUncoveredPeer(membership *backendrpc.Membership) *peer {
	for _, remote := range r.peers {
		if membership.Boots[remote.position].IsExcluded() && !membership.IsCovered[remote.position] {
			return remote
		}
	}
	return nil
}

// coverExclusion merges the other survivor once that has recorded the exclusion too. Every write that the
// excluded member acknowledged is on a survivor, and no more can follow, so this disk then holds them all (R25).
func (r *replicaSet) coverExclusion(membership *backendrpc.Membership) error {
	excluded := r.findUncoveredPeer(membership)
	if excluded == nil {
		return nil
	}
	survivor := r.getOtherPeer(excluded)
	if confirmation := survivor.getConfirmation(membership); confirmation == nil || !confirmation.IsCaughtUp {
		return errAwaitingPeers
	}
	lineage, err := r.fetchLineages(membership, []*peer{survivor}, nil)
	if err != nil {
		return err
	}
	if err := survivor.mergeGroups(membership, r.server.view.Load().setGroups[r.members], func(*group) {}); err != nil {
		return err
	}
	// A boot that an operator has excluded may have continued in an abandoned history, since these disks may be from a backup.
	if bootID := membership.Boots[excluded.position].GetRunID(); bootID == excluded.silentBootID.Load() {
		lineage.CoveredBootIDs[excluded.position] = bootID
	}
	if err := r.extendLineage(lineage); err != nil {
		return err
	}
	return r.updateMembership(func(next *backendrpc.Membership) {
		if next.Boots == membership.Boots {
			next.IsCovered[excluded.position] = true
		}
	})
}

// listDownPeers returns the peers that have been silent for Options.RepairDelay. Their exclusion is covered, so their sets have a quorum.
func (s *Server) listDownPeers() (names []string) {
	current, now := s.view.Load(), s.endpoint.Runtime.Now()
	for _, set := range current.activeSets {
		for _, remote := range set.peers {
			isSilent := now-time.Duration(remote.contactTime.Load()) >= s.options.RepairDelay
			if isSilent && set.isCaughtUp(set.membership.Load()) && current.isCovered(remote.name) {
				names = append(names, remote.name)
			}
		}
	}
	return names
}

// handleExclude lets each replica set that waits for the named server catch up without it.
func (s *Server) handleExclude(request *backendrpc.ExcludeRequest) (*rpc.Empty, error) {
	waived, err := s.listPeersToWaive(request.Name)
	if err != nil {
		return nil, err
	}
	for _, remote := range waived {
		if err := remote.set.waivePeer(remote); err != nil {
			return nil, fmt.Errorf("%w: %w", backendrpc.ErrRefused, err)
		}
	}
	return &rpc.Empty{}, nil
}

// handleMergeDisks lets each replica set that has not caught up do so from the disks that it has.
// Clients still compare the lineage with the observations (R32).
func (s *Server) handleMergeDisks(*rpc.Empty) (*rpc.Empty, error) {
	for _, set := range s.view.Load().activeSets {
		if !set.isCaughtUp(set.membership.Load()) && !set.isMergeApproved.Swap(true) {
			s.logger.Warn("an operator has approved a catch-up from empty or old disks", "set", set.members)
			set.notifyLoops()
		}
	}
	return &rpc.Empty{}, nil
}

var errSurvivorUnreached = errors.New("two of the three must run, and 'tenure status' says why one waits")

// handleCheckExclusion waits up to Options.PeerTimeout for a heartbeat of the other survivor, which may have started since the last call to it.
func (s *Server) handleCheckExclusion(request *backendrpc.ExcludeRequest) (*rpc.Empty, error) {
	runtime := s.endpoint.Runtime
	deadline := runtime.Now() + s.options.PeerTimeout
	for {
		_, err := s.listPeersToWaive(request.Name)
		if !errors.Is(err, errSurvivorUnreached) || runtime.Now() >= deadline {
			return &rpc.Empty{}, err
		}
		runtime.Sleep(s.options.RetryInterval)
	}
}

// listPeersToWaive returns the peer with name of each replica set that holds keys, or an error if any of those sets refuses.
func (s *Server) listPeersToWaive(name string) (waived []*peer, err error) {
	current := s.view.Load()
	if current.Version == 0 {
		return nil, fmt.Errorf("%w: %s has an empty disk and no layout", backendrpc.ErrRefused, s.self.Name)
	}
	for _, set := range current.activeSets {
		for _, remote := range set.peers {
			if remote.name != name || len(current.setGroups[set.members]) == 0 {
				continue
			}
			if _, err := set.checkForcedExclusion(set.membership.Load(), remote); err != nil {
				return nil, fmt.Errorf("%w: %w", backendrpc.ErrRefused, err)
			}
			waived = append(waived, remote)
		}
	}
	return waived, nil
}

// checkForcedExclusion fails if the operator's statement that neither survivor's disk is old is known to be false.
func (r *replicaSet) checkForcedExclusion(membership *backendrpc.Membership, remote *peer) (isNeeded bool, err error) {
	survivor, selfName := r.getOtherPeer(remote), r.server.self.Name
	remoteState, survivorState := remote.getState(), survivor.getState()
	const lostDiskFormat = "%s has not caught up since its disk was emptied, so writes that only it and %s held would be lost; bring %[2]s back with its disk"
	isUnrecorded := survivorState.heartbeat == nil // With a lineage, this disk is empty or old: see awaitsOtherPeer.
	switch {
	case !survivorState.isFailing && r.canSkipPeer(membership, remote):
		return false, nil
	case (remoteState.heartbeat != nil || remoteState.lineage != nil) && !remoteState.isFailing:
		return false, fmt.Errorf("%s answers %s, so it needs no exclusion", remote.name, selfName)
	case survivorState.isFailing || isUnrecorded && (survivorState.lineage == nil || !remoteState.isFailing):
		return false, fmt.Errorf("%s does not reach %s either; %w", selfName, survivor.name, errSurvivorUnreached)
	case r.isCoveredBySurvivor(membership, remote):
	case membership.RecoverySources[remote.position]:
		return false, fmt.Errorf("%s has yet to merge %s, whose disk the recovery has named; start it, or run 'tenure recover' again with --absent %[2]s",
			selfName, remote.name)
	case !membership.HasCaughtUp:
		return false, fmt.Errorf(lostDiskFormat, selfName, remote.name)
	case !isUnrecorded && !survivorState.heartbeat.Membership.HasCaughtUp:
		return false, fmt.Errorf(lostDiskFormat, survivor.name, remote.name)
	case isUnrecorded || r.isSoleNewerDisk(remote) || (isOldDisk(membership, membership, r.position) || r.isBehindOwnBoot()) && !r.isMergeApproved.Load():
		return false, fmt.Errorf("the disk of %s is older than its last start, so writes that only it and %s held would be lost; "+
			"mount its current disk, or bring %[2]s back. If neither is possible, run 'tenure merge-disks', and repeat the exclusion", selfName, remote.name)
	}
	return true, nil
}

// waivePeer lets the set catch up without remote, unless checkForcedExclusion fails.
func (r *replicaSet) waivePeer(remote *peer) error {
	membership := r.membership.Load()
	if isNeeded, err := r.checkForcedExclusion(membership, remote); !isNeeded {
		return err
	}
	boot := membership.Boots[remote.position]
	remote.waivedBootID.Store(boot.ID | 1)
	r.server.logger.Warn("an operator has excluded a backend peer", "peer", remote.name)
	defer r.wake.Notify()
	return r.excludeBoot(remote.position, boot)
}
