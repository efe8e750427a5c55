// Package envelope adds a format version and a checksum to a stored value.
// The layout is: version (1 byte), payload, CRC-32C of both (4 bytes, little-endian).
package envelope

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Errors that Unwrap reports.
var (
	ErrCorrupt            = errors.New("stored value fails its checksum")
	ErrUnsupportedVersion = errors.New("stored value has an unsupported format version")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// ExtendChecksum returns the CRC-32C of the bytes whose CRC-32C is checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// Wrap returns the concatenation of parts in an envelope.
func Wrap(version byte, parts ...[]byte) []byte {
	size := 1 + crc32.Size
	for _, part := range parts {
		size += len(part)
	}
	return Append(make([]byte, 0, size), version, parts...)
}

// Append appends the result of Wrap to destination.
func Append(destination []byte, version byte, parts ...[]byte) []byte {
	value := append(destination, version)
	for _, part := range parts {
		value = append(value, part...)
	}
	return binary.LittleEndian.AppendUint32(value, ComputeChecksum(value[len(destination):]))
}

// Unwrap verifies value and returns its payload, which aliases value.
func Unwrap(version byte, value []byte) ([]byte, error) {
	end := len(value) - crc32.Size
	if end < 1 || ComputeChecksum(value[:end]) != binary.LittleEndian.Uint32(value[end:]) {
		return nil, fmt.Errorf("%w: length=%d", ErrCorrupt, len(value))
	}
	if value[0] != version {
		return nil, fmt.Errorf("%w: found %d, expected %d", ErrUnsupportedVersion, value[0], version)
	}
	return value[1:end], nil
}
