package gateway

import (
	"fmt"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// CreateUpload begins a multipart upload. Upload IDs sort by the time of their creation.
func (g *Gateway) CreateUpload(input *object.Write, attributes object.Attributes) (string, error) {
	write, err := g.beginWrite(input, nameCreateUpload, metadatarpc.OperationCreateUpload)
	if err != nil {
		return "", err
	}
	runtime := g.endpoint.Runtime
	write.Details = &metadatarpc.WriteDetails{
		UploadID: fmt.Sprintf("%012x%016x%016x", runtime.GetWallTime().UnixMilli()&(1<<48-1), runtime.Random(), runtime.Random()),
	}
	write.Object.Attributes = attributes
	write.Object.Creator.Fingerprint = computeFingerprint(input, attributes.Headers, []byte(attributes.Checksum.Algorithm))
	outcome, err := g.commitWrite(write)
	return outcome.UploadID, err
}

// CompleteUpload joins the listed parts into an object, if the conditions hold at that moment.
func (g *Gateway) CompleteUpload(input *object.CompleteInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, nameCompleteUpload, metadatarpc.OperationCompleteUpload)
	if err != nil {
		return object.WriteResult{}, err
	}
	write.Details = &metadatarpc.WriteDetails{UploadID: input.UploadID, Parts: input.Parts}
	write.Object.Size, write.Object.Attributes.Checksum = input.ExpectedSize, input.ExpectedChecksum
	write.Object.Creator.Fingerprint = computeFingerprint(&input.Write, nil, encodeCompletionContent(input))
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// AbortUpload removes an upload and its parts.
func (g *Gateway) AbortUpload(input *object.Write, uploadID string) error {
	write, err := g.beginWrite(input, nameAbortUpload, metadatarpc.OperationAbortUpload)
	if err != nil {
		return err
	}
	write.Details = &metadatarpc.WriteDetails{UploadID: uploadID}
	write.Object.Creator.Fingerprint = computeFingerprint(input, nil, []byte(uploadID))
	_, err = g.commitWrite(write)
	return err
}

// ListParts returns an upload, and the first limit of its parts after afterNumber.
func (g *Gateway) ListParts(name object.Name, uploadID string, afterNumber int32, limit int) (*object.Upload, []object.Part, bool, error) {
	reply, err := g.callOwner(name, &metadatarpc.Request{PartList: &metadatarpc.PartList{UploadID: uploadID, AfterNumber: afterNumber, Limit: limit}})
	if err == nil {
		err = reply.Status.GetError()
	}
	if err != nil {
		return nil, nil, false, err
	}
	return &reply.Page.Upload, reply.Page.Parts, reply.Page.Truncated, nil
}
