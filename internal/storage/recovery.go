package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// chunkRecordCount is the size of one read by a scan, scrub or transfer.
const chunkRecordCount = 256

// loadManifest marks the replica caught up if it has a valid manifest, and schedules a scan otherwise.
func (s *Server) loadManifest(v *volume) error {
	contents, err := s.readManifest(v)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.dependencies.Logger.Warn("manifest is unusable; the replica will be scanned", "volume", v.id, "error", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.loadState = scanRequired
		return nil
	}
	present, err := s.listFileRanges(v)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.setStored(contents.Ranges)
	v.loadState, v.caughtUp, v.manifestSaved, v.assignedAt = loaded, true, true, max(v.assignedAt, contents.AssignedAt)
	s.markDamaged(v, v.stored.Subtract(present))
	return nil
}

func (s *Server) readManifest(v *volume) (*manifest, error) {
	encoded, err := s.dependencies.Disk.ReadManifest(v.id)
	if err != nil {
		return nil, err
	}
	contents, err := decodeManifest(encoded)
	if err == nil && contents.Volume != v.id {
		return nil, fmt.Errorf("manifest names volume %d, expected %d", contents.Volume, v.id)
	}
	return contents, err
}

func (s *Server) saveManifest(v *volume) error {
	s.mutex.Lock()
	encoded, err := encodeManifest(&manifest{Volume: v.id, AssignedAt: v.assignedAt, Ranges: v.stored})
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := s.dependencies.Disk.WriteManifest(v.id, encoded); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.manifestSaved, v.tails = true, nil
	return nil
}

// listFileRanges returns the records that the sizes of the replica's files permit.
func (s *Server) listFileRanges(v *volume) (record.Set, error) {
	extents, err := s.dependencies.Disk.ListExtents(v.id)
	var present record.Set
	for _, extent := range extents {
		if count := min(extent.SizeBytes/record.Size, record.MaxIndex); count > 0 {
			present.Add(record.Range{Extent: extent.ID, End: count})
		}
	}
	return present, err
}

// scanVolume finds the valid records of a replica that has no manifest.
func (s *Server) scanVolume(v *volume) error {
	present, err := s.listFileRanges(v)
	if err != nil {
		return err
	}
	for _, extent := range present {
		// The previous process may have written records that it never synced.
		if err := s.files.useFile(fileKey{v.id, extent.Extent}, false, File.Sync); err != nil {
			return err
		}
	}
	var absent, unreadable record.Set
	for _, chunk := range present.Split(chunkRecordCount) {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		records, invalid, err := s.readRecords(v, chunk)
		records.Release()
		if err != nil {
			unreadable.Add(chunk)
		} else {
			absent.AddAll(invalid)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.setStored(present.Subtract(absent))
	v.loadState = loaded
	s.markDamaged(v, unreadable)
	return nil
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
		v := s.findVolume(request.Volume)
		if v == nil || !v.listed {
			err = fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, request.Volume)
			return true
		}
		v.sealed = true
		if v.loadState != loaded || v.pendingAppendCount > 0 {
			return false
		}
		reply, err = &storagerpc.SealReply{CaughtUp: v.caughtUp, Ranges: slices.Clone(v.stored)}, nil
		return true
	})
	return reply, err
}

// catchUpVolume seals the partner, and copies the records that only the partner
// has (R18). The partner need not be caught up: after a restart of both, each
// acknowledged record is on at least one of them.
func (s *Server) catchUpVolume(v *volume) error {
	partner, err := s.getPartner(v)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	request := &storagerpc.SealRequest{Volume: v.id, MapVersion: s.getMapVersion()}
	s.mutex.Unlock()
	reply, err := storagerpc.Seal.Call(s.dependencies.Endpoint, partner, s.options.PeerTimeout, request)
	if err != nil {
		return err
	}
	lacking, err := s.findLackingRecords(v, reply)
	if err != nil {
		return err
	}
	lost, err := s.fetchRecords(v, partner, lacking)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportLostRecords(v, lost)
	v.caughtUp = true
	return nil
}

// repairVolume replaces the damaged records with the partner's.
func (s *Server) repairVolume(v *volume) error {
	partner, err := s.getPartner(v)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	damaged := slices.Clone(v.damaged)
	s.mutex.Unlock()
	unrepaired, err := s.fetchRecords(v, partner, damaged)
	if err != nil {
		return err
	}
	var lost record.Set
	for _, chunk := range unrepaired.Split(chunkRecordCount) { // The first read error may have been transient.
		records, invalid, err := s.readRecords(v, chunk)
		if err != nil {
			return err
		}
		records.Release()
		lost.AddAll(invalid)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportLostRecords(v, lost)
	s.statistics.RepairedRecordCount += uint64(damaged.GetCount() - unrepaired.GetCount())
	v.damaged = v.damaged.Subtract(damaged)
	return nil
}

func (s *Server) getPartner(v *volume) (rpc.Peer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peers := s.listPeers(v)
	if len(peers) == 0 {
		return rpc.Peer{}, fmt.Errorf("%w: the map lists no other server for volume %d", storagerpc.ErrNoSource, v.id)
	}
	return peers[v.failureCount%len(peers)], nil // An unlisted copy has two.
}

// reportLostRecords requires s.mutex. A lost record may belong to no object.
func (s *Server) reportLostRecords(v *volume, lost record.Set) {
	if len(lost) > 0 {
		s.statistics.LostRecordCount += uint64(lost.GetCount())
		s.dependencies.Logger.Error("records are invalid on both replicas", "volume", v.id, "record_count", lost.GetCount(), "first", lost[0].GetAddress(v.id))
	}
}
