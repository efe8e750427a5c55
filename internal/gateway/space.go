package gateway

import (
	"errors"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// maxDiscardedBytes is the size up to which reading a body costs less than asking the owner whether it is needed.
const maxDiscardedBytes = 1 << 20

// discardBody prepares write for its owner after the store has refused the body with cause. A request that is a retry, or whose
// condition fails, has an answer that needs no space (R15). The body is read for its fingerprint.
func (g *Gateway) discardBody(write *pendingWrite, body io.Reader, size int64, cause error) error {
	if size > maxDiscardedBytes && g.needsSpace(write) {
		return cause
	}
	write.omitBody(size, cause) // storeBody corrects an unknown size.
	return drainBody(body)
}

// needsSpace reports whether write is known to have no outcome, and no condition that fails.
func (g *Gateway) needsSpace(write *pendingWrite) bool {
	if outcome, _ := g.replayOutcome(write, nil); outcome.Status != metadatarpc.StatusUndecided {
		return false
	}
	if write.Operation == metadatarpc.OperationPutPart {
		return true
	}
	_, err := g.HeadObject(write.name)
	return errors.Is(err, object.ErrNoSuchKey) && write.Conditions.IfMatch == ""
}
