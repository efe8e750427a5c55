package object

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// CheckContent compares the last segment of key with digest, the SHA-256 of a body, in lower-case hexadecimal.
func CheckContent(key string, digest [sha256.Size]byte) ContentCheck {
	var encoded [2 * sha256.Size]byte
	if hex.Encode(encoded[:], digest[:]); string(encoded[:]) != getLastSegment(key) {
		return ContentDiffers
	}
	return ContentMatches
}

// IsContentAddress reports whether CheckContent returns ContentMatches for key and some digest.
func IsContentAddress(key string) bool {
	segment := getLastSegment(key)
	return len(segment) == 2*sha256.Size && strings.Trim(segment, "0123456789abcdef") == ""
}

func getLastSegment(key string) string { return key[strings.LastIndexByte(key, '/')+1:] }

// HashingBody is a body that can compute its SHA-256 while it is read. Every body of a front end is one.
// Any other gets no ContentDigest, and is read again from storage if a rule needs its SHA-256.
type HashingBody interface {
	// RequireSHA256 must precede the first read.
	RequireSHA256()
	// GetSHA256 is valid once the whole body has been read without an error.
	GetSHA256() [sha256.Size]byte
}
