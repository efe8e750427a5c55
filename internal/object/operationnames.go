package object

// OperationName is the part of a request ID's scope that names the operation. Stored request IDs depend on its values.
type OperationName string

// The operations that have outcomes at an owner.
const (
	NamePut            OperationName = "put"
	NameCopy           OperationName = "copy"
	NamePutPart        OperationName = "put-part"
	NameCopyPart       OperationName = "copy-part"
	NamePatch          OperationName = "patch"
	NameDelete         OperationName = "delete"
	NameDeleteBatch    OperationName = "delete-batch"
	NameCreateUpload   OperationName = "create-upload"
	NameCompleteUpload OperationName = "complete-upload"
	NameAbortUpload    OperationName = "abort-upload"
	NameCreateBucket   OperationName = "create-bucket"
)
