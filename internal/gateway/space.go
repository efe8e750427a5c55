package gateway

import (
	"errors"
	"fmt"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// maxDiscardedBytes is the size up to which reading a body costs less than asking the owner whether it is needed.
const maxDiscardedBytes = 1 << 20

// discardBody prepares write for its owner after the store has refused the body with cause. A request that is a retry, or whose
// condition fails, has an answer that needs no space (R15). The body is read for its fingerprint, and the pointer names
// volume 0, which no map lists. So the owner gives that answer if there is one, and otherwise rejects the pointer (R19).
func (g *Gateway) discardBody(write *pendingWrite, body io.Reader, size int64, cause error) error {
	if size > maxDiscardedBytes && g.needsSpace(write) {
		return cause
	}
	if _, err := io.Copy(io.Discard, body); err != nil {
		return fmt.Errorf("read the body: %w", err)
	}
	write.Object.Pieces, write.spaceErr = []object.Piece{{Length: size}}, cause
	return nil
}

// needsSpace reports whether write is known to have no outcome, and no condition that fails.
func (g *Gateway) needsSpace(write *pendingWrite) bool {
	query := *write
	query.Operation, query.request.Write = metadatarpc.OperationFindOutcome, &query.Write
	if reply, err := g.sendWrite(&query); err != nil || reply.Status != metadatarpc.StatusUndecided {
		return false
	}
	if write.Operation == metadatarpc.OperationPutPart {
		return true
	}
	_, err := g.HeadObject(write.name)
	return errors.Is(err, object.ErrNoSuchKey) && write.Conditions.IfMatch == ""
}
