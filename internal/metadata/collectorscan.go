package metadata

import (
	"bytes"
	"errors"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// scanStepEntryCount is the number of entries between the pauses of a scan.
const scanStepEntryCount = 2048

// PauseFunc throttles a scan that has read entryCount more entries. Its error ends the scan.
type PauseFunc func(entryCount int) error

// VisitFunc receives an entry that a scan has selected. It may block, and may keep entry. Its error ends the scan.
type VisitFunc func(entry *metadatarpc.Entry) error

// Evacuation lists the volumes whose pointers a scan of one shard has visited.
type Evacuation struct {
	ShardStatus
	Volumes []clustermap.VolumeID // Sorted.
	// MapVersion and MapTime are those of the map which has selected Volumes.
	MapVersion clustermap.Version
	MapTime    clustermap.ClusterTime
}

// keyRange is the index keys from lower up to but excluding upper.
type keyRange struct{ lower, upper []byte }

func getObjectRange(bucket clustermap.BucketID, prefix string) keyRange {
	lower := appendObjectKey(nil, bucket, prefix)
	return keyRange{lower, index.GetPrefixEnd(lower)}
}

func getPartRange() keyRange { return keyRange{[]byte{rangePart}, []byte{rangePart + 1}} }

// scanRanges visits each entry of ranges once. Any two ranges are nested or disjoint.
func scanRanges(snapshot *index.Snapshot, ranges []keyRange, pause PauseFunc, visit func(indexKey, value []byte) error) error {
	slices.SortFunc(ranges, func(left, right keyRange) int { return bytes.Compare(left.lower, right.lower) })
	var end []byte
	entryCount := 0
	for _, scanned := range ranges {
		if bytes.Compare(scanned.lower, end) < 0 {
			continue
		}
		end = scanned.upper
		err := visitValues(snapshot, scanned.lower, scanned.upper, true, func(indexKey, value []byte) error {
			if entryCount++; entryCount%scanStepEntryCount == 0 {
				if err := pause(scanStepEntryCount); err != nil {
					return err
				}
			}
			return visit(indexKey, value)
		})
		if err != nil {
			return err
		}
	}
	return pause(entryCount % scanStepEntryCount)
}

func decodeAndVisit(indexKey, value []byte, visit VisitFunc) error {
	entry, err := decodeEntry(indexKey, value)
	if err != nil {
		return err
	}
	return visit(&entry)
}

// planScan returns a view of the shard, and passes plan a table that includes the view's pointers. It
// fails if the shard's counts are not known.
func (s *Server) planScan(id clustermap.ShardID, plan func(current *clustermap.Map, table *usage.Table)) (shardView, error) {
	target, err := s.findServingShard(id)
	if err != nil {
		return shardView{}, err
	}
	l := target.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countedVersion == 0 {
		return shardView{}, errNotServing
	}
	view, err := target.takeCountedView()
	if err == nil {
		plan(view.clusterMap, &l.total)
	}
	return view, err
}

// ScanCondemned visits, in one snapshot, every entry that is not covered and points into one of condemned, which the server's
// map has condemned. It reads only the groups that have a row of one of them, so it reads nothing for volumes that expired whole.
func (s *Server) ScanCondemned(id clustermap.ShardID, condemned []clustermap.VolumeID, pause PauseFunc, visit VisitFunc) (Evacuation, error) {
	return s.scanVolumes(id, pause, visit, func(volumes []clustermap.VolumeID, current *clustermap.Map, group *usage.Group) []clustermap.VolumeID {
		return group.AppendUncovered(volumes, current, condemned)
	})
}

// scanVolumes reads each group for which appendSelected appends a volume, and visits its entries that point into any appended volume.
func (s *Server) scanVolumes(
	id clustermap.ShardID, pause PauseFunc, visit VisitFunc, appendSelected func([]clustermap.VolumeID, *clustermap.Map, *usage.Group) []clustermap.VolumeID,
) (Evacuation, error) {
	var ranges []keyRange
	var volumes []clustermap.VolumeID
	view, err := s.planScan(id, func(current *clustermap.Map, table *usage.Table) {
		for _, group := range table.Groups {
			previousCount := len(volumes)
			if volumes = appendSelected(volumes, current, &group); len(volumes) == previousCount {
				continue
			}
			if group.Key.IsUpload {
				ranges = append(ranges, getPartRange())
			} else {
				ranges = append(ranges, getObjectRange(group.Key.Bucket, group.Key.Prefix))
			}
		}
	})
	if err != nil {
		return Evacuation{}, err
	}
	defer view.snapshot.Close()
	slices.Sort(volumes)
	result := Evacuation{view.status, slices.Compact(volumes), view.clusterMap.Version, view.clusterMap.ClusterTime}
	var footprint usage.Footprint
	return result, scanRanges(view.snapshot, ranges, pause, func(indexKey, value []byte) error {
		err := readFootprint(&footprint, indexKey, value)
		if err != nil || !slices.ContainsFunc(footprint.Pieces, result.Includes) {
			return err
		}
		return decodeAndVisit(indexKey, value, visit)
	})
}

// Includes reports whether piece is in one of the volumes.
func (e *Evacuation) Includes(piece object.Piece) bool {
	_, found := slices.BinarySearch(e.Volumes, piece.Volume)
	return found
}

// FinishEvacuation removes the shard's rows of the volumes of done. For each piece in them that
// the scan visited, Relocate has succeeded, or has returned ErrEntryChanged for an object.
func (s *Server) FinishEvacuation(done Evacuation) {
	s.finishScan(done, func(_ *clustermap.Map, tracker *usageTracker) {
		tracker.total.RemoveVolumes(func(id clustermap.VolumeID) bool { return done.Includes(object.Piece{Volume: id}) })
	})
}

// finishScan calls update with the current counts of the shard, if that has the epoch of done.
func (s *Server) finishScan(done Evacuation, update func(*clustermap.Map, *usageTracker)) {
	target, err := s.findServingShard(done.ID)
	if err != nil || target.epoch != done.Epoch || len(done.Volumes) == 0 {
		return
	}
	l := target.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if view, err := target.takeCountedView(); err == nil {
		view.snapshot.Close()
		update(view.clusterMap, l)
	}
}

// planUploadScan is planScan, and also returns the ranges of the unfinished uploads of the buckets that isSelected accepts.
func (s *Server) planUploadScan(id clustermap.ShardID, isSelected func(clustermap.BucketID) bool) (view shardView, ranges []keyRange, err error) {
	view, err = s.planScan(id, func(_ *clustermap.Map, table *usage.Table) {
		for _, group := range table.Groups {
			if entryCount, _ := group.Slots.GetTotals(); group.Key.IsUpload && entryCount != 0 && isSelected(group.Key.Bucket) {
				lower := appendUploadPrefix(nil, group.Key.Bucket, "")
				ranges = append(ranges, keyRange{lower, index.GetPrefixEnd(lower)})
			}
		}
	})
	return view, ranges, err
}

// ScanUploads visits the unfinished uploads of the buckets that isSelected accepts.
func (s *Server) ScanUploads(id clustermap.ShardID, isSelected func(clustermap.BucketID) bool, pause PauseFunc, visit VisitFunc) error {
	view, ranges, err := s.planUploadScan(id, isSelected)
	if err != nil {
		return err
	}
	defer view.snapshot.Close()
	return scanRanges(view.snapshot, ranges, pause, func(indexKey, value []byte) error { return decodeAndVisit(indexKey, value, visit) })
}

// ScanCovered visits the entries that group covers. It returns true if there is none, and a
// checkpoint without any is committed. The shard then never needs the group's cutoff again (R20).
func (s *Server) ScanCovered(id clustermap.ShardID, bucket clustermap.BucketID, group clustermap.Group, pause PauseFunc, visit VisitFunc) (isClear bool, err error) {
	target, err := s.findServingShard(id)
	if err != nil {
		return false, err
	}
	view, err := target.takeView()
	if err != nil {
		return false, err
	}
	defer view.snapshot.Close()
	view.snapshot.SetCutoffs(nil)
	isClear = true
	err = scanRanges(view.snapshot, []keyRange{getObjectRange(bucket, group.Prefix)}, pause, func(indexKey, value []byte) error {
		if readWriteTime(indexKey, value) >= group.Cutoff {
			return nil
		}
		isClear = false
		return decodeAndVisit(indexKey, value, visit)
	})
	if err != nil || !isClear {
		return false, err
	}
	// The snapshot may lack an entry only because of a merge that no checkpoint has committed.
	target.checkpointLock.Acquire(1, sched.Forever)
	defer target.checkpointLock.Release(1)
	if err = errNotServing; target.getState() == stateServing {
		err = target.commitCheckpoint(target.index, false, nil)
	}
	return err == nil, err
}

// IsShardUnavailable reports whether err only means that a shard is being moved or counted.
func IsShardUnavailable(err error) bool {
	return errors.Is(err, errNotServing) || errors.Is(err, commitlog.ErrFenced)
}
