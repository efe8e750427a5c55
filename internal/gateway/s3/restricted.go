package s3

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// restrictedPattern matches a CDATA section, or a character that XML 1.0 forbids and a key may hold. Its groups are a decimal and a hexadecimal reference.
// An unclosed section extends to the end, so that no byte is searched twice.
var restrictedPattern = regexp.MustCompile(`(?s)<!\[CDATA\[.*?(?:\]\]>|$)|&#0*([0-8]|1[124-9]|2\d|3[01]|6553[45]);|&#x0*((?i:[0-8bcef]|1[\da-f]|fff[ef]));|[\x{fffe}\x{ffff}]`)

// restrictedEscaper passes the characters of restrictedPattern through encoding/xml, which refuses them although listings write them.
// Each becomes a random marker and four hexadecimal digits.
type restrictedEscaper struct{ marker string }

func newRestrictedEscaper() restrictedEscaper {
	return restrictedEscaper{"~" + strconv.FormatUint(rand.Uint64(), 36)}
}

func (e restrictedEscaper) escapeDocument(text []byte) []byte {
	if !bytes.Contains(text, []byte("&#")) && !bytes.Contains(text, []byte("\xef\xbf")) {
		return text
	}
	return restrictedPattern.ReplaceAllFunc(text, func(match []byte) []byte {
		if match[0] == '<' {
			return match
		}
		var code uint64
		switch groups := restrictedPattern.FindSubmatch(match); {
		case groups[1] != nil:
			code, _ = strconv.ParseUint(string(groups[1]), 10, 16)
		case groups[2] != nil:
			code, _ = strconv.ParseUint(string(groups[2]), 16, 16)
		default:
			code = uint64(bytes.Runes(match)[0])
		}
		return fmt.Appendf(nil, "%s%04x", e.marker, code)
	})
}

// unescapeText reverses escapeDocument for the decoded text of an element.
func (e restrictedEscaper) unescapeText(text []byte) []byte {
	segments := strings.Split(string(text), e.marker)
	text = []byte(segments[0])
	for _, segment := range segments[1:] {
		digitCount := min(4, len(segment))
		code, _ := strconv.ParseUint(segment[:digitCount], 16, 16)
		text = append(append(text, string(rune(code))...), segment[digitCount:]...)
	}
	return text
}
