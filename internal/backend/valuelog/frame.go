package valuelog

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
)

// A frame is a header, a table with one entry per mutation, the values, and zeros up to a multiple of blockBytes.
// So a commit never writes to a block that holds an earlier one.
const (
	blockBytes = buffer.Alignment

	// The header starts with the checksum of the rest of the header and the table.
	tagOffset        = 8
	sequenceOffset   = 16
	previousOffset   = 24
	tableBytesOffset = 32
	frameHeaderBytes = 36

	// An entry is the key's length, the value's length, the value's checksum, and the key.
	entryHeaderBytes = 2 + 4 + 8
	removalLength    = math.MaxUint32

	maxFrameBytes = 1 << 30
)

// frame refers to the bytes of an encoded frame.
type frame struct {
	sequence uint64
	// checksum identifies the frame, and previousChecksum the one before it.
	checksum, previousChecksum uint64
	table                      []byte
	// values is cut short if the file ends within the frame.
	values []byte
}

type entry struct {
	key       []byte
	length    uint32
	checksum  uint64
	isRemoval bool
}

func roundUpToBlock(byteCount int) int { return (byteCount + blockBytes - 1) / blockBytes * blockBytes }

func appendEntry[Key string | []byte](encoded []byte, key Key, length uint32, checksum uint64) []byte {
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(key)))
	encoded = binary.LittleEndian.AppendUint32(encoded, length)
	encoded = binary.LittleEndian.AppendUint64(encoded, checksum)
	return append(encoded, key...)
}

func decodeEntry(encoded []byte) (decoded entry, rest []byte, isValid bool) {
	if len(encoded) < entryHeaderBytes {
		return entry{}, nil, false
	}
	end := entryHeaderBytes + int(binary.LittleEndian.Uint16(encoded))
	if end > len(encoded) {
		return entry{}, nil, false
	}
	decoded = entry{key: encoded[entryHeaderBytes:end], length: binary.LittleEndian.Uint32(encoded[2:]), checksum: binary.LittleEndian.Uint64(encoded[6:])}
	if decoded.length == removalLength {
		decoded.length, decoded.isRemoval = 0, true
	}
	return decoded, encoded[end:], decoded.length <= backend.MaxValueBytes
}

// encodeFrame returns a frame whose header sealFrame completes.
func encodeFrame(mutations []localstore.Mutation) (*buffer.Buffer, error) {
	tableBytes, valueBytes := 0, 0
	for _, mutation := range mutations {
		if tableBytes += entryHeaderBytes + len(mutation.Key); !mutation.Remove {
			valueBytes += len(mutation.Value)
		}
		if len(mutation.Key) > math.MaxUint16 || len(mutation.Value) > backend.MaxValueBytes || tableBytes+valueBytes > maxFrameBytes {
			return nil, fmt.Errorf("%w: a commit is too large: key_bytes=%d value_bytes=%d commit_bytes=%d",
				backendrpc.ErrInvalidRequest, len(mutation.Key), len(mutation.Value), tableBytes+valueBytes)
		}
	}
	encoded := buffer.Allocate(roundUpToBlock(frameHeaderBytes + tableBytes + valueBytes))
	binary.LittleEndian.PutUint32(encoded.Bytes[tableBytesOffset:], uint32(tableBytes))
	table, remainder := encoded.Bytes[:frameHeaderBytes], encoded.Bytes[frameHeaderBytes+tableBytes:]
	for _, mutation := range mutations {
		if mutation.Remove {
			table = appendEntry(table, mutation.Key, removalLength, 0)
		} else {
			table = appendEntry(table, mutation.Key, uint32(len(mutation.Value)), xxh3.Hash(mutation.Value))
			remainder = remainder[copy(remainder, mutation.Value):]
		}
	}
	clear(remainder)
	return encoded, nil
}

// sealFrame completes the header. The result has no values.
func sealFrame(encoded []byte, tag, sequence, previousChecksum uint64) frame {
	tableEnd := frameHeaderBytes + int(binary.LittleEndian.Uint32(encoded[tableBytesOffset:]))
	binary.LittleEndian.PutUint64(encoded[tagOffset:], tag)
	binary.LittleEndian.PutUint64(encoded[sequenceOffset:], sequence)
	binary.LittleEndian.PutUint64(encoded[previousOffset:], previousChecksum)
	binary.LittleEndian.PutUint64(encoded, xxh3.Hash(encoded[tagOffset:tableEnd]))
	return decodeFrame(encoded, tableEnd, tableEnd)
}

func decodeFrame(data []byte, tableEnd, valuesEnd int) frame {
	return frame{
		sequence: binary.LittleEndian.Uint64(data[sequenceOffset:]),
		checksum: binary.LittleEndian.Uint64(data), previousChecksum: binary.LittleEndian.Uint64(data[previousOffset:]),
		table: data[frameHeaderBytes:tableEnd], values: data[tableEnd:valuesEnd],
	}
}

// parseFrame returns the frame at the start of data and its padded size, or a size of 0 if there is none. The
// tag differs for each use of a file, so a stale frame in a reused segment is none. It does not verify the values.
func parseFrame(data []byte, tag uint64) (parsed frame, size int) {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data[tagOffset:]) != tag {
		return frame{}, 0
	}
	tableEnd := frameHeaderBytes + int(binary.LittleEndian.Uint32(data[tableBytesOffset:]))
	if tableEnd > len(data) || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[tagOffset:tableEnd]) {
		return frame{}, 0
	}
	end := tableEnd
	for table := data[frameHeaderBytes:tableEnd]; len(table) > 0; {
		current, rest, isValid := decodeEntry(table)
		if !isValid {
			return frame{}, 0
		}
		table, end = rest, end+int(current.length)
	}
	return decodeFrame(data, tableEnd, min(end, len(data))), roundUpToBlock(end)
}

// hasIntactValues reports whether every value of a parsed frame matches its checksum.
func (f frame) hasIntactValues() bool {
	for table, values := f.table, f.values; len(table) > 0; {
		var current entry
		current, table, _ = decodeEntry(table)
		if int(current.length) > len(values) || !current.isRemoval && xxh3.Hash(values[:current.length]) != current.checksum {
			return false
		}
		values = values[current.length:]
	}
	return true
}
