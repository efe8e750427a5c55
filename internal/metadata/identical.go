package metadata

import (
	"slices"

	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// mayBeIdentical reports whether the write is a put without a condition that can differ from the current version only in its bytes.
func (w *clientWrite) mayBeIdentical() bool {
	put, current := &w.Object, w.current
	// An ETag with a suffix is no MD5 of the body, and so proves no difference.
	return w.Operation == metadatarpc.OperationPut && w.Conditions == object.Conditions{} && put.Size == current.Size &&
		(current.ETag.Suffix != 0 || put.ETag == current.ETag) &&
		slices.Equal(omitDefaultContentType(put.Attributes.Headers), omitDefaultContentType(current.Attributes.Headers))
}

// omitDefaultContentType returns headers without the one that a read cannot distinguish from its absence, and that a copy between stores therefore gains.
func omitDefaultContentType(headers []object.Header) []object.Header {
	if index := slices.Index(headers, object.Header{Name: "content-type", Value: object.DefaultContentType}); index >= 0 {
		return slices.Concat(headers[:index], headers[index+1:])
	}
	return headers
}

// decideIdenticalPut decides a put that mayBeIdentical, and that only a create-only rule refuses (R31).
// Two bodies can be made to share an MD5, so it needs the gateway's comparison of the bytes.
func (w *clientWrite) decideIdenticalPut() metadatarpc.Outcome {
	isCompared := w.Details != nil && w.Details.ComparedVersion == metadatarpc.GetVersionID(w.current)
	switch {
	case isCompared && !w.Details.HasEqualBytes:
		return w.recordStatus(metadatarpc.StatusCreateOnly)
	case !w.acceptsPieces(w.Object.Pieces):
		return metadatarpc.Outcome{Status: metadatarpc.StatusVolumeRejected}
	case !isCompared:
		return metadatarpc.Outcome{Status: metadatarpc.StatusNeedsComparison}
	}
	// The version keeps its creator, so that racing puts do not invalidate each other's comparisons.
	version := *w.current
	version.Pieces, version.WrittenAt = w.Object.Pieces, max(version.WrittenAt, w.getWriteTime(w.bucket, w.BegunAt))
	w.stageValue(index.KindSet, w.getObjectKey(w.bucket.ID, w.key), &version)
	result := object.WriteResult{ETag: version.ETag, ModifiedAt: version.ModifiedAt, Checksum: w.Object.Attributes.Checksum}
	return w.recordOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusOK, Result: result})
}
