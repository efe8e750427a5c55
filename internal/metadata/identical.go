package metadata

import (
	"slices"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// mayBeIdentical reports whether the write has no condition, and content can differ from the current version only in its bytes.
func (w *clientWrite) mayBeIdentical(content *object.Object) bool {
	return !w.hasConditions() && w.mayHaveEqualBytes(content) &&
		slices.Equal(omitDefaultContentType(content.Attributes.Headers), omitDefaultContentType(w.current.Attributes.Headers))
}

func (w *clientWrite) hasConditions() bool {
	return w.Conditions != object.Conditions{} || w.uploadConditions != object.Conditions{}
}

// mayHaveEqualBytes compares content with the current version. An ETag with a suffix is no MD5 of the body, and so proves no difference.
func (w *clientWrite) mayHaveEqualBytes(content *object.Object) bool {
	current := w.current
	return content.Size == current.Size && (current.ETag.Suffix != 0 || content.ETag.Suffix != 0 || content.ETag == current.ETag)
}

// checkContent is checkConditions for a write of content. isIdentical is set if only a create-only rule
// refuses the write, and content mayBeIdentical. The status is then StatusOK, and the caller must prove that the bytes are equal (R31).
func (w *clientWrite) checkContent(content *object.Object) (status metadatarpc.Status, isIdentical bool) {
	if status = w.checkConditions(); w.hasAddressedContent() {
		return w.checkAddressedContent(content, status)
	} else if status == metadatarpc.StatusCreateOnly && w.mayBeIdentical(content) {
		return metadatarpc.StatusOK, true
	}
	return status, false
}

// omitDefaultContentType returns headers without the one that a read cannot distinguish from its absence, and that a copy between stores therefore gains.
func omitDefaultContentType(headers []object.Header) []object.Header {
	if index := slices.Index(headers, object.Header{Name: "content-type", Value: object.DefaultContentType}); index >= 0 {
		return slices.Concat(headers[:index], headers[index+1:])
	}
	return headers
}

// getComparison returns StatusOK or StatusCreateOnly if the gateway has compared the write's bytes with those of the current
// version, and otherwise StatusNeedsComparison. Two bodies can be made to share an MD5. parts is zero unless the write is a completion.
func (w *clientWrite) getComparison(parts metadatarpc.PartsDigest) metadatarpc.Status {
	isCompared := w.Details != nil && w.Details.ComparedVersion == metadatarpc.GetVersionID(w.current)
	switch {
	case w.Operation == metadatarpc.OperationRewrite: // decideRewrite has checked that the body is a copy of the current version.
		return metadatarpc.StatusOK
	case w.hasAddressedContent() && w.current.ContentCheck == object.ContentMatches: // Both bodies have the SHA-256 in the key.
		return metadatarpc.StatusOK
	case !isCompared || w.Details.ComparedParts != parts:
		return metadatarpc.StatusNeedsComparison
	case w.Details.HasEqualBytes:
		return metadatarpc.StatusOK
	}
	return metadatarpc.StatusCreateOnly
}

// decideIdenticalPut decides a put for which checkContent has set isIdentical.
func (w *clientWrite) decideIdenticalPut() metadatarpc.Outcome {
	switch status := w.getComparison(metadatarpc.PartsDigest{}); {
	case status == metadatarpc.StatusCreateOnly:
		return w.recordStatus(status)
	case !w.acceptsOwnPieces():
		return metadatarpc.Outcome{Status: metadatarpc.StatusVolumeRejected}
	case status != metadatarpc.StatusOK:
		return metadatarpc.Outcome{Status: status}
	}
	return w.stageIdentical(&w.Object)
}

// stageIdentical points the current version to the pieces of content, which has the same bytes, and restarts its age.
// The version keeps its creator, so that racing writes do not invalidate each other's comparisons.
func (w *clientWrite) stageIdentical(content *object.Object) metadatarpc.Outcome {
	version := *w.current
	version.Pieces, version.WrittenAt = content.Pieces, max(version.WrittenAt, w.getWriteTime(w.bucket, w.BegunAt))
	if content.ContentCheck == object.ContentMatches {
		version.ContentCheck = object.ContentMatches
	}
	w.stageObject(w.getObjectKey(w.bucket.ID, w.key), &version)
	result := object.WriteResult{ETag: version.ETag, ModifiedAt: version.ModifiedAt, Checksum: content.Attributes.Checksum}
	return w.recordOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusOK, Result: result})
}
