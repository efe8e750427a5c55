package s3

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/traffic"
	"tenure/internal/object"
)

// apiError is an S3 error response. It is immutable.
type apiError struct {
	status  int
	code    string
	message string
	// details are further elements of the error document.
	details []object.Header
	// header is added to the response, unless its name is empty.
	header object.Header
	// prepared is nil, or the result of appendDocumentStart.
	prepared []byte
	// reason is not set for RefusalAccessDenied, which follows from status.
	reason traffic.RefusalReason
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

func newError(status int, code, format string, arguments ...any) *apiError {
	return &apiError{status: status, code: code, message: fmt.Sprintf(format, arguments...)}
}

func newArgumentError(format string, arguments ...any) *apiError {
	return newError(400, "InvalidArgument", format, arguments...)
}

func newRequestError(format string, arguments ...any) *apiError {
	return newError(400, "InvalidRequest", format, arguments...)
}

func newUnimplementedError(format string, arguments ...any) *apiError {
	return newError(501, "NotImplemented", format, arguments...)
}

func newHeaderError(name string) *apiError {
	quoted := strconv.QuoteToASCII(name)
	return newUnimplementedError("The header %s, with the given value, is not implemented for this operation.", quoted).
		addDetail("Header", quoted[1:len(quoted)-1])
}

func (e apiError) addDetail(name, value string) *apiError {
	e.details, e.prepared = append(slices.Clip(e.details), object.Header{Name: name, Value: value}), nil
	return &e
}

func (e apiError) setHeader(name, value string) *apiError {
	e.header = object.Header{Name: name, Value: value}
	return &e
}

var (
	errSignatureMismatch = newError(403, "SignatureDoesNotMatch", "The signature does not match the request. Check the secret key.")
	errUnavailable       = newError(503, "SlowDown", "The resource is temporarily unavailable. Retry with the same request ID.")
	errOverloaded        = newError(503, "SlowDown", "The gateway is at its limit of connections or memory. Retry later.").setReason(traffic.RefusalOverload)
	errRefused           = newError(503, "SlowDown", "The load exceeds the cluster's capacity. Retry later, with the same request ID.").
				setReason(traffic.RefusalOverload).prepareDocument()
	errRequestTimeout    = newError(400, "RequestTimeout", "The request was not received within the timeout.")
	errIncompleteBody    = newError(400, "IncompleteBody", "The body's length differs from its declared length.")
	errInvalidURI        = newError(400, "InvalidURI", "The request target is not a percent-encoded absolute path and query.")
	errNoSuchKey         = newError(404, "NoSuchKey", "The specified key does not exist.").prepareDocument()
	errTooLarge          = newError(400, "EntityTooLarge", "The size exceeds 5 GiB for one request, or 5 TiB for an object.")
	errPrecondition      = newError(412, "PreconditionFailed", "At least one of the pre-conditions you specified did not hold.")
	errIfMatch           = errPrecondition.addDetail("Condition", "If-Match").prepareDocument()
	errIfNoneMatch       = errPrecondition.addDetail("Condition", "If-None-Match").prepareDocument()
	errIfUnmodifiedSince = errPrecondition.addDetail("Condition", "If-Unmodified-Since")
)

const frequentErrorCount = 3

// storeErrors maps the store's definite refusals, the most frequent first.
var storeErrors = []struct {
	cause    error
	response *apiError
}{
	{object.ErrNoSuchKey, errNoSuchKey},
	{object.ErrPreconditionFailed, errPrecondition},
	{object.ErrOverloaded, errRefused},
	{admission.ErrExhausted, errOverloaded},
	{http1.ErrMalformed, errMalformedHTTP},
	{http1.ErrHeadTooLarge, errHeadTooLarge},
	{api.ErrAnonymous, errAnonymous},
	{object.ErrSourcePrecondition, errPrecondition.addDetail("Condition", "x-amz-copy-source-if-*")},
	{object.ErrNoSuchBucket, newError(404, "NoSuchBucket", "The specified bucket does not exist.")},
	{object.ErrBucketExists, newError(409, "BucketAlreadyOwnedByYou", "The bucket already exists.")},
	{object.ErrBucketNotEmpty, newError(409, "BucketNotEmpty", "The bucket holds objects.")},
	{object.ErrTooManyAbsentBuckets, newError(503, "SlowDown", "The bucket does not exist. So many absent buckets were written to recently that this refusal cannot be recorded. Create the bucket, or correct its name.")},
	{object.ErrTooManyBuckets, newError(400, "TooManyBuckets", "The cluster has reached its bucket limit.")},
	{object.ErrRequestMismatch, newError(400, "IdempotencyParameterMismatch", "The request ID was already used with other parameters.")},
	{object.ErrCreateOnly, newError(403, "AccessDenied", "A create-only rule forbids changing or deleting the object. "+
		"It admits only an upload or copy without a condition whose bytes and stored headers equal the object's.").setReason(traffic.RefusalWriteRule)},
	{object.ErrContentMismatch, newError(400, "BadDigest",
		"A content-addressed rule requires that the key's last segment is the SHA-256 of the body, in lower-case hexadecimal.").setReason(traffic.RefusalWriteRule)},
	{object.ErrConditionRequired, newError(403, "AccessDenied", "A write rule requires If-None-Match: *, or If-Match with an ETag, for the key.").
		setReason(traffic.RefusalWriteRule)},
	// SDKs retry this code, with refreshed credentials and the same request ID.
	{object.ErrCredentialsExpired, newError(403, "RequestTimeout", "The credentials expired while the request was in progress.")},
	{object.ErrAccessRevoked, newError(403, "AccessDenied", "The access key, the role, its grant or the public prefix has been revoked.")},
	{object.ErrQuotaExceeded, newError(403, "QuotaExceeded", "The write would exceed the bucket's quota. "+
		"Delete objects, abort unfinished multipart uploads, or ask an administrator to raise it.").setReason(traffic.RefusalQuota)},
	{object.ErrDataLost, newError(500, "DataLost", "The object's data is lost with the disks that held it. Upload it again, or ask an administrator to run 'tenure fsck --delete-lost'.")},
	{object.ErrNoSuchUpload, newError(404, "NoSuchUpload", "The multipart upload does not exist, or was completed or aborted.")},
	{object.ErrInvalidPart, newError(400, "InvalidPart", "A listed part does not exist, or has another ETag or checksum.")},
	{object.ErrPartTooSmall, newError(400, "EntityTooSmall", "A part other than the last is smaller than 5 MiB.")},
	{object.ErrTooLarge, errTooLarge},
	{object.ErrInvalidRange, newArgumentError("x-amz-copy-source-range is outside the source object.")},
	{object.ErrChecksumMismatch, newError(400, "BadDigest", "The object's checksum or size differs from the expected value. A checksum also fails if its algorithm or type is not that of CreateMultipartUpload, or if it is no CRC and a part has none of that algorithm.")},
	{object.ErrMalformedPatch, newError(400, "MalformedPatch", "The body is not an RFC 6902 JSON Patch.")},
	{object.ErrPatchLimit, newError(400, "PatchLimitExceeded", "The patch or the document exceeds a limit.")},
	{object.ErrPatchPathNotFound, newError(422, "PatchPathNotFound", "A path of the patch does not exist in the document.")},
	{object.ErrNotJSON, newError(422, "ObjectNotJSON", "The object is not a JSON document.")},
	{object.ErrInsufficientStorage, newError(507, "InsufficientStorage",
		"The cluster has no free space, or has reached its limit of volumes. 'tenure status' says which.").setReason(traffic.RefusalStorageFull)},
}

// convertError returns the response for err. An error that is not a definite
// refusal becomes 503, because the request may have taken effect.
func convertError(err error) *apiError {
	for _, entry := range storeErrors[:frequentErrorCount] {
		if err == entry.cause { //nolint:errorlint // It is a shortcut. errors.Is follows.
			return entry.response
		}
	}
	if response, ok := errors.AsType[*apiError](err); ok {
		return response
	}
	if refusal, ok := errors.AsType[*object.SettingsError](err); ok {
		return newRequestError("The cluster refused the change: %s.", refusal.Reason)
	}
	if denial, isDenied := errors.AsType[*api.DeniedError](err); isDenied {
		return newError(403, "AccessDenied", "The access key %q is not permitted to do this. The operation needs %s.", denial.PrincipalID, denial.DescribeGrant())
	}
	for _, entry := range storeErrors {
		if errors.Is(err, entry.cause) {
			return entry.response
		}
	}
	return errUnavailable
}
