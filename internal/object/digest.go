package object

import (
	"crypto/sha256"

	"tenure/internal/platform/clusterversion"
)

// DigestVersion is the cluster version from which versions, parts and displaced ETags have a ContentDigest, and deleted buckets are searched for ETags.
const DigestVersion clusterversion.Version = 13

// TruncateSHA256 returns the ContentDigest of a body with that SHA-256.
func TruncateSHA256(sum [sha256.Size]byte) ContentDigest { return ContentDigest(sum[:]) }

// IsKnown reports whether d is not zero.
func (d ContentDigest) IsKnown() bool { return d != ContentDigest{} }

// DiffersFrom reports whether both digests are known, and belong to different bodies.
func (d ContentDigest) DiffersFrom(other ContentDigest) bool {
	return d != other && d.IsKnown() && other.IsKnown()
}

// CombinePartDigests returns the digest of the object that parts form. It is unknown if that of any part is.
func CombinePartDigests(parts []Part) ContentDigest {
	digests := make([]byte, 0, len(ContentDigest{})*len(parts))
	for index := range parts {
		digest := parts[index].Object.ContentDigest
		if !digest.IsKnown() {
			return ContentDigest{}
		}
		digests = append(digests, digest[:]...)
	}
	return TruncateSHA256(sha256.Sum256(digests))
}
