package metadata

import (
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// clientWrite is one attempt to decide a client's Write.
type clientWrite struct {
	*transaction
	*metadatarpc.Write
	bucket *clustermap.Bucket
	key    string
	// current is the key's version before the write, or nil.
	current *object.Object
}

// decideWrite applies R15 and R16 to request, and then its operation.
func decideWrite(t *transaction, request *metadatarpc.Request) (metadatarpc.Outcome, error) {
	write := clientWrite{transaction: t, Write: request.Write, bucket: findServableBucket(t.clusterMap, request.Bucket), key: request.Key}
	if write.bucket == nil && (request.Bucket != clustermap.NoBucket || write.Operation != metadatarpc.OperationRefuse) {
		return metadatarpc.Outcome{Status: metadatarpc.StatusBucketUnavailable}, nil
	}
	if write.Stamp.Add(t.shard.owner.options.RequestAgeLimit) < t.clusterMap.ClusterTime {
		return metadatarpc.Outcome{Status: metadatarpc.StatusStampExpired}, nil
	}
	var err error
	if write.current, err = t.loadObject(request.Bucket, request.Key); err != nil {
		return metadatarpc.Outcome{}, err
	}
	recorded, err := write.findRecordedOutcome()
	if err != nil {
		return metadatarpc.Outcome{}, err
	}
	if recorded != nil {
		t.shard.owner.counters.replayed.Add(1)
		if recorded.Fingerprint != write.Object.Creator.Fingerprint {
			return metadatarpc.Outcome{Status: metadatarpc.StatusRequestMismatch}, nil
		}
		return recorded.Outcome, nil
	}
	return write.decideOperation()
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
	return version, decodeValue(indexKey, value, version)
}

func (t *transaction) loadOutcome(indexKey []byte) (*storedOutcome, error) {
	value, err := t.getValue(indexKey)
	if value == nil {
		return nil, err
	}
	recorded := new(storedOutcome)
	return recorded, decodeValue(indexKey, value, recorded)
}

func (t *transaction) stageOutcome(id object.RequestID, recorded storedOutcome) {
	t.keyScratch = appendOutcomeKey(t.keyScratch[:0], id)
	t.stageValue(index.KindSetExpiring, t.keyScratch, &recorded)
}

// stageRemoval deletes version, and keeps the outcome of its creator (R16).
func (t *transaction) stageRemoval(bucket clustermap.BucketID, key string, version *object.Object) {
	t.stageOutcome(version.Creator.ID, getCreatorOutcome(version))
	t.stageDelete(t.getObjectKey(bucket, key))
}

// acceptsPieces reports whether new pointers to pieces may be stored (R19).
func (t *transaction) acceptsPieces(pieces []object.Piece) bool {
	for _, piece := range pieces {
		if volume := t.clusterMap.FindVolume(piece.Volume); volume == nil || volume.State == clustermap.VolumeCondemned {
			return false
		}
	}
	return true
}

func (w *clientWrite) findRecordedOutcome() (*storedOutcome, error) {
	if w.current != nil && w.current.Creator.ID == w.Object.Creator.ID {
		recorded := getCreatorOutcome(w.current)
		return &recorded, nil
	}
	w.keyScratch = appendOutcomeKey(w.keyScratch[:0], w.Object.Creator.ID)
	return w.loadOutcome(w.keyScratch)
}

func (w *clientWrite) decideOperation() (metadatarpc.Outcome, error) {
	switch w.Operation {
	case metadatarpc.OperationPut:
		return w.decidePut(), nil
	case metadatarpc.OperationDelete:
		return w.decideDelete(), nil
	case metadatarpc.OperationCopyInPlace:
		return w.decideCopyInPlace(), nil
	case metadatarpc.OperationRefuse:
		return w.recordStatus(w.Details.Refusal), nil
	case metadatarpc.OperationCreateUpload:
		return w.decideCreateUpload(), nil
	default:
		return w.decideUploadOperation()
	}
}

// recordOutcome stages outcome for the request's retries, and returns it.
func (w *clientWrite) recordOutcome(outcome metadatarpc.Outcome) metadatarpc.Outcome {
	w.stageOutcome(w.Object.Creator.ID, storedOutcome{Fingerprint: w.Object.Creator.Fingerprint, Outcome: outcome})
	return outcome
}

func (w *clientWrite) recordStatus(status metadatarpc.Status) metadatarpc.Outcome {
	return w.recordOutcome(metadatarpc.Outcome{Status: status})
}

func (w *clientWrite) decidePut() metadatarpc.Outcome {
	if status := w.checkConditions(); status != metadatarpc.StatusOK {
		return w.recordStatus(status)
	}
	if !w.acceptsPieces(w.Object.Pieces) {
		return metadatarpc.Outcome{Status: metadatarpc.StatusVolumeRejected}
	}
	return w.stageVersion(w.Object)
}

func (w *clientWrite) decideDelete() metadatarpc.Outcome {
	status := w.checkConditions()
	if status == metadatarpc.StatusOK && w.current != nil {
		w.stageRemoval(w.bucket.ID, w.key, w.current)
	}
	return w.recordStatus(status)
}

func (w *clientWrite) decideCopyInPlace() metadatarpc.Outcome {
	if w.current == nil {
		return w.recordStatus(metadatarpc.StatusNoSuchKey)
	}
	if !w.Details.SourceConditions.AllowsCopy(w.current) {
		return w.recordStatus(metadatarpc.StatusSourcePrecondition)
	}
	if status := w.checkConditions(); status != metadatarpc.StatusOK {
		return w.recordStatus(status)
	}
	version := *w.current
	if !w.Details.KeepHeaders {
		version.Attributes.Headers = w.Object.Attributes.Headers
	}
	return w.stageVersion(version)
}

// checkConditions evaluates the request's conditions and the bucket's write rules.
func (w *clientWrite) checkConditions() metadatarpc.Status {
	conditions := w.Conditions
	switch {
	case conditions.IfMatch != "" && w.current == nil:
		return metadatarpc.StatusNoSuchKey
	case conditions.IfMatch != "" && !w.current.ETag.Matches(conditions.IfMatch),
		conditions.IfNoneMatch != "" && w.current != nil && w.current.ETag.Matches(conditions.IfNoneMatch):
		return metadatarpc.StatusPreconditionFailed
	}
	administrativeDelete := w.Administrator && w.Operation == metadatarpc.OperationDelete
	for _, rule := range w.bucket.WriteRules {
		switch {
		case !strings.HasPrefix(w.key, rule.Prefix):
		case rule.Kind == clustermap.RuleCreateOnly && w.current != nil && !administrativeDelete:
			return metadatarpc.StatusCreateOnly
		case rule.Kind == clustermap.RuleConditionalOnly && !isGuarded(conditions):
			return metadatarpc.StatusConditionRequired
		}
	}
	return metadatarpc.StatusOK
}

// isGuarded reports whether conditions name the state that a write expects.
// "If-Match: *" and "If-None-Match: <etag>" pass against versions that the client has never seen.
func isGuarded(conditions object.Conditions) bool {
	return conditions.IfNoneMatch == "*" || conditions.IfMatch != "" && !strings.Contains(conditions.IfMatch, "*")
}

// stageVersion makes version the key's current version.
func (w *clientWrite) stageVersion(version object.Object) metadatarpc.Outcome {
	w.stampVersion(&version)
	if w.current != nil {
		w.stageOutcome(w.current.Creator.ID, getCreatorOutcome(w.current))
		version.ModifiedAt = max(version.ModifiedAt, w.current.ModifiedAt)
		if w.Conditions.IfMatch != "" && w.Conditions.IfMatch != "*" {
			version.ETag = object.ChainETag(w.current.ETag, version.ETag)
		}
	}
	w.stageValue(index.KindSet, w.getObjectKey(w.bucket.ID, w.key), &version)
	return getCreatorOutcome(&version).Outcome
}

func (w *clientWrite) stampVersion(version *object.Object) {
	version.Creator = w.Object.Creator
	version.ModifiedAt = w.shard.owner.Endpoint.Runtime.GetWallTime().UnixMilli()
	version.WrittenAt = max(w.Stamp, w.clusterMap.ClusterTime)
}
