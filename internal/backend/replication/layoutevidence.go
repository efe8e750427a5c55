package replication

import (
	"cmp"
	"errors"
	"slices"

	"tenure/internal/backend/backendrpc"
)

// The layout of an abandoned history usually extends the restored one, so its content proves nothing. Only the disks that
// had the slots before can show that a move belongs to their history. Servers that joined later never vouch for it (R32).

// findOldestSet returns a replica set with the server that joined first, among those that serve a slot of layout.
func findOldestSet(layout *backendrpc.Layout) backendrpc.ReplicaSet {
	return slices.MinFunc(layout.Slots[:], func(left, right backendrpc.Slot) int { return cmp.Compare(left.Replicas[0], right.Replicas[0]) }).Replicas
}

// recordAcceptedDisk runs when the set begins to catch up. Any other set than that of the oldest
// server may consist of servers that joined after a restored backup, and so confirms no layout alone.
func (r *replicaSet) recordAcceptedDisk(current *view) {
	if r.members[0] <= findOldestSet(current.Layout)[0] {
		r.server.directory.ConfirmLayout()
	} else {
		r.server.directory.RecordAcceptedDisk()
		r.server.layoutWake.Notify()
	}
}

// canAdoptLayout requires a peer's evidence if next has completed the move of a slot that this disk still serves.
// Such a move needs two of the slot's servers to stop (R26), so in this disk's history a peer has stored it.
func (s *Server) canAdoptLayout(current, next *backendrpc.Layout) bool {
	installed, needsEvidence := s.view.Load(), false
	for index, slot := range &current.Slots {
		set, moved := installed.sets[slot.Replicas], &next.Slots[index]
		if set == nil || !set.membership.Load().HasCaughtUp || slices.Contains(moved.ListSets(), slot.Replicas) {
			continue
		}
		if installed.hasPeerWithLayout(moved.Epoch, next) {
			return true
		}
		needsEvidence = true
	}
	if needsEvidence {
		s.refusedLayoutVersion.Store(next.Version)
	}
	return !needsEvidence
}

// hasPeerWithLayout reports whether a disk that has shared keys with this one, and is of its history, has at least layout version.
// While this disk awaits its other peer, only the drain of that one in next ends the wait, since the two may be a restore that has missed the third.
func (v *view) hasPeerWithLayout(version uint64, next *backendrpc.Layout) bool {
	isEvidence := func(heartbeat *backendrpc.Heartbeat) bool {
		return heartbeat != nil && heartbeat.Membership.HasCaughtUp && heartbeat.LayoutVersion >= version
	}
	return slices.ContainsFunc(v.activeSets, func(set *replicaSet) bool {
		return slices.ContainsFunc(set.peers[:], func(remote *peer) bool {
			state, other := remote.getState(), set.getOtherPeer(remote)
			isAwaiting := other.getState().lineage == nil && !next.Servers[set.members[other.position]].IsDrained
			return (isEvidence(state.heartbeat) || isEvidence(state.compared) && !isAwaiting) && !set.isSoleNewerDisk(remote)
		})
	})
}

// chooseUnconfirmedLayout returns the layout that the empty disk of selfName takes, or nil. offered and errs hold the replies of configured.Servers.
// It is the oldest that gives the disk a slot, since its peers can then lead it to a newer one. In each of its sets one
// peer must have it, or be empty too, since a catch-up would otherwise confirm a layout that neither peer vouches for.
func chooseUnconfirmedLayout(selfName string, configured *backendrpc.Layout, offered []*backendrpc.Layout, errs []error) (oldest *backendrpc.Layout) {
	for _, layout := range offered {
		if layout != nil && layout.CountSlots(layout.FindServer(selfName)) > 0 && (oldest == nil || layout.Version < oldest.Version) {
			oldest = layout
		}
	}
	if oldest == nil {
		return nil
	}
	isAgreeingPeer := func(serverIndex int) bool {
		index := configured.FindServer(oldest.Servers[serverIndex].Name)
		if index < 0 || configured.Servers[index].Name == selfName {
			return false
		}
		return offersLayout(index, offered, oldest.Version) || errors.Is(errs[index], backendrpc.ErrNoLayout) || errors.Is(errs[index], backendrpc.ErrNotFounder)
	}
	for _, set := range listSets(oldest, oldest.FindServer(selfName)) {
		if !slices.ContainsFunc(set[:], isAgreeingPeer) {
			return nil
		}
	}
	return oldest
}

// offersLayout reports whether the configured server at index, which may be -1, has at least layout version.
func offersLayout(index int, offered []*backendrpc.Layout, version uint64) bool {
	return index >= 0 && offered[index] != nil && offered[index].Version >= version
}

// hasCaughtUp reports whether the disk has ever caught up in one of its replica sets.
func (v *view) hasCaughtUp() bool {
	return slices.ContainsFunc(v.activeSets, func(set *replicaSet) bool { return set.membership.Load().HasCaughtUp })
}

func (v *view) hasFailingPeer() bool {
	return slices.ContainsFunc(v.activeSets, func(set *replicaSet) bool {
		return set.peers[0].getState().isFailing || set.peers[1].getState().isFailing
	})
}

// buildFormerHeartbeat answers a member of a replica set that this disk left before the process started, so that the
// sender can compare their histories and follow to the newer layout. It stores nothing, and returns nil for any other request.
func (s *Server) buildFormerHeartbeat(current *view, request *backendrpc.Heartbeat) *backendrpc.Heartbeat {
	position := request.Set.FindPosition(current.selfIndex)
	if position < 0 || request.Fingerprint != current.Fingerprint || request.LayoutVersion >= current.Version || request.JoinIDs != current.ListJoinIDs(request.Set) {
		return nil
	}
	reply := &backendrpc.Heartbeat{Fingerprint: current.Fingerprint, Set: request.Set, Position: position, LayoutVersion: current.Version}
	if s.loadRecord(getMembershipKey(request.Set), &reply.Membership) != nil || !reply.Membership.HasCaughtUp {
		return nil
	}
	lineage := inferLineage(&reply.Membership, position)
	if s.loadRecord(getLineageKey(request.Set), lineage) != nil {
		return nil
	}
	lineage.AddBoot(position, backendrpc.BootProgress{BootID: reply.Membership.OwnBootID})
	reply.Lineage, reply.WrittenBootIDs = lineage, lineage.WrittenBootIDs
	return reply
}
