package s3

import (
	"bytes"
	"errors"
	"io"

	"tenure/internal/object"
)

const patchMediaType = "application/json-patch+json"

var (
	errPatchMediaType = newError(415, "UnsupportedMediaType", "The Content-Type of a PATCH must be %s.", patchMediaType).
				setHeader("Accept-Patch", patchMediaType)
	errPatchWithoutID = newRequestError("A PATCH must have an Idempotency-Key header, so that a retry is not applied twice.")
	errPatchTooLarge  = newError(400, "PatchLimitExceeded", "The patch has more than %d bytes.", object.MaxPatchBytes)
)

// patchObject serves PATCH, which S3 does not have. The key's owner parses and applies the patch.
func patchObject(r *request) error {
	mediaType, _, _ := bytes.Cut(r.getField(fieldContentType), []byte(";"))
	switch {
	case !bytes.EqualFold(bytes.TrimSpace(mediaType), []byte(patchMediaType)):
		return errPatchMediaType
	case len(r.getField(fieldIdempotencyKey)) == 0:
		return errPatchWithoutID
	}
	patch, err := readPatch(r)
	if err != nil {
		return err
	}
	result, err := r.api.PatchObject(&object.PatchInput{Write: r.getWrite(), Patch: patch})
	if detailed, ok := errors.AsType[*object.DetailedError](err); ok {
		refusal := convertError(detailed.Cause)
		return newError(refusal.status, refusal.code, "The patch changed nothing: %s.", detailed.Message)
	}
	if err == nil {
		r.response.addETag(result.ETag)
	}
	return err
}

// readPatch returns the body once its declared digests have matched.
func readPatch(r *request) ([]byte, error) {
	body, err := openPayload(r, true)
	if err == nil {
		err = r.receiveBody(body, object.MaxPatchBytes, errPatchTooLarge)
	}
	if err != nil {
		return nil, err
	}
	if err := r.api.Memory.Grow(body.size); err != nil {
		return nil, err
	}
	// The spare byte lets ReadFull reach the end of the body, where it is verified.
	patch := make([]byte, body.size+1)
	count, _ := io.ReadFull(body, patch)
	r.server.counters.ReceivedBytes.Add(uint64(count))
	if !errors.Is(body.err, io.EOF) {
		return nil, body.err
	}
	return patch[:count], nil
}
