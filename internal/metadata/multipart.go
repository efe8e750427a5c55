package metadata

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"slices"

	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/sched"
)

// maxPieceCount keeps the log record of a completed upload below backend.MaxValueBytes.
const maxPieceCount = 1 << 17

// maxSmallUploadPartCount is the number of decoded parts, of about 512 bytes each, that a request's reservation covers.
const maxSmallUploadPartCount = pageBytes / 512

func (w *clientWrite) decideCreateUpload() (metadatarpc.Outcome, error) {
	if w.bucket.IsContentAddressed(w.key) && !object.IsContentAddress(w.key) { // No completion could succeed.
		return w.recordStatus(metadatarpc.StatusContentMismatch), nil
	}
	upload := metadatarpc.Entry{Bucket: w.bucket.ID, Key: w.key, UploadID: w.Details.UploadID, Object: w.Object, Conditions: w.Conditions}
	w.stampVersion(&upload.Object)
	w.stageValue(index.KindSet, getUploadKey(upload.Bucket, upload.Key, upload.UploadID), &upload)
	return w.recordOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusOK, UploadID: upload.UploadID}), nil
}

// replayCreateUpload compares the conditions of a retry, which the fingerprints of formats 1 to 3 do not
// cover. Format 1 stored no conditions, so an upload that has none takes those of the retry.
func (w *clientWrite) replayCreateUpload(recorded metadatarpc.Outcome) (metadatarpc.Outcome, error) {
	upload, err := w.loadUpload(recorded.UploadID)
	switch {
	case err != nil:
		return metadatarpc.Outcome{}, err
	case upload == nil || upload.Conditions == w.Conditions:
	case upload.Conditions != object.Conditions{}:
		return metadatarpc.Outcome{Status: metadatarpc.StatusRequestMismatch}, nil
	default:
		upload.Conditions = w.Conditions
		w.stageValue(index.KindSet, getUploadKey(upload.Bucket, upload.Key, upload.UploadID), upload)
		// Format 1 answered with the conditions in a suffix of the ID, which gateways still accept.
		recorded.UploadID += "." + base64.RawURLEncoding.EncodeToString([]byte(w.Conditions.IfMatch+"\n"+w.Conditions.IfNoneMatch))
		w.recordOutcome(recorded)
	}
	return recorded, nil
}

// loadUpload returns nil if the key has no such upload.
func (w *clientWrite) loadUpload(uploadID string) (*metadatarpc.Entry, error) {
	upload := new(metadatarpc.Entry)
	if found, err := w.load(getUploadKey(w.bucket.ID, w.key, uploadID), upload); !found || err != nil {
		return nil, err
	}
	return upload, nil
}

func (w *clientWrite) decidePutPart() (metadatarpc.Outcome, error) {
	upload, err := w.loadUpload(w.Details.UploadID)
	switch {
	case err != nil:
		return metadatarpc.Outcome{}, err
	case upload == nil:
		return w.recordStatus(metadatarpc.StatusNoSuchUpload), nil
	case !w.acceptsOwnPieces():
		return metadatarpc.Outcome{Status: metadatarpc.StatusVolumeRejected}, nil
	}
	part := metadatarpc.Entry{Bucket: w.bucket.ID, Key: w.key, UploadID: upload.UploadID, PartNumber: w.Details.PartNumber, Object: w.Object, CRCs: w.Details.CRCs}
	w.stampVersion(&part.Object)
	w.stageValue(index.KindSet, getPartKey(part.UploadID, part.PartNumber), &part)
	return w.recordOutcome(getCreatorOutcome(&part.Object).Outcome), nil
}

// readsParts reports whether the decision of operation calls loadParts.
func readsParts(operation metadatarpc.Operation) bool {
	return operation == metadatarpc.OperationCompleteUpload || operation == metadatarpc.OperationAbortUpload
}

// loadUploadWithParts returns a nil upload if the key has none with the request's upload ID.
func (w *clientWrite) loadUploadWithParts() (upload *metadatarpc.Entry, parts *uploadParts, err error) {
	if upload, err = w.loadUpload(w.Details.UploadID); upload != nil {
		parts, err = w.loadParts(upload.UploadID)
	}
	return upload, parts, err
}

func (w *clientWrite) decideAbortUpload() (metadatarpc.Outcome, error) {
	upload, parts, err := w.loadUploadWithParts()
	switch {
	case err != nil:
		return metadatarpc.Outcome{}, err
	case upload == nil:
		return w.recordStatus(metadatarpc.StatusNoSuchUpload), nil
	}
	w.stageUploadRemoval(upload, parts)
	return w.recordStatus(metadatarpc.StatusOK), nil
}

