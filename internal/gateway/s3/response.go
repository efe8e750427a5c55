package s3

import (
	"encoding/base64"
	"io"
	"net/http"
	"strconv"
	"time"

	"tenure/internal/object"
)

// Delays that a 503 asks for. Requests have already been held through a handoff, so they are short.
const (
	retryAfterSeconds      = "1"
	retryAfterMilliseconds = "1000"
)

// response is what a handler produces, and the transport sends.
type response struct {
	status  int
	headers []responseHeader
	// values backs the header values, and is append-only during a request.
	values   []byte
	document document
	// content, if set, is the body instead of document. The transport closes it.
	content io.ReadCloser
	// contentLength is the length of content, or of the body that a HEAD response omits.
	contentLength int64
	// etag is that of the version that the request read or wrote, without quotes, for the access log.
	etag []byte
}

type responseHeader struct {
	name  string
	value []byte
}

func (r *response) reset() {
	clear(r.headers)
	*r = response{status: 200, headers: r.headers[:0], values: r.values[:0], document: document{text: r.document.text[:0]}}
}

// addAppended adds a header whose value is what extended has beyond r.values.
func (r *response) addAppended(name string, extended []byte) {
	r.headers = append(r.headers, responseHeader{name, extended[len(r.values):]})
	r.values = extended
}

func (r *response) addHeader(name, value string) { r.addAppended(name, append(r.values, value...)) }

func (r *response) addETag(tag object.ETag) {
	start := len(r.values)
	r.addAppended("ETag", appendETag(r.values, tag))
	r.etag = r.values[start+1 : len(r.values)-1]
}

// addResultETag adds the ETag of a write to the response's document.
func (r *response) addResultETag(tag object.ETag) {
	r.document.addETag(tag)
	r.etag, _ = tag.AppendText(nil)
}

// addCacheHeaders adds the stored headers that a 304 must repeat (RFC 9110, section 15.4.5).
func (r *response) addCacheHeaders(stored []object.Header) {
	for _, header := range stored {
		if header.Name == fieldNames[fieldCacheControl] || header.Name == fieldNames[fieldExpires] {
			r.addHeader(header.Name, header.Value)
		}
	}
}

// addACL responds with an ACL that gives the only account full control.
func (r *response) addACL(isPublic bool) {
	const grantStart = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	body := r.startDocument("AccessControlPolicy")
	body.addOwner("Owner")
	body.openElement("AccessControlList")
	body.text = append(body.text, grantStart+`"CanonicalUser">`+ownerElements+"</Grantee><Permission>FULL_CONTROL</Permission></Grant>"...)
	if isPublic {
		body.text = append(body.text, grantStart+`"Group"><URI>http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>`...)
	}
	body.closeElement("AccessControlList")
	body.closeElement("AccessControlPolicy")
}

func (r *response) addLastModified(unixMilliseconds int64) {
	r.addAppended("Last-Modified", appendHTTPDate(r.values, time.UnixMilli(unixMilliseconds).Unix()))
}

// addChecksum adds nothing for an empty value. partCount, unless it is 0, is the suffix of a composite checksum.
func (r *response) addChecksum(value object.Checksum, partCount uint16) {
	if kind := findChecksumKind(value.Algorithm); kind != nil {
		r.addAppended(fieldNames[kind.field], appendChecksum(r.values, value, partCount))
	}
}

// addChecksumType describes the checksum of a whole object, even in the response for one of its parts.
func (r *response) addChecksumType(value object.Checksum) {
	if value.Algorithm != "" {
		r.addHeader(fieldNames[fieldChecksumType], getChecksumType(value))
	}
}

func appendETag(text []byte, tag object.ETag) []byte {
	text, _ = tag.AppendText(append(text, '"'))
	return append(text, '"')
}

func appendChecksum(text []byte, value object.Checksum, partCount uint16) []byte {
	text = base64.StdEncoding.AppendEncode(text, value.Value)
	if value.Composite && partCount > 0 {
		text = strconv.AppendUint(append(text, '-'), uint64(partCount), 10)
	}
	return text
}

func getChecksumType(value object.Checksum) string {
	if value.Composite {
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}

// startDocument begins an XML body. The caller closes the root element.
func (r *response) startDocument(root string) *document {
	r.addHeader("Content-Type", "application/xml")
	r.document.text = append(append(r.document.text, xmlDeclaration+"<"...), root...)
	r.document.text = append(r.document.text, ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`...)
	return &r.document
}

// setError replaces the response with an error document.
func (r *response) setError(failure *apiError, requestID []byte) {
	r.reset()
	r.status = failure.status
	r.addHeader("Content-Type", "application/xml")
	if failure.status == http.StatusServiceUnavailable {
		r.addHeader("Retry-After", retryAfterSeconds)
		r.addHeader("x-amz-retry-after", retryAfterMilliseconds)
	}
	if failure.header.Name != "" {
		r.addHeader(failure.header.Name, failure.header.Value)
	}
	text := append(r.document.text, failure.prepared...)
	if failure.prepared == nil {
		text = failure.appendDocumentStart(text)
	}
	r.document.text = append(append(text, requestID...), "</RequestId></Error>"...)
}

// appendDocumentStart appends the error document up to its request ID.
func (e *apiError) appendDocumentStart(text []byte) []byte {
	body := document{text: append(text, xmlDeclaration+"<Error>"...)}
	body.addError(e)
	for _, detail := range e.details {
		body.addText(detail.Name, detail.Value)
	}
	body.openElement("RequestId")
	return body.text
}

// prepareDocument is for the errors that are as frequent as successes.
func (e *apiError) prepareDocument() *apiError {
	e.prepared = e.appendDocumentStart(nil)
	return e
}
