package object

import (
	"crypto/md5"
	"encoding/hex"
	"strconv"
	"strings"
)

// AppendText appends the tag without quotes.
func (e ETag) AppendText(text []byte) ([]byte, error) { return e.appendText(text), nil }

func (e ETag) appendText(text []byte) []byte {
	text = hex.AppendEncode(text, e.Digest[:])
	if e.Suffix != 0 {
		text = strconv.AppendUint(append(text, '-'), uint64(e.Suffix), 10)
	}
	return text
}

// String returns the tag without quotes.
func (e ETag) String() string { return string(e.appendText(make([]byte, 0, 40))) }

// ChainETag returns the tag of a version with content tag next that replaced
// previous by If-Match. No tag repeats along a chain, even if the content does.
// The suffix is the part count, and is never 0, so that clients do not take the digest for an MD5.
func ChainETag(previous, next ETag) ETag {
	return ETag{Digest: md5.Sum(next.appendText(previous.appendText(make([]byte, 0, 80)))), Suffix: max(next.Suffix, 1)}
}

// Matches reports whether e is in list, the value of an If-Match or
// If-None-Match header. Quotes are optional. A weak tag never matches.
func (e ETag) Matches(list string) bool {
	text := e.appendText(make([]byte, 0, 40))
	for member := range strings.SplitSeq(list, ",") {
		member = strings.TrimSpace(member)
		if member == "*" || strings.Trim(member, `"`) == string(text) {
			return true
		}
	}
	return false
}
