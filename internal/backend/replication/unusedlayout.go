package replication

import (
	"errors"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
)

// An empty disk may take the layout of an abandoned history while the restored servers are down. A process cannot
// replace that by another history's, since its state is keyed by server indexes. So it exits, and the next start drops the layout (R32).

// ErrLayoutAbandoned is the reason of an exit after which the server joins as an empty disk.
var ErrLayoutAbandoned = errors.New("this empty disk has taken a backend layout of an abandoned history; restart the server, which then joins the present one")

// checkLayoutUnused reports whether layout gives slots to this disk, which has no key, has never had a boot, and so has counted
// toward no quorum. It then also returns the keys of all replica sets' records. After a failed read, isUnused is false.
func (s *Server) checkLayoutUnused(layout *backendrpc.Layout) (setKeys []string, isUnused bool) {
	if counts := s.countKeys(); counts.values+counts.tombstones > 0 || s.isFounder.Load() || layout.CountSlots(layout.FindServer(s.self.Name)) == 0 {
		return nil, false
	}
	err := s.store.ScanKeys(backend.ClassControl, func(stored []byte) error {
		if key := string(stored); strings.HasPrefix(key, setPrefix) {
			setKeys = append(setKeys, key)
		}
		return nil
	})
	return setKeys, err == nil && !slices.ContainsFunc(setKeys, func(key string) bool {
		var membership backendrpc.Membership
		return !strings.HasSuffix(key, lineageSuffix) && (s.loadRecord(key, &membership) != nil || membership.OwnBootID != 0 || membership.HasCaughtUp)
	})
}

// dropUnusedLayout runs at the start. It reduces an unused layout to its Fingerprint, in stored and on the disk.
func (s *Server) dropUnusedLayout(stored *backendrpc.Layout) error {
	setKeys, isUnused := s.checkLayoutUnused(stored)
	if !isUnused {
		return nil
	}
	*stored = backendrpc.Layout{Fingerprint: stored.Fingerprint}
	return s.records.storeRecord(encodeRecord(layoutKey, stored), setKeys...)
}

// stopIfLayoutAbandoned leaves a disk with keys or a boot to the operator.
func (s *Server) stopIfLayoutAbandoned() {
	if !s.directory.IsUnknownToOthers() {
		return
	}
	if _, isUnused := s.checkLayoutUnused(s.view.Load().Layout); isUnused {
		s.stop(ErrLayoutAbandoned)
	}
}
