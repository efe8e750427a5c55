package reapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/session"
	"tenure/internal/gateway/traffic"
	"tenure/internal/object"
)

// statusClientClosed is nginx's status for a request that its client has given up.
const statusClientClosed = 499

var (
	errUnimplemented        = errors.New("the method is not implemented")
	errOutOfRange           = errors.New("the offset is outside the blob")
	errStalled              = errors.New("the client has not sent or received its data within the timeout")
	errMalformedCredentials = errors.New("the header authorization must be 'Bearer ID:SECRET', or have Basic credentials")
	errSecretInClear        = errors.New("credentials from another machine need TLS: use grpcs:// with s3.certificate_file, or set s3.proxy_terminates_tls")
)

// failure is the result of a call or of an entry of a batch. status is the equivalent in HTTP, for metrics and the access log.
type failure struct {
	code    codes.Code
	status  int
	reason  traffic.RefusalReason
	message string
}

var (
	succeeded       = failure{code: codes.OK, status: http.StatusOK}
	unauthenticated = failure{code: codes.Unauthenticated, status: http.StatusUnauthorized, reason: traffic.RefusalAccessDenied}
	denied          = failure{code: codes.PermissionDenied, status: http.StatusForbidden, reason: traffic.RefusalAccessDenied}
	overloaded      = failure{code: codes.Unavailable, status: http.StatusServiceUnavailable, reason: traffic.RefusalOverload}
	forbiddenByRule = failure{code: codes.FailedPrecondition, status: http.StatusForbidden, reason: traffic.RefusalWriteRule}
)

// knownErrors maps the definite refusals, the most frequent first. Without a message, the error's own applies.
var knownErrors = []struct {
	cause  error
	result failure
}{
	{object.ErrNoSuchKey, failure{code: codes.NotFound, status: http.StatusNotFound, message: "the cache does not have it"}},
	{object.ErrOverloaded, overloaded},
	{admission.ErrExhausted, overloaded},
	{bazel.ErrInvalid, failure{code: codes.InvalidArgument, status: http.StatusBadRequest}},
	{errOutOfRange, failure{code: codes.OutOfRange, status: http.StatusRequestedRangeNotSatisfiable}},
	{errUnimplemented, failure{code: codes.Unimplemented, status: http.StatusNotImplemented}},
	{errStalled, failure{code: codes.DeadlineExceeded, status: http.StatusRequestTimeout}},
	{context.Canceled, failure{code: codes.Canceled, status: statusClientClosed}},
	{context.DeadlineExceeded, failure{code: codes.DeadlineExceeded, status: statusClientClosed}},
	{object.ErrClientGone, failure{code: codes.Canceled, status: statusClientClosed}},
	{api.ErrAnonymous, unauthenticated},
	{api.ErrUnknownKey, unauthenticated.setMessage(secretMismatchMessage)},
	{api.ErrWrongSecret, unauthenticated.setMessage(secretMismatchMessage)},
	{session.ErrInvalidToken, unauthenticated},
	{errMalformedCredentials, unauthenticated},
	{object.ErrCredentialsExpired, unauthenticated},
	{errSecretInClear, denied},
	{api.ErrSessionRevoked, denied},
	{object.ErrAccessRevoked, denied},
	{object.ErrCreateOnly, forbiddenByRule.setMessage("the key has other bytes, and a write rule forbids replacing them; see 'tenure rule check'")},
	{object.ErrConditionRequired, forbiddenByRule},
	{object.ErrContentMismatch, forbiddenByRule},
	{object.ErrQuotaExceeded, failure{code: codes.ResourceExhausted, status: http.StatusForbidden, reason: traffic.RefusalQuota}},
	{object.ErrInsufficientStorage, failure{code: codes.ResourceExhausted, status: http.StatusInsufficientStorage, reason: traffic.RefusalStorageFull}},
	{object.ErrDataLost, failure{code: codes.DataLoss, status: http.StatusInternalServerError}},
}

const secretMismatchMessage = "the credentials are not an access key's ID and secret, or a job's token"

func (f failure) setMessage(message string) failure {
	f.message = strings.ToValidUTF8(message, "?")
	return f
}

func (f failure) encodeStatus() *statuspb.Status {
	return &statuspb.Status{Code: int32(f.code), Message: f.message}
}

// classifyError returns Unavailable for an error that is not a definite refusal, and never NotFound.
func (c *call) classifyError(err error) failure {
	for _, entry := range knownErrors {
		if !errors.Is(err, entry.cause) {
			continue
		} else if entry.result.message != "" {
			return entry.result
		}
		return entry.result.setMessage(err.Error())
	}
	name := c.cache.Name
	switch {
	case errors.As(err, new(*api.DeniedError)):
		return denied.setMessage(err.Error())
	case errors.As(err, new(*api.ExpiredKeyError)) || errors.As(err, new(*api.ExpiredSessionError)):
		return unauthenticated.setMessage(err.Error())
	case errors.Is(err, object.ErrNoSuchBucket): // NotFound would be taken for a miss.
		return failure{code: codes.FailedPrecondition, status: http.StatusNotFound}.setMessage(
			fmt.Sprintf("the bucket %q does not exist; set the instance name (--remote_instance_name) to BUCKET or BUCKET/PREFIX", name.Bucket))
	case errors.Is(err, api.ErrNoBazelCache):
		return forbiddenByRule.setMessage(fmt.Sprintf("the instance is no cache yet; run 'tenure rule set %s/%s bazel-cache'", name.Bucket, name.Key))
	}
	return failure{code: codes.Unavailable, status: http.StatusServiceUnavailable, message: "the cache is temporarily unavailable"}
}
