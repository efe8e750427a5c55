package metadata

import (
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// displacedETagValue is the value of each entry in rangeDisplacedETag, whose key says everything.
var displacedETagValue = msgp.AppendNil(nil)

// stageVersion makes content the key's current version. content.ETag is the tag of its bytes.
func (w *clientWrite) stageVersion(content object.Object) (metadatarpc.Outcome, error) {
	version := &content
	w.stampVersion(version)
	version.WriterJob = w.authorization.Job.GetName()
	var err error
	if version.WriterNumber, err = w.internWriter(w.AccessKeyID); err != nil {
		return metadatarpc.Outcome{}, err
	}
	if w.current != nil {
		if version.ETag, err = w.selectETag(version.ETag); err != nil {
			return metadatarpc.Outcome{}, err
		}
		version.ModifiedAt = max(version.ModifiedAt, w.current.ModifiedAt)
		w.stageOutcome(w.current.Creator.ID, getCreatorOutcome(w.current))
		w.stageDisplacedETag()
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

// selectETag returns the tag of a version that displaces the current one. That is
// contentTag, unless the write is a replace and contentTag could revive a stale If-Match (R28).
func (w *clientWrite) selectETag(contentTag object.ETag) (object.ETag, error) {
	if !w.isReplace() {
		return contentTag, nil
	}
	if isRecent, err := w.isRecentETag(contentTag); !isRecent {
		return contentTag, err
	}
	return object.DeriveOpaqueETag(w.current.ETag, contentTag, w.Object.Creator.ID), nil
}

// isReplace reports whether the write derives from the version that it displaces: it is a patch, or names that ETag.
func (w *clientWrite) isReplace() bool {
	return w.Operation == metadatarpc.OperationPatch || w.Conditions.NamesETag() || w.uploadConditions.NamesETag()
}

// isRecentETag reports whether tag is the key's ETag, or may have been within the outcomes' retention.
func (w *clientWrite) isRecentETag(tag object.ETag) (bool, error) {
	options, historyStart := &w.shard.owner.options, w.bucket.ETagHistoryStart
	if tag == w.current.ETag || historyStart == 0 || w.clusterMap.ClusterTime < historyStart.Add(options.RetryWindow+options.RequestAgeLimit) {
		return true, nil
	}
	w.keyScratch = appendDisplacedETagKey(w.keyScratch[:0], w.bucket.ID, w.key, tag)
	value, err := w.getValue(w.keyScratch)
	return value != nil, err
}

// stageDisplacedETag records that the current version's ETag ends with this write.
func (w *clientWrite) stageDisplacedETag() {
	w.keyScratch = appendDisplacedETagKey(w.keyScratch[:0], w.bucket.ID, w.key, w.current.ETag)
	w.record = appendMutation(w.record, index.KindSetExpiring, w.keyScratch, displacedETagValue)
}
