package s3

import (
	"net/http"
	"strings"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/traffic"
)

func (e apiError) setReason(reason traffic.RefusalReason) *apiError {
	e.reason = reason
	return &e
}

// recordFailure counts an error response.
func (r *request) recordFailure(failure *apiError) {
	key := traffic.RefusalKey{Reason: failure.reason, AccessKey: r.api.GetPrincipal().GetID(), Bucket: r.name.Bucket}
	// A 401 for a request without credentials is the first step of Basic authentication.
	isDenied := failure.status == http.StatusForbidden || failure.status == http.StatusUnauthorized && r.credentials.method != api.MethodAnonymous
	if key.Reason == traffic.NotRefused && isDenied {
		key.Reason = traffic.RefusalAccessDenied
	}
	r.operation.counters.RecordFailure(failure.status, key)
	if record := r.server.options.RecordRefusal; failure == errOverloaded && record != nil {
		sender, bucket := r.api.Memory.GetSender(), ""
		if sender != "" && r.denial == nil {
			bucket = strings.Clone(r.name.Bucket)
		}
		record(sender, bucket)
	}
}
