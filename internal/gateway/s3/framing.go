package s3

import (
	"bytes"

	"tenure/internal/gateway/http1"

	"golang.org/x/net/http/httpguts"
)

var (
	errMalformedHTTP = newError(400, "BadRequest", "The request is not valid HTTP/1.1.")
	errHeadTooLarge  = newError(400, "RequestHeaderSectionTooLarge", "The request line and headers exceed %d bytes.", http1.MaxHeadBytes)
	errUnknownCoding = newUnimplementedError("The only implemented Transfer-Encoding is chunked.")
	errHTTPTrailer   = newUnimplementedError("An x-amz- field or Content-MD5 in an HTTP trailer is not implemented. Send it as a header, or in the trailer of a streaming payload.")
)

// framing is what a request's head says about its connection (RFC 9112).
type framing struct {
	isHTTP10, keepsAlive, expectsContinue bool
}

// checkTrailer refuses a line of an HTTP trailer whose omission would change the request's meaning.
func checkTrailer(line []byte) error {
	if line = bytes.ToLower(line); isAmzHeader(line) || bytes.HasPrefix(line, []byte(fieldNames[fieldContentMD5])) {
		return errHTTPTrailer
	}
	return nil
}

// parseHead keeps a copy of head, an argument of ServeRequest. It sets contentLength to -1 for a chunked body.
func (m *message) parseHead(head []byte) (parsed framing, err error) {
	line, block, _ := bytes.Cut(head, []byte("\n"))
	m.arena = append(m.arena, bytes.TrimSuffix(line, []byte("\r"))...)
	method, remainder, _ := bytes.Cut(m.arena, []byte(" "))
	target, version, _ := bytes.Cut(remainder, []byte(" "))
	parsed.isHTTP10 = string(version) == "HTTP/1.0"
	if !http1.IsToken(method) || len(target) == 0 || http1.HasControlCharacter(target) || !parsed.isHTTP10 && string(version) != "HTTP/1.1" {
		return parsed, errMalformedHTTP
	}
	m.method, m.target = method, target
	if err := m.parseHeaderBlock(block); err != nil {
		return parsed, err
	}
	if err := m.parseBodyLength(parsed.isHTTP10); err != nil {
		return parsed, err
	}
	hostCount, hasClose, hasKeepAlive := 0, false, false
	for _, header := range m.headers {
		switch string(header.Name) {
		case "host":
			hostCount++
		case "connection":
			values := []string{string(header.Value)}
			hasClose = hasClose || httpguts.HeaderValuesContainsToken(values, "close")
			hasKeepAlive = hasKeepAlive || httpguts.HeaderValuesContainsToken(values, "keep-alive")
		case "expect":
			parsed.expectsContinue = !parsed.isHTTP10 && bytes.EqualFold(header.Value, []byte("100-continue"))
		}
	}
	if hostCount > 1 || hostCount == 0 && !parsed.isHTTP10 {
		return parsed, errMalformedHTTP
	}
	parsed.keepsAlive = !hasClose && (hasKeepAlive || !parsed.isHTTP10)
	return parsed, nil
}

// parseBodyLength refuses every framing that two recipients could read differently.
func (m *message) parseBodyLength(isHTTP10 bool) error {
	switch coding := m.getField(fieldTransferEncoding); {
	case m.hasField(fieldContentLength):
		var isValid bool
		// A repeated header has been joined with a comma, and so is not a number.
		if m.contentLength, isValid = parseDecimal(m.getField(fieldContentLength)); !isValid {
			return errMalformedHTTP
		}
	case !m.hasField(fieldTransferEncoding):
	case bytes.EqualFold(coding, []byte("identity")):
		return errMissingLength
	case isHTTP10:
		return errMalformedHTTP
	case bytes.EqualFold(coding, []byte("chunked")):
		m.contentLength = -1
	default:
		return errUnknownCoding
	}
	return nil
}
