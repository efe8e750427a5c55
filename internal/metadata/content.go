package metadata

import (
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// hasAddressedContent reports whether the write brings new bytes to a key under a content-addressed rule. A copy of a key onto itself brings none.
func (w *clientWrite) hasAddressedContent() bool {
	return (w.Operation == metadatarpc.OperationPut || w.Operation == metadatarpc.OperationCompleteUpload) && w.bucket.IsContentAddressed(w.key)
}

// checkAddressedContent is checkContent for a write that hasAddressedContent. status is the result of checkConditions.
// Only the owner's map says whether the rule applies, so it asks a gateway that has not checked the bytes (R41).
func (w *clientWrite) checkAddressedContent(content *object.Object, status metadatarpc.Status) (_ metadatarpc.Status, isIdentical bool) {
	switch isRepeat := status == metadatarpc.StatusCreateOnly && !w.hasConditions(); {
	case status != metadatarpc.StatusOK && !isRepeat:
		return status, false
	case content.ContentCheck == object.ContentDiffers || !object.IsContentAddress(w.key):
		return metadatarpc.StatusContentMismatch, false
	case content.ContentCheck != object.ContentMatches:
		return metadatarpc.StatusNeedsContentCheck, false
	case isRepeat && w.mayHaveEqualBytes(content): // The stored headers stay, whichever client repeats the blob.
		return metadatarpc.StatusOK, true
	}
	return status, false
}

// getPartsCheck returns the gateway's check of a completion's bytes, unless a part has been replaced since the gateway read it.
func (w *clientWrite) getPartsCheck(parts metadatarpc.PartsDigest) object.ContentCheck {
	if w.Details.CheckedParts != parts {
		return object.ContentUnchecked
	}
	return w.Object.ContentCheck
}

// refuseContent answers a write for which checkContent or getComparison has returned status.
func (w *clientWrite) refuseContent(status metadatarpc.Status) metadatarpc.Outcome {
	if !status.IsFinal() {
		return metadatarpc.Outcome{Status: status}
	}
	return w.recordStatus(status)
}
