package metadata

import (
	"slices"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// DeleteLost deletes entry's object or part, if that version is still current and still points to lost. The caller has had
// object.ErrDataLost from a read of lost (R2). It ignores write rules, keeps the creator's outcome (R16), and returns after the commit.
func (s *Server) DeleteLost(entry *metadatarpc.Entry, lost object.Piece) error {
	return s.decideEntry(entry, func(t *transaction, indexKey []byte, current *metadatarpc.Entry) error {
		if !slices.Contains(current.Object.Pieces, lost) {
			return ErrEntryChanged
		}
		if current.UploadID != "" {
			t.stageDelete(indexKey)
			return nil
		}
		t.stageRemoval(current.Bucket, current.Key, &current.Object)
		t.stageDisplacedETag(current.Bucket, current.Key, &current.Object)
		return nil
	})
}
