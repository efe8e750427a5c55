package metadatarpc

import "tenure/internal/object"

// EvaluateConditions returns StatusOK, or the refusal of a write with conditions. current is nil for an absent key.
func EvaluateConditions(conditions object.Conditions, current *object.Object) Status {
	switch {
	case conditions.IfMatch != "" && current == nil:
		return StatusNoSuchKey
	case conditions.IfMatch != "" && !current.ETag.Matches(conditions.IfMatch),
		conditions.IfNoneMatch != "" && current != nil && current.ETag.Matches(conditions.IfNoneMatch):
		return StatusPreconditionFailed
	}
	return StatusOK
}
