package metadata

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// This file opens a shard whose source precedes an accepted loss. The map, the log and the index may then be from three instants (R32).

// salvageIndex returns what remains of manifest and segments. The first checkpoint must flush it.
func (s *shard) salvageIndex(manifest string, segments []commitlog.Segment, remainingLogs *commitlog.RemainingLogs) (*index.Index, error) {
	o := s.owner
	opened, salvage, err := o.indexStore.OpenIncomplete(s.id, s.epoch, manifest)
	if err != nil {
		return nil, err
	}
	if salvage.Manifest != manifest || salvage.RewrittenRunCount > 0 {
		o.Logger.Warn("opening what remains of a shard after an accepted loss", "shard", s.id, "expected_manifest", manifest, "manifest", salvage.Manifest,
			"incomplete_run_count", salvage.RewrittenRunCount)
	}
	if salvage.IsNewer {
		segments = nil
	}
	current := o.Watcher.GetMap()
	for _, segment := range segments {
		if err := s.applier.replayRecords(opened, current, segment.Payloads, segment.First); err != nil {
			return nil, err
		}
	}
	if manifest == "" || salvage.Manifest != manifest || salvage.RewrittenRunCount > 0 { // The source's log, or its index, may be missing.
		if err := s.replayRemainingLogs(opened, current, salvage, remainingLogs); err != nil {
			return nil, err
		}
	}
	s.applier.changes = usage.Table{}
	return opened, s.removeDanglingReferences(opened, current)
}

// replayRemainingLogs applies the decisions of lost flushes, as far as any log has them.
func (s *shard) replayRemainingLogs(opened *index.Index, current *clustermap.Map, salvage index.Salvage, remainingLogs *commitlog.RemainingLogs) error {
	periods, err := remainingLogs.ListPeriods(s.id)
	if err != nil {
		return err
	}
	for _, period := range periods {
		if err := s.applier.replayRecords(opened, current, period.ListMissingDecisions(salvage.CompareManifest, salvage.RewrittenRunCount > 0), 0); err != nil {
			return err
		}
	}
	return nil
}

// removeDanglingReferences deletes the entries of buckets and volumes that current lacks. It also deletes the stored
// usage, which may lack a row, so that the shard proves nothing to collection until it has been counted again (R22).
func (s *shard) removeDanglingReferences(opened *index.Index, current *clustermap.Map) error {
	snapshot := opened.NewSnapshot()
	defer snapshot.Close()
	err := visitValues(snapshot, []byte{rangeUsage}, []byte{rangeUsage + 1}, true, func(indexKey, _ []byte) error {
		opened.Apply(indexKey, nil, index.KindDelete)
		return nil
	})
	if err != nil {
		return err
	}
	isChecked := map[object.WriterNumber]bool{0: true}
	return visitEntries(snapshot, []byte{rangeObject}, []byte{rangeUpload + 1}, true, func(indexKey []byte, entry *metadatarpc.Entry) error {
		cutoff, _ := findCutoff(current, indexKey)
		lacksVolume := func(piece object.Piece) bool { return current.FindVolume(piece.Volume) == nil }
		switch number := entry.Object.WriterNumber; {
		case current.FindBucket(entry.Bucket) == nil:
			opened.Apply(indexKey, nil, index.KindDelete)
		case entry.Object.WrittenAt >= cutoff && slices.ContainsFunc(entry.Object.Pieces, lacksVolume):
			opened.Apply(indexKey, nil, index.KindDelete)
			s.owner.Logger.Warn("deleting a version whose data was given up with an accepted loss", "bucket_id", entry.Bucket, "key", entry.Key,
				"etag", entry.Object.ETag.String(), "upload_id", entry.UploadID, "part_number", entry.PartNumber)
		case !isChecked[number]:
			isChecked[number] = true
			if _, isFound, err := opened.Get(getWriterKey(number)); isFound || err != nil {
				return err
			}
			opened.Apply(getWriterKey(number), []byte{}, index.KindSet) // The writer is unknown, as with number 0.
		}
		return nil
	})
}
