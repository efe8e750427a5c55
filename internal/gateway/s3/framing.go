package s3

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"net/http/httputil"
	"slices"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

var (
	errMalformedHTTP = newError(400, "BadRequest", "The request is not valid HTTP/1.1.")
	errHeadTooLarge  = newError(400, "RequestHeaderSectionTooLarge", "The request line and headers exceed %d bytes.", maxHeaderBytes)
	errUnknownCoding = newUnimplementedError("The only implemented Transfer-Encoding is chunked.")
	errHTTPTrailer   = newUnimplementedError("An x-amz- field or Content-MD5 in an HTTP trailer is not implemented. Send it as a header, or in the trailer of a streaming payload.")
)

// framing is what a request's head says about its connection (RFC 9112).
type framing struct {
	isHTTP10, keepsAlive, expectsContinue bool
}

// peekHead returns the request line and the headers, with their line ends, and without consuming them.
// It calls beforeWait before it waits for the rest of a head that has begun. It returns nil if reader has buffered only empty lines.
func peekHead(reader *bufio.Reader, beforeWait func() error) ([]byte, error) {
	for lineStart, skippedCount := 0, 0; ; {
		buffered, _ := reader.Peek(min(reader.Buffered(), maxHeaderBytes))
		length := bytes.IndexByte(buffered[lineStart:], '\n') + 1
		isEmptyLine := length == 1 || length == 2 && buffered[lineStart] == '\r'
		switch {
		case isEmptyLine && lineStart > 0:
			return buffered[:lineStart+length], nil
		case isEmptyLine: // Some clients end a body with an extra line break.
			if skippedCount++; skippedCount > maxHeaderCount {
				return nil, errMalformedHTTP
			}
			_, _ = reader.Discard(length)
		case length > 0:
			lineStart += length
		case len(buffered) == maxHeaderBytes:
			return nil, errHeadTooLarge
		default:
			if len(buffered) == 0 {
				return nil, nil
			}
			if err := beforeWait(); err != nil {
				return nil, err
			}
			if _, err := reader.Peek(len(buffered) + 1); err != nil {
				return nil, err
			}
		}
	}
}

// parseHead keeps a copy of head, a result of peekHead. It sets contentLength to -1 for a chunked body.
func (m *message) parseHead(head []byte) (parsed framing, err error) {
	line, block, _ := bytes.Cut(head, []byte("\n"))
	m.arena = append(m.arena, bytes.TrimSuffix(line, []byte("\r"))...)
	method, remainder, _ := bytes.Cut(m.arena, []byte(" "))
	target, version, _ := bytes.Cut(remainder, []byte(" "))
	parsed.isHTTP10 = string(version) == "HTTP/1.0"
	if !isToken(method) || len(target) == 0 || hasControlCharacter(target) || !parsed.isHTTP10 && string(version) != "HTTP/1.1" {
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
	switch coding := m.fields[fieldTransferEncoding]; {
	case m.hasField(fieldContentLength):
		var isValid bool
		// A repeated header has been joined with a comma, and so is not a number.
		if m.contentLength, isValid = parseDecimal(m.fields[fieldContentLength]); !isValid {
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

// lowerTokenBytes maps each byte that a token may hold to its lower case, and every other byte to 0.
var lowerTokenBytes = func() (table [256]byte) {
	for character := range rune(unicode.MaxASCII) {
		if httpguts.IsTokenRune(character) {
			table[character] = byte(unicode.ToLower(character))
		}
	}
	return table
}()

func isToken(text []byte) bool {
	return len(text) > 0 && !slices.ContainsFunc(text, func(character byte) bool { return lowerTokenBytes[character] == 0 })
}

// hasControlCharacter ignores tabs.
func hasControlCharacter(text []byte) bool { return findControlCharacter(text) < len(text) }

// findControlCharacter returns the index of the first control character other than a tab, or len(text).
func findControlCharacter(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	index := 0
	for ; index+8 <= len(text); index += 8 { // It skips eight bytes at a time, unless one is below 0x20 or is 0x7f.
		word := binary.LittleEndian.Uint64(text[index:])
		if candidates := ((word - ones*' ') | ((word ^ ones*0x7f) - ones)) &^ word & highBits; candidates != 0 {
			index += bits.TrailingZeros64(candidates) / 8
			break
		}
	}
	for ; index < len(text); index++ {
		if character := text[index]; character < ' ' && character != '\t' || character == 0x7f {
			break
		}
	}
	return index
}

// maxChunkedReadBytes keeps one read well within StallTimeout at minBytesPerSecond. The decoder may return only once it has filled its destination.
const maxChunkedReadBytes = 32 << 10

// framedBody reads one request's body, and nothing that follows it.
type framedBody struct {
	input *connectionInput
	// chunks is set for a chunked body, and remainingBytes for any other.
	chunks         io.Reader
	remainingBytes int64
	// err is permanent, so that nothing is read after a framing error or the end.
	err error
}

func (b *framedBody) reset(input *connectionInput, contentLength int64) {
	*b = framedBody{input: input, remainingBytes: contentLength}
	if contentLength < 0 {
		b.chunks = httputil.NewChunkedReader(input.acquireReader())
	}
}

// hasBufferedBytes reports whether the next Read is certain not to wait.
func (b *framedBody) hasBufferedBytes() bool {
	return b.chunks == nil && b.input.reader != nil && b.input.reader.Buffered() > 0
}

func (b *framedBody) Read(data []byte) (count int, err error) {
	switch {
	case b.err != nil:
	case b.chunks != nil:
		if count, b.err = b.chunks.Read(data[:min(len(data), maxChunkedReadBytes)]); errors.Is(b.err, io.EOF) {
			b.err = skipTrailers(b.input.acquireReader())
		}
	default:
		count, b.err = b.input.Read(data[:min(int64(len(data)), b.remainingBytes)])
		if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
			b.err = io.EOF
		} else if errors.Is(b.err, io.EOF) {
			b.err = io.ErrUnexpectedEOF
		}
	}
	return count, b.err
}

// skipTrailers returns io.EOF once it has consumed the empty line that ends a chunked body.
func skipTrailers(reader *bufio.Reader) error {
	for range maxHeaderCount {
		switch line, err := reader.ReadSlice('\n'); {
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case !bytes.HasSuffix(line, []byte("\r\n")):
			return errMalformedHTTP
		case len(line) == len("\r\n"):
			return io.EOF
		case isAmzHeader(bytes.ToLower(line)) || bytes.HasPrefix(bytes.ToLower(line), []byte(fieldNames[fieldContentMD5])):
			return errHTTPTrailer
		}
	}
	return errMalformedHTTP
}
