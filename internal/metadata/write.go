package metadata

import (
	"cmp"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// clientWrite is one attempt to decide a client's Write.
type clientWrite struct {
	*transaction
	*metadatarpc.Write
	bucket        *clustermap.Bucket
	key           string
	authorization clustermap.Authorization
	// requestedBucket is the ID in the request. For a query it may be that of a deleted bucket, and bucket is then nil.
	requestedBucket clustermap.BucketID
	// current is the key's version before the write, or nil.
	current *object.Object
	// uploadConditions is set while a completion is decided.
	uploadConditions object.Conditions
}

// operationHandler describes how an owner decides one metadatarpc.Operation.
type operationHandler struct {
	// decide runs if the request has no outcome yet.
	decide       func(*clientWrite) (metadatarpc.Outcome, error)
	needsDetails bool
	// ignoresVersion is set if the operation neither depends on the key's version nor creates one, so that is not read.
	ignoresVersion bool
	// maxSpaceLevel is the highest level of the backend at which the operation is admitted.
	maxSpaceLevel backend.SpaceLevel
}

var operationHandlers = [...]operationHandler{
	metadatarpc.OperationPut:            {decide: (*clientWrite).decidePut},
	metadatarpc.OperationDelete:         {decide: (*clientWrite).decideDelete, maxSpaceLevel: backend.SpaceLow},
	metadatarpc.OperationCopyInPlace:    {decide: (*clientWrite).decideCopyInPlace, needsDetails: true},
	metadatarpc.OperationRewrite:        {decide: (*clientWrite).decideRewrite, needsDetails: true},
	metadatarpc.OperationRecordStatus:   {decide: (*clientWrite).decideRecordStatus, needsDetails: true, maxSpaceLevel: backend.SpaceLow},
	metadatarpc.OperationFindOutcome:    {decide: (*clientWrite).decideFindOutcome, maxSpaceLevel: backend.SpaceExhausted},
	metadatarpc.OperationCreateUpload:   {decide: (*clientWrite).decideCreateUpload, needsDetails: true, ignoresVersion: true},
	metadatarpc.OperationPutPart:        {decide: (*clientWrite).decidePutPart, needsDetails: true, ignoresVersion: true},
	metadatarpc.OperationCompleteUpload: {decide: (*clientWrite).decideCompleteUpload, needsDetails: true},
	metadatarpc.OperationAbortUpload:    {decide: (*clientWrite).decideAbortUpload, needsDetails: true, ignoresVersion: true, maxSpaceLevel: backend.SpaceLow},
}

func isValidWrite(write *metadatarpc.Write) bool {
	if write.Operation == metadatarpc.OperationPatch { // See patchGroup.
		return write.Details != nil
	}
	if int(write.Operation) >= len(operationHandlers) {
		return false
	}
	handler := operationHandlers[write.Operation]
	return handler.decide != nil && (write.Details != nil || !handler.needsDetails)
}

// needsBucket reports whether request can be decided only in a bucket that exists in current.
func needsBucket(current *clustermap.Map, request *metadatarpc.Request) bool {
	isQuery, isRefusal := request.Write.Operation == metadatarpc.OperationFindOutcome, request.Write.Operation == metadatarpc.OperationRecordStatus
	return !isQuery && (!isRefusal || request.Bucket != clustermap.NoBucket && !current.IsOpenPlaceholder(request.Bucket))
}

// needsNewerMap reports whether request must wait for its sender's map. The sender of a query relies on no later
// decision's contradicting the answer, because its map has closed a placeholder or has revoked a permission.
func needsNewerMap(current *clustermap.Map, request *metadatarpc.Request) bool {
	return current.Version < request.MapVersion && (request.Write.Operation == metadatarpc.OperationFindOutcome || current.IsOpenPlaceholder(request.Bucket))
}

// decideWrite applies R15 and R16 to request, and then its operation.
func decideWrite(t *transaction, request *metadatarpc.Request) (metadatarpc.Outcome, error) {
	write := &t.write
	if outcome, err := write.beginDecision(t, request); outcome.Status != metadatarpc.StatusUndecided {
		return outcome, err
	}
	handler := &operationHandlers[write.Operation]
	if t.shard.owner.getBackendSpaceLevel() > handler.maxSpaceLevel {
		return metadatarpc.Outcome{Status: metadatarpc.StatusStorageFull}, nil
	}
	if write.Operation != metadatarpc.OperationFindOutcome && isRevoked(t.clusterMap, request) {
		return write.recordStatus(metadatarpc.StatusAccessRevoked), nil
	}
	write.current = t.hideCovered(request.Bucket, request.Key, write.current)
	return write.applyLimits(handler.decide(write))
}

// beginDecision loads the key's current version. It returns StatusUndecided if request
// must be decided now, and otherwise its answer or an error.
func (w *clientWrite) beginDecision(t *transaction, request *metadatarpc.Request) (metadatarpc.Outcome, error) {
	*w = clientWrite{transaction: t, Write: request.Write, requestedBucket: request.Bucket, key: request.Key, authorization: request.Authorization}
	w.bucket = findServableBucket(t.clusterMap, request.Bucket)
	if w.bucket == nil && needsBucket(t.clusterMap, request) || needsNewerMap(t.clusterMap, request) {
		return metadatarpc.Outcome{Status: metadatarpc.StatusBucketUnavailable}, nil
	}
	if t.shard.owner.isStampExpired(w.Stamp, t.clusterMap.ClusterTime) {
		return metadatarpc.Outcome{Status: metadatarpc.StatusStampExpired}, nil
	}
	var err error
	if !operationHandlers[w.Operation].ignoresVersion {
		if w.current, err = t.loadObject(request.Bucket, request.Key); err != nil {
			return metadatarpc.Outcome{}, err
		}
	}
	recorded, err := w.findRecordedOutcome()
	switch {
	case err != nil:
		return metadatarpc.Outcome{}, err
	case recorded == nil:
		return metadatarpc.Outcome{Status: metadatarpc.StatusUndecided}, nil
	case w.matchesFormat3Fingerprint(recorded.Fingerprint):
	case recorded.Fingerprint != w.Object.Creator.Fingerprint:
		return metadatarpc.Outcome{Status: metadatarpc.StatusRequestMismatch}, nil
	}
	outcome := recorded.Outcome
	if w.Operation == metadatarpc.OperationCreateUpload && outcome.Status == metadatarpc.StatusOK && w.matchesFormat3Fingerprint(recorded.Fingerprint) {
		outcome, err = w.replayCreateUpload(outcome)
	}
	if outcome.Status == recorded.Outcome.Status {
		t.shard.owner.counters.replayed.Add(1)
	}
	return outcome, err
}

// isStampExpired reports whether a request that arrived at stamp is too old, at now, for its outcome to be known (R16).
func (o *owner) isStampExpired(stamp, now clustermap.ClusterTime) bool {
	current := o.Watcher.GetMap()
	return stamp.Add(o.getAgeLimit(current)) < now || current.IsStampExpired(stamp)
}

func (o *owner) getAgeLimit(current *clustermap.Map) time.Duration {
	return cmp.Or(current.RequestAgeLimit, o.options.RequestAgeLimit)
}

func findServableBucket(current *clustermap.Map, id clustermap.BucketID) *clustermap.Bucket {
	if bucket := current.FindBucket(id); bucket != nil && !bucket.Condemned {
		return bucket
	}
	return nil
}

// loadObject returns the current version of key, or nil.
func (t *transaction) loadObject(bucket clustermap.BucketID, key string) (*object.Object, error) {
	indexKey := t.getObjectKey(bucket, key)
	value, err := t.getValue(indexKey)
	if value == nil {
		return nil, err
	}
	version := new(object.Object)
	return version, wrapDecodeError(indexKey, version.UnmarshalStored(value))
}

func (t *transaction) loadOutcome(indexKey []byte) (*storedOutcome, error) {
	value, err := t.getValue(indexKey)
	if value == nil {
		return nil, err
	}
	recorded := new(storedOutcome)
	return recorded, wrapDecodeError(indexKey, recorded.unmarshalStored(value))
}

func (t *transaction) stageOutcome(id object.RequestID, recorded storedOutcome) {
	t.keyScratch = appendOutcomeKey(t.keyScratch[:0], id)
	t.valueScratch = recorded.appendStored(t.valueScratch[:0], t.mayStoreCompactValues())
	t.record = appendMutation(t.record, index.KindSetExpiring, t.keyScratch, t.valueScratch)
}

// stageRemoval deletes version, and keeps the outcome of its creator (R16).
func (t *transaction) stageRemoval(bucket clustermap.BucketID, key string, version *object.Object) {
	t.stageOutcome(version.Creator.ID, getCreatorOutcome(version))
	t.stageDelete(t.getObjectKey(bucket, key))
}

// acceptsPieces reports whether new pointers to pieces may be stored (R19) in a bucket with copyCount copies (R39).
func (t *transaction) acceptsPieces(pieces []object.Piece, copyCount int) bool {
	for _, piece := range pieces {
		if volume := t.clusterMap.FindVolume(piece.Volume); volume == nil || volume.State == clustermap.VolumeCondemned || volume.GetAcceptedCopyCount() < copyCount {
			return false
		}
	}
	return true
}

func (w *clientWrite) acceptsOwnPieces() bool {
	return w.acceptsPieces(w.Object.Pieces, w.bucket.Limits.GetCopyCount())
}

// findOutcome returns the outcome of id, or nil. That of the current version's creator is stored only in the version.
func (w *clientWrite) findOutcome(id object.RequestID) (*storedOutcome, error) {
	if w.current != nil && w.current.Creator.ID == id {
		recorded := getCreatorOutcome(w.current)
		return &recorded, nil
	}
	w.keyScratch = appendOutcomeKey(w.keyScratch[:0], id)
	return w.loadOutcome(w.keyScratch)
}

func (w *clientWrite) findRecordedOutcome() (*storedOutcome, error) {
	recorded, err := w.findOutcome(w.Object.Creator.ID)
	if recorded != nil || err != nil || w.Details == nil || w.Details.Format1RequestID == (object.RequestID{}) {
		return recorded, err
	}
	// Other parts, uploads and deletions share a format-1 ID, so only the fingerprint shows whose outcome this is.
	// A query that precedes the request's body has no fingerprint. The mismatch that it gets makes the gateway read the body and ask again.
	isPreliminaryQuery := w.Operation == metadatarpc.OperationFindOutcome && w.Object.Creator.Fingerprint == 0
	if recorded, err = w.findOutcome(w.Details.Format1RequestID); recorded != nil && !isPreliminaryQuery && !w.matchesFormat3Fingerprint(recorded.Fingerprint) {
		recorded = nil
	}
	return recorded, err
}

// matchesFormat3Fingerprint reports whether a release before format 4 would have recorded the request with that fingerprint.
func (w *clientWrite) matchesFormat3Fingerprint(recorded uint64) bool {
	return recorded != 0 && (recorded == w.Format3Fingerprint || w.Details != nil && recorded == w.Details.UndatedFingerprint)
}

// recordOutcome stages outcome for the request's retries, and returns it.
func (w *clientWrite) recordOutcome(outcome metadatarpc.Outcome) metadatarpc.Outcome {
	if w.isConditionRefusal(outcome.Status) {
		w.shard.owner.counters.refused.Add(1)
	}
	w.stageOutcome(w.Object.Creator.ID, storedOutcome{Fingerprint: w.Object.Creator.Fingerprint, Outcome: outcome})
	return outcome
}

func (w *clientWrite) recordStatus(status metadatarpc.Status) metadatarpc.Outcome {
	return w.recordOutcome(metadatarpc.Outcome{Status: status})
}

func (w *clientWrite) decidePut() (metadatarpc.Outcome, error) {
	if status, isIdentical := w.checkContent(&w.Object); isIdentical {
		return w.decideIdenticalPut(), nil
	} else if status != metadatarpc.StatusOK {
		return w.refuseContent(status), nil
	}
	if !w.acceptsOwnPieces() {
		return metadatarpc.Outcome{Status: metadatarpc.StatusVolumeRejected}, nil
	}
	return w.stageVersion(w.Object)
}

func (w *clientWrite) decideDelete() (metadatarpc.Outcome, error) {
	status := w.checkConditions()
	if status == metadatarpc.StatusOK && w.current != nil {
		w.stageRemoval(w.bucket.ID, w.key, w.current)
		w.stageDisplacedETag(w.bucket.ID, w.key, w.current)
	}
	return w.recordStatus(status), nil
}

func (w *clientWrite) decideCopyInPlace() (metadatarpc.Outcome, error) {
	if w.current == nil {
		return w.recordStatus(metadatarpc.StatusNoSuchKey), nil
	}
	if !w.Details.SourceConditions.AllowsCopy(w.current) {
		return w.recordStatus(metadatarpc.StatusSourcePrecondition), nil
	}
	version := *w.current
	if !w.Details.KeepHeaders {
		version.Attributes.Headers = w.Object.Attributes.Headers
	}
	status, isIdentical := w.checkContent(&version)
	if status != metadatarpc.StatusOK {
		return w.recordStatus(status), nil
	}
	if err := w.checkPiecesSurvive(w.current.Pieces); err != nil {
		return metadatarpc.Outcome{}, err
	}
	if isIdentical { // It has the current version's own pieces, so nothing needs a comparison.
		return w.stageIdentical(&version), nil
	}
	return w.stageVersion(version)
}

// decideRewrite keeps a copy of a key onto itself from undoing a write that followed its read.
func (w *clientWrite) decideRewrite() (metadatarpc.Outcome, error) {
	if w.current == nil || metadatarpc.GetVersionID(w.current) != w.Details.SourceVersion {
		return metadatarpc.Outcome{Status: metadatarpc.StatusSourceChanged}, nil
	}
	// The bytes are the same, so their MD5 would end a multipart ETag, or revive the one that an opaque ETag replaced (R28).
	w.Object.ETag, w.Object.ContentDigest, w.Object.Parts = w.current.ETag, w.current.ContentDigest, nil
	for _, part := range w.current.Parts {
		w.Object.Parts = append(w.Object.Parts, object.PartSummary{Size: part.Size})
	}
	return w.decidePut()
}

func (w *clientWrite) decideRecordStatus() (metadatarpc.Outcome, error) {
	return w.recordStatus(w.Details.Status), nil
}

func (w *clientWrite) decideFindOutcome() (metadatarpc.Outcome, error) {
	if w.getETagSearch() == metadatarpc.ETagSearchRequested {
		if isRepeated, err := w.repeatsETag(w.requestedBucket, &w.Object); isRepeated || err != nil {
			return metadatarpc.Outcome{Status: metadatarpc.StatusETagRepeated}, err
		}
	}
	return metadatarpc.Outcome{Status: metadatarpc.StatusUndecided}, nil
}
