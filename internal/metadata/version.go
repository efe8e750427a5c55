package metadata

import (
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// unknownDigestValue is the value in rangeDisplacedETag for a version without a ContentDigest.
var unknownDigestValue = msgp.AppendNil(nil)

// stageVersion makes content the key's current version. content.ETag is the tag of its bytes.
func (w *clientWrite) stageVersion(content object.Object) (metadatarpc.Outcome, error) {
	version := &content
	w.stampVersion(version)
	version.WriterJob = w.authorization.Job.GetName()
	var err error
	if version.WriterNumber, err = w.internWriter(w.AccessKeyID); err != nil {
		return metadatarpc.Outcome{}, err
	}
	if version.ETag, err = w.selectETag(version); err != nil {
		return metadatarpc.Outcome{}, err
	}
	if w.current != nil {
		version.ModifiedAt = max(version.ModifiedAt, w.current.ModifiedAt)
		w.stageOutcome(w.current.Creator.ID, getCreatorOutcome(w.current))
		w.stageDisplacedETag(w.bucket.ID, w.key, w.current)
	}
	w.stageObject(w.getObjectKey(w.bucket.ID, w.key), version)
	if len(w.HotBody) > 0 {
		w.shard.owner.hotBodies.addBody(clustermap.HashKey(w.bucket.ID, w.key), version.Pieces, w.HotBody, w.Reader)
	}
	return getCreatorOutcome(version).Outcome, nil
}

func (w *clientWrite) stampVersion(version *object.Object) {
	version.Creator = w.Object.Creator
	version.ModifiedAt = w.shard.owner.Endpoint.Runtime.GetWallTime().UnixMilli()
	version.WrittenAt = w.getWriteTime(w.bucket, w.BegunAt)
}

// selectETag returns the tag of a new version: that of content, unless it could revive a stale If-Match (R28).
func (w *clientWrite) selectETag(content *object.Object) (object.ETag, error) {
	isRepeated := w.getETagSearch() == metadatarpc.ETagSearchRepeated || w.isReplace() && !w.hasCompleteETagHistory()
	if !isRepeated {
		var err error
		if isRepeated, err = w.repeatsETag(w.bucket.ID, content); !isRepeated {
			return content.ETag, err
		}
	}
	previous := object.ETag{Digest: content.ContentDigest}
	if w.isReplace() && w.current != nil {
		previous = w.current.ETag
	}
	return object.DeriveOpaqueETag(previous, content.ETag, w.Object.Creator.ID), nil
}

// isReplace reports whether the write derives from the version that it displaces: it is a patch, or names that ETag.
func (w *clientWrite) isReplace() bool {
	return w.Operation == metadatarpc.OperationPatch || w.Conditions.NamesETag() || w.uploadConditions.NamesETag()
}

// hasCompleteETagHistory reports whether each ETag that the key has lost within the outcomes' retention is recorded, and is searched.
// The gateway searches deleted buckets only for a put, since it does not know the ETag of a patch or a completion.
func (w *clientWrite) hasCompleteETagHistory() bool {
	if len(w.bucket.Predecessors) > 0 && w.getETagSearch() == 0 && w.shard.owner.Endpoint.GetClusterVersion().IsActive(object.DigestVersion) {
		return false
	}
	options, historyStart := &w.shard.owner.options, w.bucket.ETagHistoryStart
	return historyStart != 0 && w.clusterMap.ClusterTime >= historyStart.Add(options.RetryWindow+options.RequestAgeLimit)
}

func (w *clientWrite) getETagSearch() metadatarpc.ETagSearch {
	if w.Details == nil {
		return 0
	}
	return w.Details.ETagSearch
}

// repeatsETag reports whether the tag of content is the key's current or a recorded one in bucket, and the write is a replace or has other bytes.
func (w *clientWrite) repeatsETag(bucket clustermap.BucketID, content *object.Object) (bool, error) {
	isReplace := w.isReplace()
	if !isReplace && !content.ContentDigest.IsKnown() {
		return false, nil
	}
	if w.current != nil && w.current.ETag == content.ETag {
		return isReplace || content.ContentDigest.DiffersFrom(w.current.ContentDigest), nil
	}
	w.keyScratch = appendDisplacedETagKey(w.keyScratch[:0], bucket, w.key, content.ETag)
	value, err := w.getValue(w.keyScratch)
	hasDigest := len(value) == len(content.ContentDigest)
	return isReplace && value != nil || hasDigest && content.ContentDigest.DiffersFrom(object.ContentDigest(value)), err
}

// stageDisplacedETag records that the ETag of version ends with this decision.
func (t *transaction) stageDisplacedETag(bucket clustermap.BucketID, key string, version *object.Object) {
	value := unknownDigestValue
	if version.ContentDigest.IsKnown() {
		value = version.ContentDigest[:]
	}
	t.keyScratch = appendDisplacedETagKey(t.keyScratch[:0], bucket, key, version.ETag)
	t.record = appendMutation(t.record, index.KindSetExpiring, t.keyScratch, value)
}
