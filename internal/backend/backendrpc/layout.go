package backendrpc

import (
	"slices"

	"tenure/internal/platform/rpc"
)

// GetPeer returns the destination of calls to the server.
func (s LayoutServer) GetPeer() rpc.Peer { return rpc.Peer{Name: s.Name, Address: s.Address} }

// FindPosition returns the position of serverIndex in the set, or -1.
func (r ReplicaSet) FindPosition(serverIndex int) int { return slices.Index(r[:], serverIndex) }

// IsExcluded reports whether the run that b names may no longer count toward a quorum.
func (b Boot) IsExcluded() bool { return b.ID&1 == 1 }

// GetRunID returns the ID of the run that b names or excludes.
func (b Boot) GetRunID() uint64 { return b.ID &^ 1 }

// MarkCaughtUp records the end of a catch-up.
func (m *Membership) MarkCaughtUp() {
	m.HasCaughtUp, m.IsOld, m.RecoverySources = true, false, [ReplicaCount]bool{}
}

// ListSets returns the replica sets that hold the slot's keys.
func (s *Slot) ListSets() []ReplicaSet {
	if s.Phase == PhaseStable {
		return []ReplicaSet{s.Replicas}
	}
	return []ReplicaSet{s.Replicas, s.Others}
}

// GetMove returns the two sets of a slot that is not in PhaseStable.
func (s *Slot) GetMove() (source, target ReplicaSet) {
	if s.Phase == PhaseCopying {
		return s.Replicas, s.Others
	}
	return s.Others, s.Replicas
}

// GetEpoch returns the epoch at which set serves the slot, or served it until a switch that has not completed. It is otherwise 0.
func (s *Slot) GetEpoch(set ReplicaSet) uint64 {
	switch set {
	case s.Replicas:
		return s.Epoch
	case s.Others:
		return s.SourceEpoch
	default:
		return 0
	}
}

// GetFirstEpoch returns the lowest result of Slot.GetEpoch above 0, or else 0. The set needs no write of an earlier epoch (R32).
func (l *Layout) GetFirstEpoch(set ReplicaSet) (firstEpoch uint64) {
	for index := range l.Slots {
		if epoch := l.Slots[index].GetEpoch(set); epoch != 0 && (firstEpoch == 0 || epoch < firstEpoch) {
			firstEpoch = epoch
		}
	}
	return firstEpoch
}

// FindServer returns the index of the server with name, or -1.
func (l *Layout) FindServer(name string) int {
	return slices.IndexFunc(l.Servers, func(server LayoutServer) bool { return server.Name == name })
}

// ListJoinIDs returns the JoinID of each member of set, or 0 for an index that the layout lacks.
func (l *Layout) ListJoinIDs(set ReplicaSet) (joinIDs [ReplicaCount]uint64) {
	for position, serverIndex := range set {
		if serverIndex >= 0 && serverIndex < len(l.Servers) {
			joinIDs[position] = l.Servers[serverIndex].JoinID
		}
	}
	return joinIDs
}

// HasServersOf reports whether every server of earlier has the same index in l.
func (l *Layout) HasServersOf(earlier *Layout) bool {
	return len(l.Servers) >= len(earlier.Servers) && slices.EqualFunc(l.Servers[:len(earlier.Servers)], earlier.Servers, func(left, right LayoutServer) bool {
		return left.Name == right.Name && left.JoinID == right.JoinID
	})
}

// IsNewerThan reports whether l may be a later version of earlier.
func (l *Layout) IsNewerThan(earlier *Layout) bool {
	return l.Fingerprint == earlier.Fingerprint && l.Version > earlier.Version && l.HasServersOf(earlier)
}

// CountSlots returns the number of slots whose keys the server at serverIndex holds.
func (l *Layout) CountSlots(serverIndex int) (slotCount int) {
	for _, slot := range l.Slots {
		if slices.ContainsFunc(slot.ListSets(), func(set ReplicaSet) bool { return set.FindPosition(serverIndex) >= 0 }) {
			slotCount++
		}
	}
	return slotCount
}

// NewSuccessor returns a copy with the next Version, and without Targets.
func (l *Layout) NewSuccessor() *Layout {
	next := *l
	next.Version, next.Servers, next.Targets = l.Version+1, slices.Clone(l.Servers), nil
	return &next
}
