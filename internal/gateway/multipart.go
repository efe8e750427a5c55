package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// CreateUpload begins a multipart upload, whose completion input.Conditions apply to.
// Upload IDs sort by the time of their creation.
func (g *Gateway) CreateUpload(input *object.Write, attributes object.Attributes) (string, error) {
	write, err := g.beginWrite(input, metadatarpc.OperationCreateUpload, requestScope{operation: object.NameCreateUpload}, 0)
	if err != nil {
		return "", err
	}
	defer write.permit.Release()
	runtime := g.endpoint.Runtime
	write.Details = &metadatarpc.WriteDetails{
		UploadID: fmt.Sprintf("%012x%016x%016x", runtime.GetWallTime().UnixMilli()&(1<<48-1), runtime.Random(), runtime.Random()),
	}
	write.Object.Attributes = attributes
	write.setFingerprint(computeFingerprint(&object.Write{Name: input.Name}, attributes.Headers, []byte(attributes.Checksum.Algorithm)),
		appendChecksum(appendStrings(nil, input.Conditions.IfMatch, input.Conditions.IfNoneMatch), attributes.Checksum))
	outcome, err := g.commitWrite(write)
	return outcome.UploadID, err
}

// UploadPart stores a part from a request body.
func (g *Gateway) UploadPart(input *object.PartInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPutPart, requestScope{operation: object.NamePutPart, part: input.PartName}, input.Size)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	if err := g.applyUploadAlgorithm(write, input); err != nil {
		return object.WriteResult{}, err
	}
	if err := g.storeBody(write, input.Body, input.Size); err != nil {
		return object.WriteResult{}, err
	}
	// The part's own checksum is omitted: a retry after the upload's end computes none with the upload's algorithm.
	write.setFingerprint(computeBodyFingerprint(&input.Write, nil, write.Object.ETag, input.PartName), binary.AppendUvarint(nil, input.Body.GetFingerprint()))
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// applyUploadAlgorithm asks the owner under the permit of write, so a part that the flow control refuses costs the owner nothing.
func (g *Gateway) applyUploadAlgorithm(write *pendingWrite, input *object.PartInput) error {
	if input.RequireChecksum == nil || write.isRefused() {
		return nil
	}
	upload, _, _, err := g.ListParts(object.LookupInput{Name: input.Name, Client: input.Client}, input.UploadID, 0, 0)
	switch {
	case errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrNoSuchBucket):
		return nil // Only the owner may refuse the part for that, since it may hold the request's outcome (R15).
	case err != nil:
		return err
	}
	write.needsCRCs = upload.Attributes.Checksum.Algorithm == ""
	return input.RequireChecksum(upload.Attributes.Checksum.Algorithm)
}

// CompleteUpload joins the listed parts into an object, if the conditions hold at that moment.
func (g *Gateway) CompleteUpload(input *object.CompleteInput) (object.WriteResult, error) {
	scope := requestScope{operation: object.NameCompleteUpload, part: object.PartName{UploadID: input.UploadID}}
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationCompleteUpload, scope, 0)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	write.Details.Parts, write.Details.HasClientID, write.startProgress = input.Parts, write.mayBeRetry, input.StartProgress
	write.Object.Size, write.Object.Attributes.Checksum = input.ExpectedSize, input.ExpectedChecksum
	write.setFingerprint(computeFingerprint(&input.Write, nil, encodeCompletionContent(input)), encodeExpectations(input))
	if sent := write.findFormat1Input(&input.Write); sent != nil {
		write.format1.dated = computeFingerprint(sent, nil, encodeCompletionContent(input))
	}
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// AbortUpload removes an upload and its parts.
func (g *Gateway) AbortUpload(input *object.Write, uploadID string) error {
	write, err := g.beginWrite(input, metadatarpc.OperationAbortUpload,
		requestScope{operation: object.NameAbortUpload, part: object.PartName{UploadID: uploadID}}, 0)
	if err != nil {
		return err
	}
	defer write.permit.Release()
	write.setFingerprint(computeFingerprint(input, nil, []byte(uploadID)), nil)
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
	page, err := g.readPartPage(input.Name, request)
	if err != nil {
		return nil, nil, false, err
	}
	return &page.Upload, page.Parts, page.Truncated, nil
}

// readPartPage sends request, which has a PartList, to the owner of name.
func (g *Gateway) readPartPage(name object.Name, request *metadatarpc.Request) (*metadatarpc.Page, error) {
	reply, err := g.callOwner(name, request)
	if err != nil {
		return nil, err
	}
	return reply.Page, reply.Status.GetError()
}
