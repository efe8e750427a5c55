package s3

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"unicode/utf8"

	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

var (
	errTooManyHeaders = newError(400, "RequestHeaderSectionTooLarge", "The request has more than %d headers.", maxHeaderCount)
	errHeaderLine     = newRequestError("A header line is folded, has no valid name, or holds a control character.")
)

// pair is a header or a decoded query parameter.
type pair = sigv4.Header

// message is the parsed request line and headers. Its byte slices are valid only until it is reset.
type message struct {
	// The transport sets method, target and contentLength, which is -1 for HTTP chunking.
	method, target []byte
	contentLength  int64

	headers []pair // Names are in lower case.
	fieldTable
	// sentTagLists holds If-Match and If-None-Match, and then those of a copy's source, before normalizeConditions.
	sentTagLists      [2][2][]byte
	userMetadata      []pair
	unsupportedHeader []byte
	rawPath, path     []byte
	query             parameterList
	name              object.Name
	// arena is append-only during a request, so slices of it stay valid when it grows.
	arena []byte
}

// reset keeps the storage of the slices.
func (m *message) reset() {
	*m = message{
		headers: m.headers[:0], fieldTable: fieldTable{fieldValues: m.fieldValues[:0]}, userMetadata: m.userMetadata[:0], query: m.query[:0], arena: m.arena[:0],
	}
}

// hasFraming reports whether a header delimits the body. Without one, a body would be taken for the next request.
func (m *message) hasFraming() bool { return m.contentLength != 0 || m.hasField(fieldContentLength) }

// getIdempotencyKey returns the client's request ID, which may be empty. The invocation ID of the AWS SDK for C++ is none:
// forked processes send the same sequence of them, so a new write would be acknowledged as the retry of another.
func (m *message) getIdempotencyKey() []byte {
	if id := m.getField(fieldIdempotencyKey); len(id) > 0 {
		return id
	}
	if id := m.getField(fieldInvocationID); len(id) > 0 && !m.hasUserAgent(cppSDKProduct) {
		return id
	}
	return nil
}

// parseHeaderBlock splits header lines that the transport has validated.
func (m *message) parseHeaderBlock(block []byte) error {
	start := len(m.arena)
	m.arena = append(m.arena, block...)
	for remaining := m.arena[start:]; len(remaining) > 0; {
		length := http1.FindControlCharacter(remaining)
		line, ending := remaining[:length], remaining[length:]
		if len(ending) > 0 && ending[0] == '\r' {
			ending = ending[1:]
		}
		if len(ending) > 0 && ending[0] != '\n' {
			return errHeaderLine
		}
		if remaining = ending[min(1, len(ending)):]; length == 0 {
			continue
		}
		colon := 0
		for ; colon < length && http1.LowerTokenBytes[line[colon]] != 0; colon++ {
			line[colon] = http1.LowerTokenBytes[line[colon]]
		}
		if colon == 0 || colon == length || line[colon] != ':' {
			return errHeaderLine
		}
		if len(m.headers) == maxHeaderCount {
			return errTooManyHeaders
		}
		name, value := line[:colon], trimTrailingSpace(line[colon+1:])
		for len(value) > 0 && value[0] <= ' ' {
			value = value[1:]
		}
		m.headers = append(m.headers, pair{Name: name, Value: value})
		m.classifyHeader(name, value)
	}
	if m.hasField(fieldContentLength) && m.hasField(fieldTransferEncoding) {
		return newRequestError("The request has both Content-Length and Transfer-Encoding, so the length of its body is ambiguous.")
	}
	return nil
}

func trimTrailingSpace(line []byte) []byte {
	for len(line) > 0 && line[len(line)-1] <= ' ' {
		line = line[:len(line)-1]
	}
	return line
}

func (m *message) classifyHeader(name, value []byte) {
	id, isField := findField(name)
	switch {
	case isField && len(value) == 0 && optionFields.contains(id):
	case isField && m.hasField(id):
		m.setField(id, slices.Concat(m.getField(id), []byte(","), value))
	case isField:
		m.setField(id, value)
		m.presentFields |= 1 << id
	case !isAmzHeader(name):
		if isConditionName(name) {
			m.unsupportedHeader = name
		}
	case bytes.HasPrefix(name, []byte(object.UserMetadataPrefix)):
		m.userMetadata = append(m.userMetadata, pair{Name: name, Value: value})
	case !isIgnorable(name, value):
		m.unsupportedHeader = name
	}
}

// parseTarget decodes the path and the query once. It never normalizes the path.
func (m *message) parseTarget() (err error) {
	rawPath, rawQuery, _ := bytes.Cut(m.target, []byte("?"))
	if len(rawPath) == 0 || rawPath[0] != '/' {
		if rawPath, err = m.parseAbsoluteTarget(rawPath); err != nil {
			return err
		}
	}
	m.rawPath = rawPath
	if m.path, err = m.decodePercents(rawPath, false); err != nil {
		return err
	}
	for len(rawQuery) > 0 {
		var item []byte
		if item, rawQuery, _ = bytes.Cut(rawQuery, []byte("&")); len(item) == 0 {
			continue
		}
		if len(m.query) == maxParameterCount {
			return newArgumentError("The request has more than %d query parameters.", maxParameterCount)
		}
		name, value, _ := bytes.Cut(item, []byte("="))
		if name, err = m.decodePercents(name, true); err != nil {
			return err
		}
		if value, err = m.decodePercents(value, true); err != nil {
			return err
		}
		m.query = append(m.query, pair{Name: name, Value: value})
	}
	return nil
}

