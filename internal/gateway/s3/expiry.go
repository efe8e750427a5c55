package s3

import (
	"net/http"
	"time"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

// lastHTTPDate is the end of the year 9999, in Unix milliseconds.
const lastHTTPDate = 253_402_300_799_000

func appendEndDate(text []byte, startedAt int64, lifetime object.Lifetime) []byte {
	return time.UnixMilli(min(startedAt+lifetime.Milliseconds, lastHTTPDate)).UTC().AppendFormat(text, http.TimeFormat)
}

// addExpiration reports the earliest time at which the request's object, whose Last-Modified is modifiedAt, expires.
func addExpiration(r *request, modifiedAt int64) {
	if lifetime := r.server.service.FindLifetime(r.name, false); lifetime.Milliseconds > 0 {
		text := appendEndDate(append(r.response.values, `expiry-date="`...), modifiedAt, lifetime)
		text = sigv4.AppendEncoded(append(text, `", rule-id="`...), []byte(lifetime.RuleID))
		r.response.addAppended("x-amz-expiration", append(text, '"'))
	}
}

// addAbortDate is addExpiration for an upload. Its rule ID is encoded only if a header cannot hold it.
func addAbortDate(r *request, initiatedAt int64) {
	if lifetime := r.server.service.FindLifetime(r.name, true); lifetime.Milliseconds > 0 {
		r.response.addAppended("x-amz-abort-date", appendEndDate(r.response.values, initiatedAt, lifetime))
		name, id := "x-amz-abort-rule-id", []byte(lifetime.RuleID)
		if !isValidHeader([]byte(name), id) {
			id = sigv4.AppendEncoded(nil, id)
		}
		r.response.addHeader(name, string(id))
	}
}
