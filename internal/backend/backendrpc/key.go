package backendrpc

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
)

// MaxKeyBytes limits the size of an encoded key.
const MaxKeyBytes = 4096

// ClassCount is the number of backend classes.
const ClassCount = int(backend.ClassIndex) + 1

// EncodeKey returns the class byte, the partition name, a NUL byte and key.
// Encoded keys sort by class, then partition name, then key.
func EncodeKey(partition backend.Partition, key string) (string, error) {
	if strings.IndexByte(partition.Name, 0) >= 0 {
		return "", fmt.Errorf("%w: partition name %q contains a NUL byte", ErrInvalidRequest, partition.Name)
	}
	encoded := string([]byte{byte(partition.Class)}) + partition.Name + "\x00" + key
	return encoded, ValidateKey(encoded)
}

// ValidateKey checks the size and the class byte of an encoded key or range bound.
func ValidateKey(encoded string) error {
	if len(encoded) == 0 || len(encoded) > MaxKeyBytes {
		return fmt.Errorf("%w: encoded key has %d bytes, expected 1 to %d", ErrInvalidRequest, len(encoded), MaxKeyBytes)
	}
	if int(encoded[0]) >= ClassCount {
		return fmt.Errorf("%w: unknown class %d", ErrInvalidRequest, encoded[0])
	}
	return nil
}

// DecodeKey is the inverse of EncodeKey. encoded must pass ValidateKey.
func DecodeKey(encoded string) (backend.Partition, string) {
	name, key, _ := strings.Cut(encoded[1:], "\x00")
	return backend.Partition{Class: backend.Class(encoded[0]), Name: name}, key
}

// ComputeChecksum returns the Stamp.Checksum of value.
func ComputeChecksum(value []byte) uint64 { return xxh3.Hash(value) }

// ComparePrecedence orders two states of a key by version, and then ranks a
// tombstone above a value. It returns 0 for two values of one version.
func ComparePrecedence(left, right Stamp) int {
	switch {
	case left.Version != right.Version || left.Deleted == right.Deleted:
		return cmp.Compare(left.Version, right.Version)
	case left.Deleted:
		return 1
	default:
		return -1
	}
}

// CompareRecords is ComparePrecedence with ties broken by value. The greater record wins.
func CompareRecords(left Stamp, leftValue []byte, right Stamp, rightValue []byte) int {
	if order := ComparePrecedence(left, right); order != 0 {
		return order
	}
	return bytes.Compare(leftValue, rightValue)
}
