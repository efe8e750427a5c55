package gateway

import (
	"cmp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// Format 1 derived some request IDs and fingerprints differently. Looking for those costs a lookup or a call at the owner, so only a
// request that may be a retry across that upgrade does it (P4).

// mayHoldFormat1Outcome reports whether bucket, which may be nil, or a deleted one of its name may hold a format-1 outcome of a request
// that arrived at stamp. ETagHistoryStart is the time of the upgrade from format 1, or 0 before it, or far in the past for a later bucket.
func (g *Gateway) mayHoldFormat1Outcome(current *clustermap.Map, bucket *clustermap.Bucket, stamp clustermap.ClusterTime) bool {
	return bucket == nil || len(bucket.Predecessors) > 0 || bucket.ETagHistoryStart == 0 ||
		stamp <= bucket.ETagHistoryStart.Add(g.options.RetryWindow+current.RequestAgeLimit)
}

// includeFormat1 adds the ID of format 1, whose scopes had no upload and part number.
func (g *Gateway) includeFormat1(write *pendingWrite, input *object.Write, scope requestScope) {
	if write.includesFormat1 = true; scope.part.UploadID != "" {
		write.Details.Format1RequestID = g.deriveRequestID(input, requestScope{operation: scope.operation})
	}
}

// findFormat1Input returns input as format 1 fingerprinted it, or nil if that is irrelevant or equals input.
func (write *pendingWrite) findFormat1Input(input *object.Write) *object.Write {
	if !write.includesFormat1 || cmp.Or(input.SentConditions, input.Conditions) == input.Conditions {
		return nil
	}
	sent := *input
	sent.Conditions = input.SentConditions
	return &sent
}

// setFormat1Copy sets write.format1 for a copy whose fingerprints are now current.
func (write *pendingWrite) setFormat1Copy(input object.CopyInput, part object.PartName, current fingerprintPair) {
	if !write.includesFormat1 {
		return
	}
	source := &input.Source
	input.Conditions, source.Key = cmp.Or(input.SentConditions, input.Conditions), cmp.Or(source.Format1Key, source.Key)
	if sent := source.SentConditions; sent != (object.Conditions{}) {
		source.Conditions.IfMatch, source.Conditions.IfNoneMatch = sent.IfMatch, sent.IfNoneMatch
	}
	if format1 := computeCopyFingerprints(input, part); format1 != current {
		write.format1 = format1
	}
}

// findFormat1Outcome returns nil unless the request has an outcome that matches write.format1 or its current fingerprint.
// No owner records a format-1 fingerprint any more, so that answer stays true for those.
func (g *Gateway) findFormat1Outcome(write *pendingWrite) (*metadatarpc.Reply, error) {
	query := *write
	query.Details = new(*query.ensureDetails())
	query.Format3Fingerprint, query.Details.UndatedFingerprint, query.format1 = write.format1.dated, write.format1.undated, fingerprintPair{}
	outcome, err := g.replayOutcome(&query, nil)
	switch {
	case outcome.Status == metadatarpc.StatusUndecided || outcome.Status == metadatarpc.StatusRequestMismatch:
		return nil, nil
	case outcome.Status == 0:
		return nil, err
	}
	return &metadatarpc.Reply{Outcome: outcome}, nil
}
