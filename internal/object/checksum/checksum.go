// Package checksum implements S3's additional checksum algorithms, and their
// combination over the parts of a multipart upload.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/crc32"

	"github.com/minio/crc64nvme"

	"tenure/internal/object"
)

// The supported algorithms, by their S3 names.
const (
	CRC32     = "CRC32"
	CRC32C    = "CRC32C"
	CRC64NVME = "CRC64NVME"
	SHA1      = "SHA1"
	SHA256    = "SHA256"
)

// New returns a hash whose Sum is the big-endian checksum, or false if algorithm is not supported.
func New(algorithm string) (hash.Hash, bool) {
	switch algorithm {
	case CRC32:
		return crc32.NewIEEE(), true
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli)), true
	case CRC64NVME:
		return crc64nvme.New(), true
	case SHA1:
		return sha1.New(), true
	case SHA256:
		return sha256.New(), true
	}
	return nil, false
}

// SupportsFullObject reports whether the checksums of parts determine the checksum of their concatenation.
func SupportsFullObject(algorithm string) bool { return getPolynomial(algorithm) != 0 }

// CombineParts returns the checksum of a multipart object: the checksum of the
// parts' checksums if composite is set, or else the CRC of the whole content.
// It returns an empty Checksum if algorithm is empty or a part lacks it.
func CombineParts(algorithm string, composite bool, parts []object.Part) (object.Checksum, error) {
	if algorithm == "" {
		return object.Checksum{}, nil
	}
	hasher, ok := New(algorithm)
	if !ok {
		return object.Checksum{}, fmt.Errorf("checksum algorithm %q is not supported", algorithm)
	}
	if !composite && !SupportsFullObject(algorithm) {
		return object.Checksum{}, fmt.Errorf("checksum algorithm %s has no full-object form", algorithm)
	}
	for index := range parts {
		stored := parts[index].Object.Attributes.Checksum
		if stored.Algorithm != algorithm || len(stored.Value) != hasher.Size() {
			return object.Checksum{}, nil
		}
		hasher.Write(stored.Value)
	}
	if composite {
		return object.Checksum{Algorithm: algorithm, Value: hasher.Sum(nil), Composite: true}, nil
	}
	field := crcField{polynomial: getPolynomial(algorithm), byteCount: hasher.Size()}
	return object.Checksum{Algorithm: algorithm, Value: field.concatenateParts(parts)}, nil
}
