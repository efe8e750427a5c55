package object

import (
	"fmt"

	"tenure/internal/platform/errorcode"
)

// Definite refusals. The request had no effect.
var (
	ErrNoSuchKey          = errorcode.New("object.no_such_key", "the key does not exist")
	ErrNoSuchBucket       = errorcode.New("object.no_such_bucket", "the bucket does not exist")
	ErrBucketExists       = errorcode.New("object.bucket_exists", "the bucket already exists")
	ErrBucketNotEmpty     = errorcode.New("object.bucket_not_empty", "the bucket is not empty")
	ErrTooManyBuckets     = errorcode.New("object.too_many_buckets", "the cluster has reached its bucket limit")
	ErrPreconditionFailed = errorcode.New("object.precondition_failed", "the precondition does not hold")
	ErrSourcePrecondition = errorcode.New("object.source_precondition", "the precondition on the copy source does not hold")
	ErrRequestMismatch    = errorcode.New("object.request_mismatch", "the request ID was used with other parameters")
	ErrCreateOnly         = errorcode.New("object.create_only", "a create-only rule forbids overwriting or deleting the key")
	ErrConditionRequired  = errorcode.New("object.condition_required", "a write rule requires If-Match or If-None-Match for the key")
	ErrContentMismatch    = errorcode.New("object.content_mismatch", "a content-addressed rule requires that the key ends with the SHA-256 of the body")
	ErrCredentialsExpired = errorcode.New("object.credentials_expired", "the credentials expired while the request was in progress")
	ErrAccessRevoked      = errorcode.New("object.access_revoked", "the permission was revoked while the request was in progress")
	ErrQuotaExceeded      = errorcode.New("object.quota_exceeded", "the write would exceed the bucket's quota")
	ErrNoSuchUpload       = errorcode.New("object.no_such_upload", "the multipart upload does not exist")
	ErrInvalidPart        = errorcode.New("object.invalid_part", "a listed part does not exist, or has another ETag or checksum")
	ErrPartTooSmall       = errorcode.New("object.part_too_small", "a part other than the last is smaller than 5 MiB")
	ErrTooLarge           = errorcode.New("object.too_large", "the object or part exceeds the size limit")
	ErrInvalidRange       = errorcode.New("object.invalid_range", "the range is outside the copy source")
	ErrChecksumMismatch   = errorcode.New("object.checksum_mismatch", "the object's checksum or size differs from the expected value")
)

// ErrUnavailable means that the request may or may not have taken effect, and
// should be retried with the same request ID.
var ErrUnavailable = errorcode.New("object.unavailable", "the key is temporarily unavailable")

// ErrOverloaded means that the gateway refused this attempt because the load exceeds the capacity. It is no outcome, and is not recorded (R15).
var ErrOverloaded = errorcode.New("object.overloaded", "the load exceeds the cluster's capacity")

// ErrClientGone means that the request was given up because its Client is gone. A write may still take effect.
var ErrClientGone = fmt.Errorf("%w: the client has closed its connection", ErrUnavailable)

// ErrTooManyAbsentBuckets means that the bucket does not exist, and that the map has no space to record that refusal (R15).
var ErrTooManyAbsentBuckets = fmt.Errorf("%w: too many absent buckets were written to", ErrUnavailable)

// ErrInsufficientStorage means that this attempt was not stored for lack of space. It is no outcome: a retry may succeed.
var ErrInsufficientStorage = errorcode.New("object.insufficient_storage", "the cluster has no free space")

// ErrDataLost means that no server can supply a version's bytes, except one that is declared lost (R2).
var ErrDataLost = errorcode.New("object.data_lost", "the data is lost with the servers that held it")

// ErrSuperseded means that the version being read was replaced, and its bytes are gone.
var ErrSuperseded = errorcode.New("object.superseded", "the version was replaced and its space reclaimed")

// SettingsError is the definite refusal of a change of a bucket or its rules that is invalid or exceeds a limit.
type SettingsError struct{ Reason string }

func (e *SettingsError) Error() string { return e.Reason }