// decideCompleteUpload is one decision on the parts' current pointers.
func (w *clientWrite) decideCompleteUpload() (metadatarpc.Outcome, error) {
	upload, stored, err := w.loadUploadWithParts()
	switch {
	case err != nil:
		return metadatarpc.Outcome{}, err
	case upload == nil:
		return w.decideRepeatedCompletion()
	}
	w.uploadConditions = upload.Conditions
	if w.prefetched.assembly == nil {
		// The task runs without the mutex, while other decisions reuse w.
		values, request := w.prefetched, w.Write
		return metadatarpc.Outcome{}, w.runBlocking(func() error {
			values.assembly = assembleParts(upload, stored.entries, request)
			return nil
		})
	}
	version, status, isIdentical := w.prefetched.assembly.version, w.prefetched.assembly.status, false
	if status == metadatarpc.StatusOK {
		version.ContentCheck = w.getPartsCheck(w.prefetched.assembly.partsDigest)
		status, isIdentical = w.checkContent(&version)
	}
	if isIdentical {
		status = w.getComparison(w.prefetched.assembly.partsDigest)
	}
	if status != metadatarpc.StatusOK {
		return w.refuseContent(status), nil
	}
	if err := w.checkPiecesSurvive(version.Pieces); errors.Is(err, object.ErrDataLost) {
		return w.recordStatus(metadatarpc.StatusInvalidPart), nil
	} else if err != nil {
		return metadatarpc.Outcome{}, err
	}
	w.stageUploadRemoval(upload, stored)
	completion := &storedCompletion{Fingerprint: w.Object.Creator.Fingerprint, UploadConditions: upload.Conditions}
	if isIdentical {
		completion.Outcome, completion.KeptFingerprint = w.stageIdentical(&version), w.current.Creator.Fingerprint
	} else {
		completion.Outcome, err = w.stageVersion(version)
	}
	w.stageValue(index.KindSetExpiring, getCompletionKey(upload.UploadID), completion)
	return completion.Outcome, err
}

// decideRepeatedCompletion answers a client that repeats a successful Complete without its
// request ID, while that answer is still true. The fingerprint covers the bucket, key and parts.
func (w *clientWrite) decideRepeatedCompletion() (metadatarpc.Outcome, error) {
	var recorded storedCompletion
	found, err := w.load(getCompletionKey(w.Details.UploadID), &recorded)
	if err != nil {
		return metadatarpc.Outcome{}, err
	}
	isCurrent := found && w.current != nil && w.current.Creator.Fingerprint == cmp.Or(recorded.KeptFingerprint, recorded.Fingerprint)
	isSameRequest := recorded.Fingerprint == w.Object.Creator.Fingerprint || w.matchesFormat3Fingerprint(recorded.Fingerprint)
	// Only its request ID could prove a request to be a retry, and a condition has only one winner (P2).
	isSecondWinner := w.Conditions != object.Conditions{} || recorded.UploadConditions != object.Conditions{}
	if !isCurrent || isSecondWinner || !isSameRequest || !meetsExpectation(w.current.Size, recorded.Outcome.Result.Checksum, &w.Object) {
		return w.recordStatus(metadatarpc.StatusNoSuchUpload), nil
	}
	return w.recordOutcome(recorded.Outcome), nil
}

func (t *transaction) stageUploadRemoval(upload *metadatarpc.Entry, parts *uploadParts) {
	t.stageDelete(getUploadKey(upload.Bucket, upload.Key, upload.UploadID))
	t.removedParts = parts
}

// uploadParts is all parts of an upload. It stays current while the request that read it holds its key's queue.
type uploadParts struct {
	// entries is in ascending order of part number.
	entries   []metadatarpc.Entry
	byteCount int64
	// removal is the part of a log record that deletes entries, and subtracts them from the counts.
	removal []byte
}

// loadParts has a goroutine read the parts of an upload, of which there may be 10,000. Above maxSmallUploadPartCount,
// it first waits for one of largeUploadSlots. The decision then runs again, so a request that has expired reads no more.
func (t *transaction) loadParts(uploadID string) (*uploadParts, error) {
	values, target := t.prefetched, t.shard
	if values != nil && values.parts != nil {
		return values.parts, nil
	}
	return nil, t.runBlocking(func() (err error) {
		limit := maxSmallUploadPartCount
		if values.hasLargeUploadSlot {
			limit = -1
		}
		if values.parts, err = target.readUploadParts(uploadID, limit); values.parts == nil && err == nil {
			values.hasLargeUploadSlot = target.owner.largeUploadSlots.Acquire(1, sched.Forever)
		}
		return err
	})
}

// readUploadParts returns nil if limit is not negative and the upload has more parts.
func (s *shard) readUploadParts(uploadID string, limit int) (*uploadParts, error) {
	view, err := s.takeView()
	if err != nil {
		return nil, err
	}
	defer view.snapshot.Close()
	entries, truncated, err := readParts(view.snapshot, uploadID, 0, limit)
	if truncated {
		return nil, err
	}
	parts := &uploadParts{entries: entries}
	var encoded []byte
	for position := 0; err == nil && position < len(parts.entries); position++ {
		part := &parts.entries[position]
		footprint := getEntryFootprint(part)
		encoded, err = footprint.AppendBinary(encoded[:0])
		parts.removal = appendMutation(parts.removal, index.KindDelete, getPartKey(uploadID, part.PartNumber), nil)
		parts.removal = appendMutation(parts.removal, kindDisplaced, nil, encoded)
		parts.byteCount += part.Object.Size
	}
	return parts, err
}

