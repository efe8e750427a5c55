package object

import "tenure/internal/platform/errorcode"

// Limits of PATCH.
const (
	MaxPatchBytes      = 256 << 10
	MaxPatchOperations = 1000
	// MaxPatchCopiedBytes limits the total size of the values that one patch moves and copies.
	MaxPatchCopiedBytes = 16 << 20
	// MaxPatchReadBytes limits the total size of the values that one patch compares, copies and removes.
	MaxPatchReadBytes = 64 << 20
	// MaxPatchEnteredBytes limits the total size of the objects and arrays that one patch enters. It admits all those of any document, so only copies can exceed it.
	MaxPatchEnteredBytes = MaxDocumentDepth * (MaxDocumentBytes + MaxPatchBytes)
	// MaxPatchMemoryBytes limits the memory of a document while a patch runs. It admits the largest array or object that a document can hold.
	MaxPatchMemoryBytes = 128 << 20
	// MaxDocumentBytes and MaxDocumentDepth limit the object before a patch, and after each of its operations.
	MaxDocumentBytes = 4 << 20
	MaxDocumentDepth = 100
)

// Definite refusals of a patch. A failed operation "test" is ErrPreconditionFailed.
var (
	ErrMalformedPatch    = errorcode.New("object.malformed_patch", "the body is not an RFC 6902 JSON Patch")
	ErrPatchPathNotFound = errorcode.New("object.patch_path_not_found", "a path of the patch does not exist in the document")
	ErrNotJSON           = errorcode.New("object.not_json", "the object is not a JSON document")
	ErrPatchLimit        = errorcode.New("object.patch_limit", "the patch or the document exceeds a limit")
)

// PatchInput applies an RFC 6902 JSON Patch to an object.
type PatchInput struct {
	Write
	Patch []byte
}

// DetailedError is a sentinel of this package, with a Message for the client that names the cause.
type DetailedError struct {
	Cause   error
	Message string
}

func (e *DetailedError) Error() string { return e.Message }

// Unwrap returns e.Cause.
func (e *DetailedError) Unwrap() error { return e.Cause }
