package metadata

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

// UploadActivity summarizes an unfinished upload and its parts.
type UploadActivity struct {
	// LastWrite is the latest write time of the upload or of a part.
	LastWrite clustermap.ClusterTime
	ByteCount int64
}

func (a UploadActivity) addEntry(entry *metadatarpc.Entry) UploadActivity {
	return UploadActivity{LastWrite: max(a.LastWrite, entry.Object.WrittenAt), ByteCount: a.ByteCount + entry.Object.Size}
}

// ScanUploadActivity is ScanUploads, and also passes visit the activity of each upload in the same snapshot.
func (s *Server) ScanUploadActivity(
	id clustermap.ShardID, isSelected func(clustermap.BucketID) bool, pause PauseFunc, visit func(*metadatarpc.Entry, UploadActivity) error,
) error {
	view, ranges, err := s.planUploadScan(id, isSelected)
	if err != nil {
		return err
	}
	defer view.snapshot.Close()
	if len(ranges) == 0 {
		return nil
	}
	activities := map[string]UploadActivity{}
	// All parts sort before all uploads.
	return scanRanges(view.snapshot, append(ranges, getPartRange()), pause, func(indexKey, value []byte) error {
		return decodeAndVisit(indexKey, value, func(entry *metadatarpc.Entry) error {
			if !isSelected(entry.Bucket) {
				return nil
			}
			activity := activities[entry.UploadID].addEntry(entry)
			if entry.PartNumber == 0 {
				return visit(entry, activity)
			}
			activities[entry.UploadID] = activity
			return nil
		})
	})
}

// EvictUpload deletes entry's upload with all parts if its bucket's Retention.AbortBefore exceeds all their write times.
// So it returns ErrEntryChanged if a part has arrived since the scan. It returns after the commit.
func (s *Server) EvictUpload(entry *metadatarpc.Entry) error {
	return s.decideEntry(entry, func(t *transaction, _ []byte, upload *metadatarpc.Entry) error {
		parts, err := t.loadParts(upload.UploadID)
		if err != nil {
			return err
		}
		abortBefore := cmp.Or(t.clusterMap.FindBucket(upload.Bucket), &clustermap.Bucket{}).Retention.AbortBefore
		isRecent := func(written metadatarpc.Entry) bool { return written.Object.WrittenAt >= abortBefore }
		if isRecent(*upload) || slices.ContainsFunc(parts.entries, isRecent) {
			return ErrEntryChanged
		}
		t.stageUploadRemoval(upload, parts)
		return nil
	})
}
