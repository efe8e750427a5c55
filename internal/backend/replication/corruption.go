package replication

import (
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// resolveCorruptKeys handles each corrupt key directly, since a merge repairs only what differs from an intact peer.
// A key that stayed corrupt would keep every peer that lacks it from catching up.
func (s *Server) resolveCorruptKeys() {
	for _, replica := range s.groups {
		for start, hasMore := "", replica.getCounts().corruptValues > 0; hasMore; hasMore = start != "" {
			var corrupt []backendrpc.Entry
			start = replica.scanPage(start, func(key string, state keyState) bool {
				if state.isCorrupt {
					corrupt = append(corrupt, backendrpc.Entry{Key: key, Stamp: state.stamp})
				}
				return true
			})
			for _, entry := range corrupt {
				s.resolveCorruptKey(replica, entry)
			}
		}
	}
}

// resolveCorruptKey copies the value from a peer, or else clears the mark if it can be read again, or else removes a key that both
// peers lack, and one cannot have lost. No quorum has acknowledged such a key, unless it was deleted since, or a recovery has given it up.
// The next round repeats a write that fails.
func (s *Server) resolveCorruptKey(replica *group, entry backendrpc.Entry) {
	current, slot := s.view.Load(), replica.id.GetSlot()
	set := current.servingSets[slot]
	if set == nil || s.ctx.Err() != nil || !replica.getState(entry.Key).isCorrupt {
		return
	}
	// The put of a key that this process has stored may still be on its way to a peer, and so may an import.
	membership, isRemovable := set.membership.Load(), replica.getState(entry.Key).isLoaded && current.Slots[slot].Phase != backendrpc.PhaseSwitching
	isRemovable = isRemovable && (set.isRecoverySource ||
		slices.ContainsFunc(set.peers[:], func(remote *peer) bool { return remote.canProveAbsence(membership, replica.id.GetClass()) }))
	for _, remote := range set.peers {
		value, isFound, isAbsent := remote.fetchCopy(membership, entry)
		if isFound {
			_ = s.applyWrite(write{group: replica, records: []backendrpc.Record{{Entry: entry, Value: value}}})
			s.countFetchedValues(replica, 1, int64(len(value)), false)
			return
		}
		isRemovable = isRemovable && isAbsent
	}
	if s.isReadable(replica, entry) {
		replica.markCorrupt(entry.Key, entry.Stamp, false)
	} else if isRemovable {
		s.logger.Warn("removing a corrupt backend value that neither peer has", "key", entry.Key)
		_ = s.applyWrite(write{group: replica, records: []backendrpc.Record{{Entry: entry}}, isPurge: true})
	}
}

func (s *Server) isReadable(replica *group, entry backendrpc.Entry) bool {
	for _, read := range []readFunction{s.store.Read, s.store.ReadUncached} {
		value, err := readValue(replica, entry, read)
		if err != nil {
			return false
		}
		value.Release()
	}
	return true
}

// fetchCopy returns the peer's value of entry. It reports an absence only for a peer that is excluded, or has recorded this boot.
func (p *peer) fetchCopy(membership *backendrpc.Membership, entry backendrpc.Entry) (value []byte, isFound, isAbsent bool) {
	r, boot := p.set, membership.Boots[p.position]
	if boot.IsExcluded() {
		return nil, false, true
	}
	if !p.isAnswering(membership) {
		return nil, false, false
	}
	request := &backendrpc.FetchRequest{Route: backendrpc.PeerRoute{Set: r.members, BootID: boot.ID}, Keys: []string{entry.Key}}
	reply, err := backendrpc.Fetch.Call(r.server.relaying, rpc.Peer{Name: p.name, Address: boot.Address}, r.server.options.PeerTimeout, request)
	switch {
	case err != nil:
		return nil, false, false
	case len(reply.Records) > 0:
		value = reply.Records[0].Value
		return value, backendrpc.ComputeChecksum(value) == entry.Stamp.Checksum, false
	}
	return nil, false, true
}

func (p *peer) isAnswering(membership *backendrpc.Membership) bool {
	return p.getConfirmation(membership) != nil && p.set.isCurrent(membership) && !p.getState().isFailing
}

// canProveAbsence reports whether the peer's disk has held every acknowledged value of class that this disk had at its start.
// An empty disk or a snapshot may lack one, and a removal leaves this disk's lineage unchanged, so no client would notice that loss (R2).
func (p *peer) canProveAbsence(membership *backendrpc.Membership, class backend.Class) bool {
	r, boot := p.set, membership.Boots[p.position]
	if !p.isAnswering(membership) {
		return false
	}
	request := &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: r.members, BootID: boot.ID}, IsForMerge: true}
	reply, err := backendrpc.GetLineage.Call(r.server.relaying, rpc.Peer{Name: p.name, Address: boot.Address}, r.server.options.PeerTimeout, request)
	// A cover stands for one boot only, since an operator may have excluded an earlier one.
	return err == nil && !slices.ContainsFunc(r.loadedBoots, func(loaded backendrpc.BootProgress) bool {
		required := backendrpc.BootProgress{BootID: loaded.BootID}
		required.CommitCounts[class] = loaded.CommitCounts[class]
		return !reply.Lineage.IncludesBoot(r.position, required) && reply.Lineage.CoveredBootIDs[r.position] != loaded.BootID
	})
}
