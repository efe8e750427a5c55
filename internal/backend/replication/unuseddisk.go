package replication

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// An empty disk may take the layout of an abandoned history. Until it has a boot or a key, it may exchange that for a layout which
// a new empty disk would take now. It never has no layout, since that would let other empty disks become founders (R24).

// ErrLayoutReplaced is the reason of an exit after which the server must start again: its goroutines and records are keyed by the layout's server indexes.
var ErrLayoutReplaced = errors.New("this empty data_dir had a backend layout that the other servers do not continue, and now has theirs; start the server again")

// The values of Server.diskState. Only diskUnused changes.
const (
	diskUnused uint32 = iota
	diskUsed
	diskLayoutReplaced
)

// markDiskUsed precedes each boot and each import.
func (s *Server) markDiskUsed() error {
	if s.diskState.CompareAndSwap(diskUnused, diskUsed); s.diskState.Load() != diskUsed {
		return ErrLayoutReplaced
	}
	return nil
}

// hasStoredUse reports whether the disk is a founder's, or has a key, or a boot in any replica set.
func (s *Server) hasStoredUse() bool {
	return s.isFounder.Load() || s.countKeys() != (keyCounts{}) || slices.ContainsFunc(s.listMembershipKeys(), func(key string) bool {
		var membership backendrpc.Membership
		return s.loadRecord(key, &membership) != nil || membership.OwnBootID != 0 || membership.HasCaughtUp
	})
}

// findReplacementLayout returns the layout that an unused disk should have instead of its unconfirmed one, or nil.
func (s *Server) findReplacementLayout(offers layoutOffers) *backendrpc.Layout {
	own, _ := s.directory.GetPlacement()
	if s.diskState.Load() != diskUnused || s.directory.IsLayoutConfirmed() {
		return nil
	}
	isUnreachable := func(layout *backendrpc.Layout) bool {
		if layout == nil || layout.Fingerprint != own.Fingerprint {
			return false
		}
		return layout.Version < own.Version || !layout.HasServersOf(own.Layout)
	}
	if index := slices.IndexFunc(offers.confirmedLayouts, isUnreachable); index >= 0 {
		return offers.confirmedLayouts[index]
	}
	// Restored servers confirm no layout while they wait for this one.
	if chosen := chooseUnconfirmedLayout(s.self.Name, s.locator.Layout, offers.layouts, offers.errs); isUnreachable(chosen) && s.isAwaitedByAllPeers(chosen) {
		return chosen
	}
	return nil
}

// isAwaitedByAllPeers reports whether each peer of this server in layout has that layout on a used disk, and cannot catch up without this server.
func (s *Server) isAwaitedByAllPeers(layout *backendrpc.Layout) bool {
	selfIndex := layout.FindServer(s.self.Name)
	for _, set := range listSets(layout, selfIndex) {
		for _, serverIndex := range set {
			if serverIndex == selfIndex {
				continue
			}
			index := s.locator.FindServer(layout.Servers[serverIndex].Name)
			if index < 0 {
				return false
			}
			status, err := backendrpc.GetStatus.Call(s.endpoint, s.locator.Servers[index].GetPeer(), s.options.PeerTimeout, &rpc.Empty{})
			if err != nil || status.LayoutVersion != layout.Version || status.IsRefilling || !slices.Contains(status.AwaitedPeers, s.self.Name) {
				return false
			}
		}
	}
	return true
}

// replaceLayout stores layout and stops the server, unless the disk has been used.
func (s *Server) replaceLayout(layout *backendrpc.Layout) {
	if s.hasStoredUse() {
		_ = s.markDiskUsed() // Only this goroutine replaces the layout.
	}
	if !s.diskState.CompareAndSwap(diskUnused, diskLayoutReplaced) {
		return
	}
	if err := s.records.replaceLayoutRecord(encodeRecord(layoutKey, layout)); err != nil {
		s.stop(fmt.Errorf("install backend layout %d: %w", layout.Version, err))
	}
	s.stop(ErrLayoutReplaced)
}
