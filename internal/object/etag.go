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

// DeriveOpaqueETag returns a tag for a version with tag contentTag that request wrote over previous.
// It depends on request, so it does not repeat even if previous and contentTag do.
// The suffix is the part count, and is never 0, so that clients do not take the digest for an MD5.
func DeriveOpaqueETag(previous, contentTag ETag, request RequestID) ETag {
	input := contentTag.appendText(previous.appendText(append(make([]byte, 0, 96), request[:]...)))
	return ETag{Digest: md5.Sum(input), Suffix: max(contentTag.Suffix, 1)}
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
