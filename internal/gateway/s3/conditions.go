package s3

import (
	"bytes"
	"regexp"
	"time"

	"tenure/internal/object"
)

// wildcard is the condition that matches every ETag.
var wildcard = []byte("*")

// issuedTagPattern matches the ETags that this server issues, with or without quotes.
var issuedTagPattern = regexp.MustCompile(`^([0-9a-f]{32}(-[0-9]+)?|"[0-9a-f]{32}(-[0-9]+)?")$`)

// dateLayouts holds the three formats of RFC 9110, and the variants that clients produce with other formatters.
// A day may have one digit. Zone abbreviations other than GMT and UTC are ambiguous, so none is accepted.
var dateLayouts = [...]string{
	"Mon, 2 Jan 2006 15:04:05 GMT", "Monday, 2-Jan-06 15:04:05 GMT", time.ANSIC,
	"Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700", "2 Jan 2006 15:04:05 GMT", time.RFC3339,
}

// isConditionName reports whether a lower-case header or parameter name has the form of a precondition,
// in HTTP, WebDAV or another object store's dialect, such as x-goog-if-generation-match.
func isConditionName(name []byte) bool {
	return string(name) == "if" || bytes.HasPrefix(name, []byte("if-")) ||
		bytes.Contains(name, []byte("-if-")) || bytes.HasSuffix(name, []byte("-forbid-overwrite"))
}

// normalizeConditions rewrites the ETag lists in fields to the form that object.ETag.Matches
// evaluates. It refuses a condition that would otherwise pass because it was not understood.
func normalizeConditions(fields *fieldTable, isWrite bool) error {
	for _, id := range [...]field{fieldIfMatch, fieldIfNoneMatch, fieldCopyIfMatch, fieldCopyIfNoneMatch} {
		if !fields.hasField(id) {
			continue
		}
		fields.setField(id, normalizeTagList(fields.getField(id), id == fieldIfNoneMatch || id == fieldCopyIfNoneMatch))
	}
	if isWrite && fields.hasField(fieldIfNoneMatch) && !canMatchIssuedTag(fields.getField(fieldIfNoneMatch)) {
		return newArgumentError("If-None-Match must be * or a list of ETags that this server returned, not %.100q.", fields.getField(fieldIfNoneMatch))
	}
	// If-Modified-Since is absent from this list: if it is invalid, the current object is still a correct response.
	for _, id := range [...]field{fieldIfUnmodifiedSince, fieldCopyIfModifiedSince, fieldCopyIfUnmodifiedSince} {
		if fields.hasField(id) && parseDate(fields.getField(id)) == 0 {
			return newArgumentError("The header %s must be an HTTP date, not %.100q.", fieldNames[id], fields.getField(id))
		}
	}
	return nil
}

// getSentConditions returns If-Match and If-None-Match as sent, or zero if they equal their normalized forms.
func getSentConditions(sent [2][]byte, ifMatch, ifNoneMatch string) object.Conditions {
	if string(sent[0]) == ifMatch && string(sent[1]) == ifNoneMatch {
		return object.Conditions{}
	}
	return object.Conditions{IfMatch: string(sent[0]), IfNoneMatch: string(sent[1])}
}

// normalizeTagList returns wildcard if a member of list is the wildcard, which minio-go quotes.
// With isWeakComparison it removes the prefixes of weak validators (RFC 9110, section 8.8.3.2).
func normalizeTagList(list []byte, isWeakComparison bool) []byte {
	if isWeakComparison && bytes.Contains(list, []byte(`W/"`)) {
		list = bytes.ReplaceAll(list, []byte(`W/"`), []byte(`"`))
	}
	for member := range bytes.SplitSeq(list, []byte(",")) {
		if bytes.Equal(bytes.Trim(member, "\" \t"), wildcard) {
			return wildcard
		}
	}
	return list
}

// canMatchIssuedTag reports whether every member of a normalized list could equal an object's ETag.
// Any other member of If-None-Match would make a write unconditional.
func canMatchIssuedTag(list []byte) bool {
	if bytes.Equal(list, wildcard) {
		return true
	}
	for member := range bytes.SplitSeq(list, []byte(",")) {
		if !issuedTagPattern.Match(bytes.TrimSpace(member)) {
			return false
		}
	}
	return true
}

// parseReadConditions reads the four consecutive fields that start at first. As in S3, a future If-Modified-Since has no effect.
func parseReadConditions(fields *fieldTable, first field, now time.Time) (conditions object.ReadConditions) {
	conditions.IfMatch, conditions.IfNoneMatch = string(fields.getField(first)), string(fields.getField(first+1))
	if date := parseDate(fields.getField(first + 2)); date <= now.Unix() {
		conditions.IfModifiedSince = date
	}
	conditions.IfUnmodifiedSince = parseDate(fields.getField(first + 3))
	return conditions
}

// parseDate returns Unix seconds, at least 1, or 0 if text has none of dateLayouts.
func parseDate(text []byte) int64 {
	if len(text) == 0 {
		return 0
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, string(text)); err == nil {
			return max(date.Unix(), 1)
		}
	}
	return 0
}

// satisfiesIfRange evaluates If-Range. A date never satisfies it, because several versions can share one second.
func satisfiesIfRange(validator []byte, tag object.ETag) bool {
	return !bytes.ContainsAny(validator, "*,") && tag.Matches(string(validator))
}
