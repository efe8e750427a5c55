package api

import (
	"cmp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// checkUploadID refuses the empty ID, which the Store takes for an operation without an upload. No upload has it, so the refusal needs no record.
func checkUploadID(id string) error {
	if id == "" {
		return object.ErrNoSuchUpload
	}
	return nil
}

// CreateUpload begins a multipart upload, whose completion input.Conditions apply to.
func (r *Request) CreateUpload(input *object.Write, attributes object.Attributes) (uploadID string, err error) {
	if err := r.authorizeWrite(input); err != nil {
		return "", err
	}
	return r.service.store.CreateUpload(input, attributes)
}

// UploadPart stores a part from input.Body.
func (r *Request) UploadPart(input *object.PartInput) (object.WriteResult, error) {
	if err := cmp.Or(r.authorizeWrite(&input.Write), checkUploadID(input.UploadID)); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.UploadPart(input)
}

// UploadPartCopy stores a range of the current version of input.Source as a part.
func (r *Request) UploadPartCopy(input *object.PartCopyInput) (object.WriteResult, error) {
	if err := cmp.Or(r.authorizeCopy(&input.Write, &input.Source), checkUploadID(input.UploadID)); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.UploadPartCopy(input)
}

// CompleteUpload joins the listed parts into an object, if the conditions hold at that moment.
func (r *Request) CompleteUpload(input *object.CompleteInput) (object.WriteResult, error) {
	if err := cmp.Or(r.authorizeWrite(&input.Write), checkUploadID(input.UploadID)); err != nil {
		return object.WriteResult{}, err
	}
	return r.service.store.CompleteUpload(input)
}

// AbortUpload removes an upload and its parts.
func (r *Request) AbortUpload(input *object.Write, uploadID string) error {
	if err := cmp.Or(r.authorizeWrite(input), checkUploadID(uploadID)); err != nil {
		return err
	}
	return r.service.store.AbortUpload(input, uploadID)
}

// ListParts returns an upload of name, and the first limit of its parts after afterNumber. It returns at least one if it has any.
func (r *Request) ListParts(name object.Name, uploadID string, afterNumber int32, limit int) (*object.Upload, []object.Part, bool, error) {
	input, err := r.authorizeLookup(clustermap.PermitRead, name)
	if err != nil {
		return nil, nil, false, err
	}
	return r.service.store.ListParts(input, uploadID, afterNumber, max(limit, 1)) // The store admits no call with a limit of 0.
}
