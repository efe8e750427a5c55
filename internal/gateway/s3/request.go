package s3

import (
	"bytes"
	"encoding/hex"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

// pair is a header or a decoded query parameter.
type pair = sigv4.Header

// request is the state of one request and its response. It is pooled, and its
// byte slices are valid only until it is released.
type request struct {
	server *Server
	requestState
	// The remaining members keep their storage between requests.
	headers       []pair // Names are in lower case.
	parameters    []pair
	userMetadata  []pair
	signedHeaders []pair
	// arena is append-only during a request, so slices of it stay valid when it grows.
	arena    []byte
	response response
	payload  payload
}

// requestState is zeroed between requests.
type requestState struct {
	// Set by the transport.
	method, target []byte
	body           io.Reader
	contentLength  int64 // -1 for HTTP chunking.
	output         io.Writer
	pacer          pacer
	startedAt      time.Time

	fields            [fieldCount][]byte
	presentFields     fieldSet
	unsupportedHeader []byte
	rawPath, path     []byte
	name              object.Name
	operation         operationID
	accessKey         *clustermap.AccessKey
	signer            chunkSigner
	isAdmitted        bool
	reservedBytes     int64
	putInput          object.PutInput
}

func (r *request) hasField(id field) bool { return r.presentFields.contains(id) }

// hasFraming reports whether a header delimits the body. Without one, a body would be taken for the next request.
func (r *request) hasFraming() bool { return r.contentLength != 0 || r.hasField(fieldContentLength) }

// parseHeaderBlock splits header lines that the transport has validated.
func (r *request) parseHeaderBlock(block []byte) error {
	start := len(r.arena)
	r.arena = append(r.arena, block...)
	for line := range bytes.Lines(r.arena[start:]) {
		if line = trimTrailingSpace(line); len(line) == 0 {
			continue
		}
		colon := bytes.IndexByte(line, ':')
		if colon <= 0 || line[0] <= ' ' {
			return newRequestError("A header line is folded or has no name.")
		}
		if len(r.headers) == maxHeaderCount {
			return newError(400, "RequestHeaderSectionTooLarge", "The request has more than %d headers.", maxHeaderCount)
		}
		name, value := line[:colon], line[colon+1:]
		for len(value) > 0 && value[0] <= ' ' {
			value = value[1:]
		}
		for index, character := range name {
			if character-'A' < 26 {
				name[index] = character + 'a' - 'A'
			}
		}
		r.headers = append(r.headers, pair{Name: name, Value: value})
		r.classifyHeader(name, value)
	}
	if r.hasField(fieldContentLength) && r.hasField(fieldTransferEncoding) {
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

func (r *request) classifyHeader(name, value []byte) {
	id, isField := fieldsByName[string(name)]
	switch {
	case isField && r.hasField(id):
		r.fields[id] = slices.Concat(r.fields[id], []byte(","), value)
	case isField:
		r.fields[id] = value
		r.presentFields |= 1 << id
	case !isAmzHeader(name):
		if isConditionName(name) {
			r.unsupportedHeader = name
		}
	case bytes.HasPrefix(name, []byte(userMetadataPrefix)):
		r.userMetadata = append(r.userMetadata, pair{Name: name, Value: value})
	case !isIgnorable(name, value):
		r.unsupportedHeader = name
	}
}

// parseTarget decodes the path and the query once. It never normalizes the path.
func (r *request) parseTarget() (err error) {
	rawPath, rawQuery, _ := bytes.Cut(r.target, []byte("?"))
	if len(rawPath) == 0 || rawPath[0] != '/' {
		return errInvalidURI
	}
	r.rawPath = rawPath
	if r.path, err = r.decodePercents(rawPath, false); err != nil {
		return err
	}
	for len(rawQuery) > 0 {
		var item []byte
		if item, rawQuery, _ = bytes.Cut(rawQuery, []byte("&")); len(item) == 0 {
			continue
		}
		if len(r.parameters) == maxParameterCount {
			return newArgumentError("The request has more than %d query parameters.", maxParameterCount)
		}
		name, value, _ := bytes.Cut(item, []byte("="))
		if name, err = r.decodePercents(name, true); err != nil {
			return err
		}
		if value, err = r.decodePercents(value, true); err != nil {
			return err
		}
		r.parameters = append(r.parameters, pair{Name: name, Value: value})
	}
	return nil
}

func (r *request) decodePercents(text []byte, plusIsSpace bool) ([]byte, error) {
	if bytes.IndexByte(text, '%') < 0 && (!plusIsSpace || bytes.IndexByte(text, '+') < 0) {
		return text, nil
	}
	start := len(r.arena)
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
		r.arena = append(r.arena, character[0])
	}
	return r.arena[start:], nil
}

// resolveName finds the bucket and the key in the host and the path.
func (r *request) resolveName() error {
	path := string(r.path[1:])
	if bucket := r.findHostBucket(); len(bucket) > 0 {
		r.name = object.Name{Bucket: strings.ToLower(string(bucket)), Key: path}
	} else {
		r.name.Bucket, r.name.Key, _ = strings.Cut(path, "/")
	}
	if r.name.Bucket == "" && path != "" {
		return errInvalidURI
	}
	if r.name.Key == "" {
		return nil
	}
	return validateKey(r.name.Key)
}

func (r *request) findHostBucket() []byte {
	domain := r.server.options.Domain
	if domain == "" {
		return nil
	}
	host, _, _ := bytes.Cut(r.fields[fieldHost], []byte(":"))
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

func (r *request) findParameter(name string) (value []byte, found bool) {
	for _, parameter := range r.parameters {
		if string(parameter.Name) == name {
			return parameter.Value, true
		}
	}
	return nil, false
}

func (r *request) hasParameter(name string) bool {
	_, found := r.findParameter(name)
	return found
}

func (r *request) getParameter(name string) string {
	value, _ := r.findParameter(name)
	return string(value)
}

// parseCountParameter returns a non-negative parameter, clipped to maximum.
func (r *request) parseCountParameter(name string, defaultValue, maximum int) (int, error) {
	text, _ := r.findParameter(name)
	return parseCount(name, text, defaultValue, maximum)
}

// parseCount parses the parameter or header name, whose value is text, and clips it to maximum.
func parseCount(name string, text []byte, defaultValue, maximum int) (int, error) {
	if len(text) == 0 {
		return defaultValue, nil
	}
	value, ok := parseDecimal(text)
	if !ok {
		return 0, newArgumentError("%s must be a non-negative integer, not %.100q.", name, text)
	}
	return int(min(value, int64(maximum))), nil
}

// parseDecimal parses unsigned decimal digits, and saturates at math.MaxInt64.
func parseDecimal(text []byte) (int64, bool) {
	for _, character := range text {
		if character-'0' > 9 {
			return 0, false
		}
	}
	value, _ := strconv.ParseUint(string(text), 10, 64)
	return int64(min(value, math.MaxInt64)), len(text) > 0
}

// getCaller identifies the authenticated sender and its request ID (P4).
func (r *request) getCaller() object.Caller {
	id := r.fields[fieldIdempotencyKey]
	if len(id) == 0 {
		id = r.fields[fieldInvocationID]
	}
	return object.Caller{AccessKeyID: r.accessKey.ID, Administrator: r.accessKey.Administrator, IdempotencyKey: string(id)}
}

func (r *request) getWrite() object.Write {
	conditions := object.Conditions{IfMatch: string(r.fields[fieldIfMatch]), IfNoneMatch: string(r.fields[fieldIfNoneMatch])}
	return object.Write{Caller: r.getCaller(), Name: r.name, Conditions: conditions}
}
