package gateway

import (
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// PatchObject has the owner of the key apply a JSON Patch to its current version (R29).
func (g *Gateway) PatchObject(input *object.PatchInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPatch, requestScope{operation: object.NamePatch}, int64(len(input.Patch)))
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	write.Details = &metadatarpc.WriteDetails{Patch: input.Patch}
	write.Object.Creator.Fingerprint = computeFingerprint(&input.Write, nil, input.Patch)
	outcome, err := g.commitWrite(write)
	if outcome.Message != "" {
		err = &object.DetailedError{Cause: err, Message: outcome.Message}
	}
	return outcome.Result, err
}
