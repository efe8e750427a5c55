package replication

import (
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
)

// If a whole replica set starts on disks from before a move, no peer has the newer layout, so canAdoptLayout refuses it.
// The set then keeps the moved slots, but does not serve them, which makes clients request the newer layout (R32).

// layoutReport is a confirmed layout, and the server that has replied with it.
type layoutReport struct {
	serverName string
	layout     *backendrpc.Layout
}

// recordLayoutReply disregards peers, whose disks checkHistory compares, and servers that the layout lacks, which may have joined in an abandoned history.
// A report outlasts the silence of its server, and ends when that replies without a newer layout.
func (s *Server) recordLayoutReply(serverName string, reply *backendrpc.LayoutReply) {
	current := s.view.Load()
	serverIndex := current.FindServer(serverName)
	if serverIndex < 0 || slices.ContainsFunc(current.activeSets, func(set *replicaSet) bool { return set.members.FindPosition(serverIndex) >= 0 }) {
		return
	}
	if reply.Layout == nil || !reply.Layout.IsNewerThan(current.Layout) {
		if report := s.newerLayout.Load(); report != nil && report.serverName == serverName {
			s.newerLayout.CompareAndSwap(report, nil)
		}
	} else if reply.IsConfirmed {
		s.newerLayout.Store(&layoutReport{serverName: serverName, layout: reply.Layout})
	}
}

// getRefusedLayout returns the reported layout if it is newer than current and canAdoptLayout refuses it, and otherwise nil.
func (s *Server) getRefusedLayout(current *view) *backendrpc.Layout {
	if report := s.newerLayout.Load(); report != nil && min(report.layout.Version, s.refusedLayoutVersion.Load()) > current.Version {
		return report.layout
	}
	return nil
}

// checkSlotNotMoved fails if a refused layout has a later epoch for the slot at slotIndex.
func (s *Server) checkSlotNotMoved(current *view, slotIndex int) error {
	if refused := s.getRefusedLayout(current); refused != nil && refused.Slots[slotIndex].Epoch > current.Slots[slotIndex].Epoch {
		return fmt.Errorf("%w: %s has layout %d, and slot %d has moved in layout %d", backendrpc.ErrTopologyMismatch, s.self.Name, current.Version, slotIndex, refused.Version)
	}
	return nil
}

// addRefusedLayout must follow the other fields of status. A server that has caught up omits a refusal without a report, since that layout is abandoned.
func (s *Server) addRefusedLayout(status *backendrpc.Status, current *view) {
	if refused := s.getRefusedLayout(current); refused != nil {
		status.RefusedLayoutVersion, status.HasSlotsInRefusedLayout = refused.Version, refused.CountSlots(current.selfIndex) > 0
		if report := s.newerLayout.Load(); report != nil {
			status.RefusedLayoutSource = report.serverName
		}
	} else if version := s.refusedLayoutVersion.Load(); version > current.Version && status.CaughtUpGroupCount < status.GroupCount {
		status.RefusedLayoutVersion = version
	}
}
