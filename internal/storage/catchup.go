package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// peerErrors holds, by server name, the errors of the peers that a merge or a repair could not read completely.
type peerErrors map[string]error

// hasAnswered reports whether every record that the named peer can read was fetched.
func (p peerErrors) hasAnswered(name string) bool {
	return p[name] == nil || errors.Is(p[name], errUnreadable)
}

func (p peerErrors) getError() error {
	return fmt.Errorf("%w: %v", storagerpc.ErrNoSource, map[string]error(p))
}

// handleSeal waits for the appends in progress, so that its reply includes
// every record that this replica has acknowledged or ever will.
func (s *Server) handleSeal(request *storagerpc.SealRequest) (*storagerpc.SealReply, error) {
	if err := s.waitForMap(request.MapVersion); err != nil {
		return nil, err
	}
	var reply *storagerpc.SealReply
	err := fmt.Errorf("%w: volume=%d", storagerpc.ErrNotReady, request.Volume)
	s.volumeChanged.WaitUntil(s.runtime, s.options.PeerTimeout/2, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v, isFormer := s.findVolume(request.Volume), s.isFormerServer(s.clusterMap.FindVolume(request.Volume))
		if v == nil && isFormer { // The disk was replaced.
			reply, err = &storagerpc.SealReply{}, nil
			return true
		}
		if v == nil || !v.listed && !isFormer {
			err = fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, request.Volume)
			return true
		}
		v.sealed = true
		if v.loadState != loaded || v.pendingAppendCount > 0 {
			return false
		}
		reply, err = &storagerpc.SealReply{Assigned: s.isAssigned(v), CaughtUp: v.caughtUp, Ranges: slices.Clone(v.stored)}, nil
		return true
	})
	return reply, err
}

// mergeReplicas seals peers in order, and copies the records that v lacks (R18). It returns no
// errors if v then has every acknowledged record that still exists. That holds after a complete copy of one
// caught-up peer, or after all peers were read: each acknowledged record is on at least one of them, or on v,
// provided that one of these replicas is on a disk that was assigned the volume (R23).
func (s *Server) mergeReplicas(v *volume, peers []rpc.Peer) peerErrors {
	s.mutex.Lock()
	request := &storagerpc.SealRequest{Volume: v.id, MapVersion: s.getMapVersion()}
	hasAssignedDisk := s.isAssigned(v)
	s.mutex.Unlock()
	if len(peers) == 0 {
		return peerErrors{"": fmt.Errorf("the map lists no other server for volume %d", v.id)}
	}
	failures := peerErrors{}
	var listed record.Set
	for _, peer := range peers {
		reply, err := storagerpc.Seal.Call(s.dependencies.Endpoint, peer, s.options.PeerTimeout, request)
		var ranges, unfetched record.Set
		if err == nil {
			ranges, err = record.NewSet(reply.Ranges)
		}
		if err == nil {
			listed.AddAll(ranges)
			hasAssignedDisk = hasAssignedDisk || reply.Assigned || reply.CaughtUp
			unfetched, err = s.fetchRecords(v, peer, s.findLackingRecords(v, ranges))
		}
		if err != nil {
			failures[peer.Name] = err
		} else if reply.CaughtUp && len(unfetched) == 0 {
			return nil
		}
	}
	if len(failures) == 0 && !hasAssignedDisk {
		failures[peers[0].Name] = fmt.Errorf("every disk that held volume %d was replaced", v.id)
	} else if len(failures) == 0 {
		s.reportLostRecords(v, s.findLackingRecords(v, listed))
	}
	return failures
}

// catchUpVolume gives a listed replica the records that only its partner or the volume's former server has.
func (s *Server) catchUpVolume(v *volume) error {
	peers := s.listSources(v, "")
	if failures := s.mergeReplicas(v, peers); len(failures) > 0 {
		return s.recordPeerErrors(v, peers, failures)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.caughtUp = true
	return nil
}

// repairVolume replaces the damaged records with those of the other replicas.
func (s *Server) repairVolume(v *volume) error {
	s.mutex.Lock()
	damaged := slices.Clone(v.damaged)
	s.mutex.Unlock()
	peers, failures, unfetched := s.listSources(v, ""), peerErrors{}, damaged
	for _, peer := range peers {
		var err error
		if unfetched, err = s.fetchRecords(v, peer, unfetched); err != nil {
			failures[peer.Name] = err
		}
	}
	// A read error may have been transient, and a rewritten record may still be unreadable.
	var invalid record.Set
	var readErr error
	for _, chunk := range damaged.Split(chunkRecordCount) {
		records, chunkInvalid, err := s.salvageRecords(v, chunk)
		records.Release()
		invalid.AddAll(chunkInvalid)
		readErr = cmp.Or(readErr, err)
	}
	s.mutex.Lock()
	s.statistics.RepairedRecordCount += uint64(damaged.Subtract(unfetched).Subtract(invalid).GetCount())
	v.damaged = v.damaged.Subtract(damaged)
	isSettled := len(invalid) == 0 || readErr == nil && len(failures) == 0
	if !isSettled {
		v.damaged.AddAll(invalid)
	}
	s.mutex.Unlock()
	switch {
	case isSettled:
		s.reportLostRecords(v, invalid)
		return nil
	case len(failures) > 0:
		return s.recordPeerErrors(v, peers, failures)
	}
	return readErr
}

// listSources returns the other servers that may hold records of v, with the one named first at index 0.
func (s *Server) listSources(v *volume, first string) []rpc.Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peers := s.listPeers(v)
	if index := slices.IndexFunc(peers, func(peer rpc.Peer) bool { return peer.Name == first }); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	return peers
}

// recordPeerErrors notes whether v lacks only what the volume's former server may have, and returns the errors.
func (s *Server) recordPeerErrors(v *volume, peers []rpc.Peer, failures peerErrors) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.listed && v.entry.FormerServer != "" && len(peers) > 0 && peers[0].Name == v.entry.GetPartner(s.dependencies.Name) && failures.hasAnswered(peers[0].Name) {
		v.matchesPartner = true
	}
	return failures.getError()
}

// reportLostRecords counts the records that are invalid on every replica. A lost record may belong to no object.
func (s *Server) reportLostRecords(v *volume, lost record.Set) {
	if len(lost) == 0 {
		return
	}
	s.mutex.Lock()
	s.statistics.LostRecordCount += uint64(lost.GetCount())
	s.mutex.Unlock()
	s.dependencies.Logger.Error("records are invalid on both replicas", "volume", v.id, "record_count", lost.GetCount(), "first", lost[0].GetAddress(v.id))
}
