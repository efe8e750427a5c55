package metadata

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// ScanMisplaced is ScanCondemned for the sorted volumes mixed. It reads only the groups that count bytes in one of them
// whose class has another copy count than their bucket. It may visit entries of other buckets.
func (s *Server) ScanMisplaced(id clustermap.ShardID, mixed []clustermap.VolumeID, pause PauseFunc, visit VisitFunc) (Evacuation, error) {
	return s.scanVolumes(id, pause, visit, func(volumes []clustermap.VolumeID, current *clustermap.Map, group *usage.Group) []clustermap.VolumeID {
		for _, row := range group.Volumes {
			if _, isMixed := slices.BinarySearch(mixed, row.ID); isMixed && row.LiveBytes != 0 && current.IsMisplaced(group.Key.Bucket, row.ID) {
				volumes = append(volumes, row.ID)
			}
		}
		return volumes
	})
}

// FinishConversion is FinishEvacuation for a result of ScanMisplaced. It keeps the rows (R22), since a volume may accept their buckets again.
// It clears their counts, which may include expired pointers, so that the scan is not repeated.
func (s *Server) FinishConversion(done Evacuation) {
	s.finishScan(done, func(current *clustermap.Map, tracker *usageTracker) {
		if current.GetCopiesChangedAt() > done.MapVersion {
			return
		}
		for _, group := range tracker.total.Groups {
			for index, row := range group.Volumes {
				if row.LiveBytes != 0 && done.Includes(object.Piece{Volume: row.ID}) && current.IsMisplaced(group.Key.Bucket, row.ID) &&
					current.FindVolume(row.ID).ChangedAt <= done.MapVersion {
					group.Volumes[index].LiveBytes, tracker.needsBase = 0, true
				}
			}
		}
	})
}
