package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"tenure/internal/storage/record"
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
	var absent, unreadable record.Set
	for _, extent := range present {
		// The previous process may have written records that it never synced.
		if err := s.files.useFile(fileKey{v.id, extent.Extent}, false, File.Sync); err != nil {
			unreadable.Add(extent)
		}
	}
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
