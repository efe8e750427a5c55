package gateway

import (
	"fmt"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// CreateUpload begins a multipart upload, whose completion input.Conditions apply to.
// Upload IDs sort by the time of their creation.
func (g *Gateway) CreateUpload(input *object.Write, attributes object.Attributes) (string, error) {
	write, err := g.beginWrite(input, metadatarpc.OperationCreateUpload, requestScope{operation: nameCreateUpload}, 0)
	if err != nil {
		return "", err
	}
	defer write.permit.Release()
	runtime := g.endpoint.Runtime
	write.Details = &metadatarpc.WriteDetails{
		UploadID: fmt.Sprintf("%012x%016x%016x", runtime.GetWallTime().UnixMilli()&(1<<48-1), runtime.Random(), runtime.Random()),
	}
	write.Object.Attributes = attributes
	// The fingerprint omits the conditions, as in format 1. The owner compares them with the upload's.
	write.Object.Creator.Fingerprint = computeFingerprint(&object.Write{Name: input.Name}, attributes.Headers, []byte(attributes.Checksum.Algorithm))
	outcome, err := g.commitWrite(write)
	return outcome.UploadID, err
}

// UploadPart stores a part from a request body.
func (g *Gateway) UploadPart(input *object.PartInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPutPart, requestScope{operation: namePutPart, part: input.PartName}, input.Size)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	if err := g.storeBody(write, input.Body, input.Size); err != nil {
		return object.WriteResult{}, err
	}
	write.Object.Creator.Fingerprint = computeBodyFingerprint(&input.Write, nil, write.Object.ETag, input.PartName)
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// CompleteUpload joins the listed parts into an object, if the conditions hold at that moment.
func (g *Gateway) CompleteUpload(input *object.CompleteInput) (object.WriteResult, error) {
	scope := requestScope{operation: nameCompleteUpload, part: object.PartName{UploadID: input.UploadID}}
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationCompleteUpload, scope, 0)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	write.Details.Parts, write.Details.HasClientID = input.Parts, input.IdempotencyKey != ""
	write.Object.Size, write.Object.Attributes.Checksum = input.ExpectedSize, input.ExpectedChecksum
	write.Object.Creator.Fingerprint = computeFingerprint(&input.Write, nil, encodeCompletionContent(input))
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// AbortUpload removes an upload and its parts.
func (g *Gateway) AbortUpload(input *object.Write, uploadID string) error {
	write, err := g.beginWrite(input, metadatarpc.OperationAbortUpload, requestScope{operation: nameAbortUpload, part: object.PartName{UploadID: uploadID}}, 0)
	if err != nil {
		return err
	}
	defer write.permit.Release()
	write.Object.Creator.Fingerprint = computeFingerprint(input, nil, []byte(uploadID))
	_, err = g.commitWrite(write)
	return err
}

// ListParts returns an upload, and the first limit of its parts after afterNumber.
func (g *Gateway) ListParts(input object.LookupInput, uploadID string, afterNumber int32, limit int) (*object.Upload, []object.Part, bool, error) {
	request := &metadatarpc.Request{
		PartList: &metadatarpc.PartList{UploadID: uploadID, AfterNumber: afterNumber, Limit: limit}, Client: input.Client, Authorization: input.Authorization,
	}
	if limit > 0 { // Without parts, the call is a step of a write.
		request.Permit = &flow.Permit{Tenant: flow.Tenant{AccessKey: input.AccessKeyID, Bucket: input.Bucket}, Cost: 1 + limit/listPartsPerCost}
	}
	reply, err := g.callOwner(input.Name, request)
	if err == nil {
		err = reply.Status.GetError()
	}
	if err != nil {
		return nil, nil, false, err
	}
	return &reply.Page.Upload, reply.Page.Parts, reply.Page.Truncated, nil
}
