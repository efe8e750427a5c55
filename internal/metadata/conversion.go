package metadata

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// CountMisplacedBytes returns 0 if row, of a group of bucket, needs no conversion under current, and otherwise at least 1.
// A row of a volume with too few copies needs one for as long as it exists, since its count proves nothing (R22).
func CountMisplacedBytes(current *clustermap.Map, bucket clustermap.BucketID, row usage.VolumeRow) int64 {
	if row.LiveBytes == 0 && current.GetCopyCount(bucket) == clustermap.MinReplicaCount || !current.IsMisplaced(bucket, row.ID) {
		return 0
	}
	return max(row.LiveBytes, 1)
}

// ScanMisplaced is ScanCondemned for the sorted volumes mixed. It reads only the groups that
// have misplaced bytes in one of them, by CountMisplacedBytes. It may visit entries of other buckets.
func (s *Server) ScanMisplaced(id clustermap.ShardID, mixed []clustermap.VolumeID, pause PauseFunc, visit VisitFunc) (Evacuation, error) {
	return s.scanVolumes(id, pause, visit, func(volumes []clustermap.VolumeID, current *clustermap.Map, group *usage.Group) []clustermap.VolumeID {
		for _, row := range group.Volumes {
			if _, isMixed := slices.BinarySearch(mixed, row.ID); isMixed && CountMisplacedBytes(current, group.Key.Bucket, row) > 0 {
				volumes = append(volumes, row.ID)
			}
		}
		return volumes
	})
}

// FinishConversion is FinishEvacuation for a result of ScanMisplaced. It removes the rows of buckets with three copies, whose new pointers the
// volume has refused throughout the scan (R39). It keeps those of other buckets, which may have gained pointers (R22). Unless such a row has a write
// that may follow the snapshot, it clears the count, which may include expired pointers, so that the scan is not repeated.
func (s *Server) FinishConversion(done Evacuation) {
	s.finishScan(done, func(current *clustermap.Map, tracker *usageTracker) {
		if current.GetCopiesChangedAt() > done.MapVersion {
			return
		}
		for groupIndex := range tracker.total.Groups {
			group := &tracker.total.Groups[groupIndex]
			isScanned := func(row usage.VolumeRow) bool {
				return done.Includes(object.Piece{Volume: row.ID}) && CountMisplacedBytes(current, group.Key.Bucket, row) > 0 &&
					current.FindVolume(row.ID).ChangedAt <= done.MapVersion
			}
			tracker.needsBase = tracker.needsBase || slices.ContainsFunc(group.Volumes, isScanned)
			if current.GetCopyCount(group.Key.Bucket) == clustermap.MaxReplicaCount {
				group.Volumes = slices.DeleteFunc(group.Volumes, isScanned)
				continue
			}
			for index, row := range group.Volumes {
				if isScanned(row) && row.Newest < done.MapTime {
					group.Volumes[index].LiveBytes = 0
				}
			}
		}
	})
}
