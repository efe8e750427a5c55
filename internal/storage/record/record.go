// Package record defines the format of an extent: an array of fixed-size
// records, each with a checksum over its payload and its address. A record is
// written once, so any valid copy of it is the right one, and replicas can be
// read, compared and repaired record by record without an index.
package record

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Address Range
//msgp:replace clustermap.VolumeID with:uint32

const (
	// Size is the stored size of a record: its payload, then a 64-bit checksum.
	Size = 4096
	// PayloadSize is the number of object bytes that a record holds.
	PayloadSize = Size - 8
	// MaxIndex bounds the record indexes of an extent, which limits a file to 1 TiB.
	MaxIndex = 1 << 28

	formatVersion = 1
)

// Address identifies one record.
type Address struct {
	Volume clustermap.VolumeID
	Extent uint64
	Index  int64
}

// Range is the records of Extent with indexes from Start up to, and excluding, End.
type Range struct {
	Extent     uint64
	Start, End int64
}

// Add returns the address that is count records after a.
func (a Address) Add(count int64) Address {
	a.Index += count
	return a
}

// GetRange returns the range of count records that starts at a.
func (a Address) GetRange(count int64) Range {
	return Range{Extent: a.Extent, Start: a.Index, End: a.Index + count}
}

func (a Address) String() string {
	return fmt.Sprintf("volume=%d extent=%016x record=%d", a.Volume, a.Extent, a.Index)
}

// GetCount returns the number of records that hold payloadSize bytes.
func GetCount(payloadSize int64) int64 { return (payloadSize + PayloadSize - 1) / PayloadSize }

// PutPayload copies data into records, at offset within their concatenated payloads.
func PutPayload(records []byte, offset int, data []byte) {
	for len(data) > 0 {
		start := offset / PayloadSize * Size
		count := copy(records[start+offset%PayloadSize:start+PayloadSize], data)
		data, offset = data[count:], offset+count
	}
}

// GetPayload fills data from records, starting at offset within their concatenated payloads.
func GetPayload(data, records []byte, offset int) {
	for len(data) > 0 {
		start := offset / PayloadSize * Size
		count := copy(data, records[start+offset%PayloadSize:start+PayloadSize])
		data, offset = data[count:], offset+count
	}
}

// ClearPadding zeroes the part of the last record that follows payloadSize bytes of payload.
func ClearPadding(records []byte, payloadSize int) {
	if usedSize := payloadSize % PayloadSize; usedSize != 0 {
		clear(records[len(records)-Size+usedSize:])
	}
}

// PutChecksums sets the checksums of records, the first of which is to be stored at address.
func PutChecksums(records []byte, address Address) {
	for ; len(records) > 0; records, address = records[Size:], address.Add(1) {
		binary.LittleEndian.PutUint64(records[PayloadSize:], computeChecksum(records, address))
	}
}

// AreValid reports whether records is exactly count valid records that start at address.
func AreValid(records []byte, address Address, count int64) bool {
	if int64(len(records)) != count*Size {
		return false
	}
	for ; len(records) > 0; records, address = records[Size:], address.Add(1) {
		if !isValid(records, address) {
			return false
		}
	}
	return true
}

// FindValid returns the ranges of the valid records in records, which start at address.
func FindValid(records []byte, address Address) Set {
	var valid Set
	for ; len(records) >= Size; records, address = records[Size:], address.Add(1) {
		if isValid(records, address) {
			valid.Add(address.GetRange(1))
		}
	}
	return valid
}

func isValid(records []byte, address Address) bool {
	return binary.LittleEndian.Uint64(records[PayloadSize:]) == computeChecksum(records, address)
}

func computeChecksum(records []byte, address Address) uint64 {
	var input [29]byte
	input[0] = formatVersion
	binary.LittleEndian.PutUint32(input[1:], uint32(address.Volume))
	binary.LittleEndian.PutUint64(input[5:], address.Extent)
	binary.LittleEndian.PutUint64(input[13:], uint64(address.Index))
	binary.LittleEndian.PutUint64(input[21:], xxh3.Hash(records[:PayloadSize]))
	return xxh3.Hash(input[:])
}
