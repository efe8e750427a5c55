package metadata

import (
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// checkConditions evaluates the conditions of the request and of its upload, and then the bucket's write rules.
func (w *clientWrite) checkConditions() metadatarpc.Status {
	for _, conditions := range [...]object.Conditions{w.Conditions, w.uploadConditions} {
		if status := metadatarpc.EvaluateConditions(conditions, w.current); status != metadatarpc.StatusOK {
			return status
		}
	}
	administrativeDelete := w.Administrator && w.Operation == metadatarpc.OperationDelete &&
		!w.clusterMap.IsRevoked(w.authorization, clustermap.PermitAdministrator, w.bucket.Name, w.key)
	isBlind := !isGuarded(w.Conditions) && !isGuarded(w.uploadConditions)
	// StatusCreateOnly means that no other rule refuses the write, which checkContent relies on.
	status := metadatarpc.StatusOK
	for _, rule := range w.bucket.WriteRules {
		switch kind := rule.FindKind(w.key); {
		case kind == 0:
		case kind.ForbidsOverwrites():
			if w.current != nil && !administrativeDelete {
				status = metadatarpc.StatusCreateOnly
			}
		case isBlind && (kind != clustermap.RulePatchOrConditional || w.Operation != metadatarpc.OperationPatch):
			return metadatarpc.StatusConditionRequired
		}
	}
	return status
}

// isGuarded reports whether conditions name the state that a write expects.
// "If-Match: *" and "If-None-Match: <etag>" pass against versions that the client has never seen.
func isGuarded(conditions object.Conditions) bool {
	return conditions.IfNoneMatch == "*" || conditions.IfMatch != "" && !strings.Contains(conditions.IfMatch, "*")
}

// isConditionRefusal reports whether a precondition or a write rule caused status.
func (w *clientWrite) isConditionRefusal(status metadatarpc.Status) bool {
	switch status {
	case metadatarpc.StatusPreconditionFailed, metadatarpc.StatusSourcePrecondition, metadatarpc.StatusCreateOnly, metadatarpc.StatusConditionRequired,
		metadatarpc.StatusContentMismatch:
		return true
	case metadatarpc.StatusNoSuchKey:
		return w.current == nil && (w.Conditions.IfMatch != "" || w.uploadConditions.IfMatch != "")
	}
	return false
}
