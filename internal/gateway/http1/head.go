package http1

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

// Limits of a request's head.
const (
	MaxHeadBytes   = 32 << 10
	MaxHeaderCount = 256
)

// Refusals of a head.
var (
	ErrMalformed    = errors.New("the request is not valid HTTP/1.1")
	ErrHeadTooLarge = errors.New("the request line and headers are too large")
)

// PeekHead returns the request line and the headers, with their line ends, and without consuming them.
// It calls beforeWait before it waits for the rest of a head that has begun. It returns nil if reader has buffered only empty lines.
func PeekHead(reader *bufio.Reader, beforeWait func() error) ([]byte, error) {
	for lineStart, skippedCount := 0, 0; ; {
		buffered, _ := reader.Peek(min(reader.Buffered(), MaxHeadBytes))
		length := bytes.IndexByte(buffered[lineStart:], '\n') + 1
		isEmptyLine := length == 1 || length == 2 && buffered[lineStart] == '\r'
		switch {
		case isEmptyLine && lineStart > 0:
			return buffered[:lineStart+length], nil
		case isEmptyLine: // Some clients end a body with an extra line break.
			if skippedCount++; skippedCount > MaxHeaderCount {
				return nil, ErrMalformed
			}
			_, _ = reader.Discard(length)
		case length > 0:
			lineStart += length
		case len(buffered) == MaxHeadBytes:
			return nil, ErrHeadTooLarge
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

// LowerTokenBytes maps each byte that a token may hold to its lower case, and every other byte to 0.
var LowerTokenBytes = func() (table [256]byte) {
	for character := range rune(unicode.MaxASCII) {
		if httpguts.IsTokenRune(character) {
			table[character] = byte(unicode.ToLower(character))
		}
	}
	return table
}()

// IsToken reports whether text is a token (RFC 9110), such as a method.
func IsToken(text []byte) bool {
	return len(text) > 0 && !slices.ContainsFunc(text, func(character byte) bool { return LowerTokenBytes[character] == 0 })
}

// HasControlCharacter ignores tabs.
func HasControlCharacter(text []byte) bool { return FindControlCharacter(text) < len(text) }

// FindControlCharacter returns the index of the first control character other than a tab, or len(text).
func FindControlCharacter(text []byte) int {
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
