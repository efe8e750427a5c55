package metadata

import (
	"bytes"
	"encoding/binary"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// The kinds of a record's changes that are not applied to the index. Their values are part of the stored format.
const (
	// kindDisplaced holds the usage.Footprint of the entry that another change in the record overwrites or deletes.
	kindDisplaced index.Kind = 16
	// kindFreezeMarker follows the shard's last decision in a checkpoint. Its key is that checkpoint's ReplayStart.
	kindFreezeMarker index.Kind = 17
)

// isCountedKey reports whether indexKey names an object, a part or an upload.
func isCountedKey(indexKey []byte) bool {
	return indexKey[0] >= rangeObject && indexKey[0] <= rangeUpload
}

// readFootprint sets footprint from an object, part or upload. For an object it does not allocate.
func readFootprint(footprint *usage.Footprint, indexKey, value []byte) error {
	if footprint.IsUpload = !isObjectKey(indexKey); footprint.IsUpload {
		entry, err := decodeEntry(indexKey, value)
		*footprint = getEntryFootprint(&entry)
		return err
	}
	footprint.Bucket, _ = splitObjectKey(indexKey)
	return wrapDecodeError(indexKey, footprint.ReadObject(value))
}

// getEntryFootprint returns the footprint of a part or an upload. It shares the entry's pieces.
func getEntryFootprint(entry *metadatarpc.Entry) usage.Footprint {
	return usage.Footprint{IsUpload: true, Bucket: entry.Bucket, WrittenAt: entry.Object.WrittenAt, Size: entry.Object.Size, Pieces: entry.Object.Pieces}
}

// getCountedKey returns the object key that selects the group of an entry. Uploads have no groups.
func getCountedKey(indexKey []byte) (key []byte) {
	if isObjectKey(indexKey) {
		_, key = splitObjectKey(indexKey)
	}
	return key
}

// visitDisplaced passes visit each entry that the staged changes overwrite or delete, with t.footprint set.
func (t *transaction) visitDisplaced(visit func(indexKey, value []byte, isCovered bool) error) error {
	return visitRecord(t.record, func(indexKey, _ []byte, _ index.Kind) error {
		if !isCountedKey(indexKey) {
			return nil
		}
		value, err := t.objectValue, error(nil)
		if !bytes.Equal(indexKey, t.objectKey) {
			value, err = t.getValue(indexKey)
		}
		if value == nil {
			return err
		}
		if err := readFootprint(&t.footprint, indexKey, value); err != nil {
			return err
		}
		cutoff, _ := findCutoff(t.clusterMap, indexKey)
		return visit(indexKey, value, t.footprint.WrittenAt < cutoff)
	})
}

// stageDisplaced completes the staged record. It adds what a replay needs to subtract each
// displaced entry from the counts, and the outcome of a displaced entry that is covered (R21).
func (t *transaction) stageDisplaced() error {
	err := t.visitDisplaced(func(indexKey, value []byte, isCovered bool) (err error) {
		if !isCovered {
			t.valueScratch, err = t.footprint.AppendBinary(t.valueScratch[:0])
			t.record = appendMutation(t.record, kindDisplaced, getCountedKey(indexKey), t.valueScratch)
			return err
		}
		var version object.Object
		if err = wrapDecodeError(indexKey, version.UnmarshalStored(value)); err == nil {
			t.stageOutcome(version.Creator.ID, getCreatorOutcome(&version))
		}
		return err
	})
	if t.removedParts != nil {
		t.record = append(t.record, t.removedParts.removal...)
	}
	return err
}

// measureGrowth returns the change of the bucket's size that the staged changes make.
func (t *transaction) measureGrowth() (byteCount int64, err error) {
	if t.removedParts != nil {
		byteCount = -t.removedParts.byteCount
	}
	err = t.visitDisplaced(func(_, _ []byte, isCovered bool) error {
		if !isCovered {
			byteCount -= t.footprint.Size
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	err = visitRecord(t.record, func(indexKey, value []byte, kind index.Kind) (err error) {
		if kind == index.KindSet && isCountedKey(indexKey) {
			err = readFootprint(&t.footprint, indexKey, value)
			byteCount += t.footprint.Size
		}
		return err
	})
	return byteCount, err
}

// recordApplier applies the log records of one shard to its index and to a table of changes.
type recordApplier struct {
	changes   usage.Table
	footprint usage.Footprint
}

// applyRecord multiplies the counts of record by weight. That is 0 if a stored table has them, and otherwise 1.
func (a *recordApplier) applyRecord(target *index.Index, current *clustermap.Map, record []byte, weight int64) error {
	return visitRecord(record, func(key, value []byte, kind index.Kind) (err error) {
		switch kind {
		case kindFreezeMarker:
		case kindDisplaced:
			if err = a.footprint.UnmarshalBinary(value); err == nil {
				a.changes.AddFootprint(current, key, &a.footprint, -weight)
			}
		default:
			target.Apply(key, value, kind)
			if kind != index.KindSet || !isCountedKey(key) {
				return nil
			}
			if err = readFootprint(&a.footprint, key, value); err == nil {
				a.changes.AddFootprint(current, getCountedKey(key), &a.footprint, weight)
			}
		}
		return err
	})
}

// replayRecords applies the records of a sealed log from batch replayStart on. The first
// of them may be in the checkpoint too, and those are followed by its freeze marker.
func (a *recordApplier) replayRecords(target *index.Index, current *clustermap.Map, records [][]byte, replayStart uint64) error {
	marker, firstUncounted := encodeFreezeMarker(replayStart), 0
	for position, record := range records {
		if bytes.Equal(record, marker) {
			firstUncounted = position
		}
	}
	for position, record := range records {
		var weight int64
		if position >= firstUncounted {
			weight = 1
		}
		if err := a.applyRecord(target, current, record, weight); err != nil {
			return err
		}
	}
	return nil
}

func encodeFreezeMarker(replayStart uint64) []byte {
	return appendMutation(nil, kindFreezeMarker, binary.BigEndian.AppendUint64(nil, replayStart), nil)
}