// parseAbsoluteTarget returns the path of a target in the form that clients send to a proxy. The target's
// authority replaces the Host header (RFC 9112, section 3.2.2), also in the signature, which thus covers the bucket.
func (m *message) parseAbsoluteTarget(target []byte) (rawPath []byte, err error) {
	scheme, remainder, _ := bytes.Cut(target, []byte("://"))
	defaultPort := []byte(":80")
	if bytes.EqualFold(scheme, []byte("https")) {
		defaultPort = []byte(":443")
	} else if !bytes.EqualFold(scheme, []byte("http")) {
		return nil, errInvalidURI
	}
	authority, rawPath := remainder, []byte("/")
	if index := bytes.IndexByte(remainder, '/'); index >= 0 {
		authority, rawPath = remainder[:index], remainder[index:]
	}
	if len(authority) == 0 || bytes.IndexByte(authority, '@') >= 0 {
		return nil, errInvalidURI
	}
	if !bytes.EqualFold(bytes.TrimSuffix(authority, defaultPort), bytes.TrimSuffix(m.getField(fieldHost), defaultPort)) {
		m.setField(fieldHost, authority)
		m.headers = slices.DeleteFunc(m.headers, func(header pair) bool { return string(header.Name) == fieldNames[fieldHost] })
		if len(m.headers) == maxHeaderCount {
			return nil, errTooManyHeaders
		}
		m.headers = append(m.headers, pair{Name: []byte(fieldNames[fieldHost]), Value: authority})
	}
	return rawPath, nil
}

func (m *message) decodePercents(text []byte, plusIsSpace bool) ([]byte, error) {
	if bytes.IndexByte(text, '%') < 0 && (!plusIsSpace || bytes.IndexByte(text, '+') < 0) {
		return text, nil
	}
	start := len(m.arena)
	for index := 0; index < len(text); index++ {
		character := [1]byte{text[index]}
		switch {
		case character[0] == '+' && plusIsSpace:
			character[0] = ' '
		case character[0] == '%':
			if count, _ := hex.Decode(character[:], text[index+1:min(index+3, len(text))]); count != 1 {
				return nil, errInvalidURI
			}
			index += 2
		}
		m.arena = append(m.arena, character[0])
	}
	return m.arena[start:], nil
}

// resolveName finds the bucket and the key in the host and the path.
func (m *message) resolveName(domain string) error {
	path := string(m.path[1:])
	if bucket := findHostBucket(m.getField(fieldHost), domain); len(bucket) > 0 {
		m.name = object.Name{Bucket: strings.ToLower(string(bucket)), Key: path}
	} else {
		m.name.Bucket, m.name.Key, _ = strings.Cut(path, "/")
	}
	if m.name.Bucket == "" && path != "" {
		return errInvalidURI
	}
	if m.name.Key == "" {
		return nil
	}
	return validateKey(m.name.Key)
}

func findHostBucket(authority []byte, domain string) []byte {
	if domain == "" {
		return nil
	}
	host, _, _ := bytes.Cut(authority, []byte(":"))
	end := len(host) - len(domain) - 1
	if end <= 0 || host[end] != '.' || !bytes.EqualFold(host[end+1:], []byte(domain)) {
		return nil
	}
	return host[:end]
}

func validateKey(key string) error {
	switch {
	case len(key) > maxKeyBytes:
		return newError(400, "KeyTooLongError", "The key has %d bytes; the limit is %d.", len(key), maxKeyBytes)
	case key == "" || !utf8.ValidString(key):
		return newArgumentError("A key must be non-empty, valid UTF-8.")
	}
	return nil
}

// convertParametersToHeaders applies the x-amz headers that a presigner moved into the query.
func (m *message) convertParametersToHeaders() error {
	for _, parameter := range m.query {
		if len(parameter.Name) == 0 || parameter.Name[0]|0x20 != 'x' {
			continue
		}
		name := bytes.ToLower(parameter.Name)
		switch string(name) {
		case "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-signature", "x-amz-content-sha256":
			continue
		case fieldNames[fieldChecksumCRC32]:
			// The JavaScript SDK presigns the checksum of an empty body, whatever is uploaded.
			if string(parameter.Value) == "AAAAAA==" && m.query.hasParameter("X-Amz-Signature") && m.query.hasParameter("x-amz-sdk-checksum-algorithm") {
				continue
			}
		}
		if isAmzHeader(name) || isConditionName(name) {
			if !isValidHeader(name, parameter.Value) {
				return newArgumentError("The query parameter %.100q is not a valid header.", name)
			}
			m.classifyHeader(name, parameter.Value)
		}
	}
	return nil
}

// decodeBase64 returns nil unless text encodes exactly size bytes.
func (m *message) decodeBase64(text []byte, size int) []byte {
	decoded, err := base64.StdEncoding.AppendDecode(m.arena, text)
	if err != nil || len(decoded)-len(m.arena) != size {
		return nil
	}
	m.arena = decoded
	return decoded[len(decoded)-size:]
}
