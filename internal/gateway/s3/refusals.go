package s3

import (
	"net/http"
	"strings"
	"time"
)

// RefusalReason is why a working cluster does not execute a request. A failed precondition and a missing key are answers, and have none.
type RefusalReason uint8

// The reasons.
const (
	notRefused RefusalReason = iota
	RefusalOverload
	RefusalQuota
	RefusalStorageFull
	RefusalWriteRule
	RefusalAccessDenied
	refusalReasonLimit
)

func (r RefusalReason) String() string {
	return [...]string{"", "overload", "quota", "storage_full", "write_rule", "access_denied"}[r]
}

// RefusalKey says whose request was refused, and why. AccessKey is empty for an unauthenticated request. Bucket
// is empty for RefusalAccessDenied, whose requests can name any bucket, so that they cannot grow the table.
type RefusalKey struct {
	Reason            RefusalReason
	AccessKey, Bucket string
}

func (e apiError) setReason(reason RefusalReason) *apiError {
	e.reason = reason
	return &e
}

// recordFailure counts an error response as a refusal, as a server error, or as neither.
func (r *request) recordFailure(failure *apiError) {
	key := RefusalKey{Reason: failure.reason}
	// A 401 for a request without credentials is the first step of Basic authentication.
	isDenied := failure.status == http.StatusForbidden || failure.status == http.StatusUnauthorized && r.credentials.method != methodAnonymous
	if key.Reason == notRefused && isDenied {
		key.Reason = RefusalAccessDenied
	}
	if key.Reason == notRefused {
		if failure.status >= http.StatusInternalServerError && failure.status != http.StatusNotImplemented {
			r.operation.counters.serverErrorCount.Add(1)
		}
		return
	}
	r.operation.counters.refusalCounts[key.Reason].Add(1)
	if record := r.server.options.RecordRefusal; failure == errOverloaded && record != nil {
		if key.AccessKey = r.api.Memory.GetSender(); key.AccessKey != "" && r.denial == nil {
			key.Bucket = strings.Clone(r.name.Bucket)
		}
		record(key.AccessKey, key.Bucket)
	}
	if key.Reason == RefusalOverload {
		return // The store records these, with their bottleneck.
	}
	if key.AccessKey = r.api.GetPrincipal().GetID(); key.Reason != RefusalAccessDenied {
		key.Bucket = strings.Clone(r.name.Bucket)
	}
	r.server.counters.refusals.AddEvent(key, time.Since(r.server.startedAt))
}
