package s3

import (
	"crypto/sha256"

	"tenure/internal/object/checksum"
)

// RequireSHA256 implements object.HashingBody. It adds no work if a signed payload or a checksum has that digest already.
func (p *payload) RequireSHA256() {
	if p.expectedSHA256 == nil && !p.hasSHA256Checksum() {
		if p.reusedContentHash == nil {
			p.reusedContentHash = sha256.New()
		}
		p.contentHash = p.reusedContentHash
		p.contentHash.Reset()
	}
}

// GetSHA256 implements object.HashingBody.
func (p *payload) GetSHA256() [sha256.Size]byte {
	switch {
	case p.expectedSHA256 != nil: // verifyDigests has compared it with the bytes.
		return [sha256.Size]byte(p.expectedSHA256)
	case p.hasSHA256Checksum():
		return [sha256.Size]byte(p.checksumHash.Sum(p.digest[:0]))
	}
	return [sha256.Size]byte(p.contentHash.Sum(p.digest[:0]))
}

func (p *payload) hasSHA256Checksum() bool {
	return p.checksumKind != nil && p.checksumKind.algorithm == checksum.SHA256
}
