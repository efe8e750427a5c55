// Package sigv4 computes AWS Signature Version 4 for S3, for signers and
// verifiers alike. Signing with a cached Key and a reused buffer does not allocate.
package sigv4

import "bytes"

// Constants of the signing protocol.
const (
	Algorithm        = "AWS4-HMAC-SHA256"
	TimeFormat       = "20060102T150405Z"
	ScopeSuffix      = "/s3/aws4_request"
	STSScopeSuffix   = "/sts/aws4_request"
	UnsignedPayload  = "UNSIGNED-PAYLOAD"
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// Signature is a signature in lower-case hexadecimal.
type Signature [64]byte

// Header is a signed header. Name is in lower case.
type Header struct {
	Name, Value []byte
}

// Request holds the signed parts of an HTTP request.
type Request struct {
	Method []byte
	// Path is encoded by AppendEncodedPath.
	Path []byte
	// Query holds "name=value" pairs, encoded by AppendEncoded, sorted, and joined by '&'.
	Query []byte
	// Headers is sorted by Name. Repeated names are adjacent, in their order of transmission.
	Headers []Header
	// PayloadHash is the value of x-amz-content-sha256.
	PayloadHash []byte
	// CollapsesTabs treats a tab in a header's value as a space, as botocore does. The Go SDK keeps tabs.
	CollapsesTabs bool
}

// AppendCanonical appends the canonical request, the input of Key.SignRequest.
func (r *Request) AppendCanonical(text []byte) []byte {
	text = append(append(text, r.Method...), '\n')
	text = append(append(text, r.Path...), '\n')
	text = append(text, r.Query...)
	for index, header := range r.Headers {
		if r.isRepeated(index) {
			text = append(text, ',')
		} else {
			text = append(append(append(text, '\n'), header.Name...), ':')
		}
		value := header.Value
		if r.CollapsesTabs {
			value = bytes.ReplaceAll(value, []byte("\t"), []byte(" "))
		}
		text = appendCollapsed(text, value)
	}
	text = r.AppendSignedHeaders(append(text, '\n', '\n'))
	return append(append(text, '\n'), r.PayloadHash...)
}

// AppendSignedHeaders appends the distinct header names, joined by semicolons.
func (r *Request) AppendSignedHeaders(text []byte) []byte {
	for index, header := range r.Headers {
		if r.isRepeated(index) {
			continue
		}
		if index > 0 {
			text = append(text, ';')
		}
		text = append(text, header.Name...)
	}
	return text
}

// AppendAuthorization appends the value of the Authorization header. It uses
// the spare capacity of text for the canonical request.
func (r *Request) AppendAuthorization(text []byte, accessKeyID string, key *Key, timestamp []byte) []byte {
	start := len(text)
	text = r.AppendCanonical(text)
	signature := key.SignRequest(timestamp, text[start:])
	text = append(append(text[:start], Algorithm+" Credential="...), accessKeyID...)
	text = append(append(text, '/'), key.scope...)
	text = r.AppendSignedHeaders(append(text, ", SignedHeaders="...))
	return append(append(text, ", Signature="...), signature[:]...)
}

func (r *Request) isRepeated(index int) bool {
	return index > 0 && bytes.Equal(r.Headers[index-1].Name, r.Headers[index].Name)
}

// appendCollapsed trims value, and replaces each run of spaces with one space.
func appendCollapsed(text, value []byte) []byte {
	if last := len(value) - 1; last >= 0 && min(value[0], value[last]) <= ' ' {
		value = bytes.Trim(value, " \t")
	}
	for {
		index := bytes.IndexByte(value, ' ')
		if index < 0 {
			return append(text, value...)
		}
		text = append(text, value[:index+1]...)
		value = bytes.TrimLeft(value[index:], " ")
	}
}

// AppendEncoded percent-encodes every byte of value that is not unreserved (RFC 3986).
func AppendEncoded[Text string | []byte](text []byte, value Text) []byte {
	return appendEscaped(text, value, false)
}

// AppendEncodedPath is like AppendEncoded, but keeps slashes.
func AppendEncodedPath[Text string | []byte](text []byte, value Text) []byte {
	return appendEscaped(text, value, true)
}

func appendEscaped[Text string | []byte](text []byte, value Text, keepSlashes bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(value) {
		character := value[index]
		if unreserved[character] || (character == '/' && keepSlashes) {
			text = append(text, character)
		} else {
			text = append(text, '%', digits[character>>4], digits[character&15])
		}
	}
	return text
}

// unreserved is a table because range comparisons mispredict on hexadecimal keys.
var unreserved = func() (table [256]bool) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~" {
		table[character] = true
	}
	return table
}()
