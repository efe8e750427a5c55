package object

import "tenure/internal/platform/rpc"

// Definite refusals. The request had no effect.
var (
	ErrNoSuchKey          = rpc.NewError("object.no_such_key", "the key does not exist")
	ErrNoSuchBucket       = rpc.NewError("object.no_such_bucket", "the bucket does not exist")
	ErrBucketExists       = rpc.NewError("object.bucket_exists", "the bucket already exists")
	ErrBucketNotEmpty     = rpc.NewError("object.bucket_not_empty", "the bucket is not empty")
	ErrTooManyBuckets     = rpc.NewError("object.too_many_buckets", "the cluster has reached its bucket limit")
	ErrPreconditionFailed = rpc.NewError("object.precondition_failed", "the precondition does not hold")
	ErrSourcePrecondition = rpc.NewError("object.source_precondition", "the precondition on the copy source does not hold")
	ErrRequestMismatch    = rpc.NewError("object.request_mismatch", "the request ID was used with other parameters")
	ErrCreateOnly         = rpc.NewError("object.create_only", "a create-only rule forbids overwriting or deleting the key")
	ErrConditionRequired  = rpc.NewError("object.condition_required", "a write rule requires If-Match or If-None-Match for the key")
	ErrNoSuchUpload       = rpc.NewError("object.no_such_upload", "the multipart upload does not exist")
	ErrInvalidPart        = rpc.NewError("object.invalid_part", "a listed part does not exist, or has another ETag or checksum")
	ErrPartTooSmall       = rpc.NewError("object.part_too_small", "a part other than the last is smaller than 5 MiB")
	ErrTooLarge           = rpc.NewError("object.too_large", "the object or part exceeds the size limit")
	ErrInvalidRange       = rpc.NewError("object.invalid_range", "the range is outside the copy source")
	ErrChecksumMismatch   = rpc.NewError("object.checksum_mismatch", "the object's checksum or size differs from the expected value")
)

// ErrUnavailable means that the request may or may not have taken effect, and
// should be retried with the same request ID.
var ErrUnavailable = rpc.NewError("object.unavailable", "the key is temporarily unavailable")

// ErrSuperseded means that the version being read was replaced, and its bytes are gone.
var ErrSuperseded = rpc.NewError("object.superseded", "the version was replaced and its space reclaimed")