// assembly is the version that a completion's parts form, if status is StatusOK.
type assembly struct {
	version     object.Object
	status      metadatarpc.Status
	partsDigest metadatarpc.PartsDigest
}

func assembleParts(upload *metadatarpc.Entry, stored []metadatarpc.Entry, request *metadatarpc.Write) *assembly {
	parts, status := selectParts(stored, request.Details.Parts, request.Object.Attributes.Checksum.Algorithm)
	result := &assembly{status: status}
	for position := range parts {
		result.partsDigest.AddPart(&parts[position])
	}
	if status == metadatarpc.StatusOK {
		result.version, result.status = assembleVersion(upload.Object.Attributes, parts, &request.Object)
	}
	return result
}

// selectParts returns the stored parts that the client listed. One that has a CRC of the completion's algorithm gets that as its checksum.
func selectParts(stored []metadatarpc.Entry, listed []object.CompletedPart, algorithm string) ([]object.Part, metadatarpc.Status) {
	parts := make([]object.Part, len(listed))
	for position, reference := range listed {
		storedIndex, found := slices.BinarySearchFunc(stored, reference.Number, func(part metadatarpc.Entry, number int32) int {
			return cmp.Compare(part.PartNumber, number)
		})
		if !found {
			return nil, metadatarpc.StatusInvalidPart
		}
		part := stored[storedIndex].Object
		if reference.ETag == "*" || !part.ETag.Matches(reference.ETag) || !satisfiesChecksum(part.Attributes.Checksum, reference.Checksum) {
			return nil, metadatarpc.StatusInvalidPart
		}
		if crc, isStored := checksum.FindCRC(stored[storedIndex].CRCs, algorithm); isStored {
			part.Attributes.Checksum = crc
		}
		parts[position] = object.Part{Number: reference.Number, Object: part}
	}
	for position := range len(parts) - 1 {
		if parts[position].Object.Size < object.MinPartBytes {
			return nil, metadatarpc.StatusPartTooSmall
		}
	}
	return parts, metadatarpc.StatusOK
}

func satisfiesChecksum(actual, expected object.Checksum) bool {
	return expected.Algorithm == "" || expected.Algorithm == actual.Algorithm && bytes.Equal(expected.Value, actual.Value)
}

// meetsExpectation reports whether size and checksum are those that a completion declares in expected.
func meetsExpectation(size int64, checksum object.Checksum, expected *object.Object) bool {
	return satisfiesChecksum(checksum, expected.Attributes.Checksum) && (expected.Size == 0 || expected.Size == size)
}

// assembleVersion joins parts, and verifies the size and checksum that expected declares.
func assembleVersion(attributes object.Attributes, parts []object.Part, expected *object.Object) (object.Object, metadatarpc.Status) {
	version := object.Object{Attributes: attributes, ContentDigest: object.CombinePartDigests(parts)}
	digests := make([]byte, 0, md5.Size*len(parts))
	for index := range parts {
		part := &parts[index].Object
		version.Size += part.Size
		version.Pieces = append(version.Pieces, part.Pieces...)
		digests = append(digests, part.ETag.Digest[:]...)
	}
	version.ETag = object.ETag{Digest: md5.Sum(digests), Suffix: uint16(len(parts))}
	if version.Size > object.MaxObjectBytes || len(version.Pieces) > maxPieceCount {
		return version, metadatarpc.StatusTooLarge
	}
	requested := attributes.Checksum
	if requested.Algorithm == "" {
		requested = expected.Attributes.Checksum
	}
	var err error
	// Only a restore begins an upload with a value, from cluster version 13 on. It has verified the bytes.
	if len(attributes.Checksum.Value) == 0 {
		version.Attributes.Checksum, err = checksum.CombineParts(requested.Algorithm, requested.Composite, parts)
	}
	if err != nil || !meetsExpectation(version.Size, version.Attributes.Checksum, expected) {
		return version, metadatarpc.StatusChecksumMismatch
	}
	version.Parts = summarizeParts(parts, version.Attributes.Checksum.Composite)
	return version, metadatarpc.StatusOK
}

func summarizeParts(parts []object.Part, includeChecksums bool) []object.PartSummary {
	summaries := make([]object.PartSummary, len(parts))
	for index := range parts {
		summaries[index].Size = parts[index].Object.Size
		if includeChecksums {
			summaries[index].Checksum = parts[index].Object.Attributes.Checksum.Value
		}
	}
	return summaries
}

// readParts returns the first limit parts after afterNumber, or all of them if limit is negative. It omits their Key and UploadID.
func readParts(snapshot *index.Snapshot, uploadID string, afterNumber int32, limit int) (parts []metadatarpc.Entry, truncated bool, err error) {
	lower := append(getPartKey(uploadID, afterNumber), 0)
	err = visitEntries(snapshot, lower, index.GetPrefixEnd(getPartPrefix(uploadID)), false, func(_ []byte, part *metadatarpc.Entry) error {
		if truncated = len(parts) == limit; truncated {
			return errStopVisit
		}
		part.Key, part.UploadID = "", ""
		parts = append(parts, *part)
		return nil
	})
	return parts, truncated, err
}
