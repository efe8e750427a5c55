package gateway

import (
	"errors"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// CheckOutcome returns input.Denial, which must be set, unless the request ID of input has an outcome for operation.
// So a sender without the permission is refused before its body is read, unless it may be retrying a decided write (R15).
func (g *Gateway) CheckOutcome(input *object.Write, operation object.OperationName, part object.PartName) error {
	write, err := g.beginWrite(input, metadatarpc.OperationFindOutcome, requestScope{operation: operation, part: part}, 0)
	if err != nil {
		return err
	}
	defer write.permit.Release()
	// The query has no fingerprint, so it differs from every recorded one.
	if _, err = g.commitWrite(write); errors.Is(err, object.ErrRequestMismatch) {
		return nil
	}
	return err
}
