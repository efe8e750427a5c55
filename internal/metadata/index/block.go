package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"tenure/internal/cluster/clustermap"
)

// kindBits is the width of the Kind that is packed with a value's length.
const kindBits = 2

// storedKindDated is the stored kind of a KindSet entry that has a date.
const storedKindDated = 3

// appendBlockEntry appends item to a block whose last key is previousKey, which is empty for an empty block.
func appendBlockEntry(block, previousKey []byte, item *entry) []byte {
	sharedLength := getSharedPrefixLength(previousKey, item.key)
	block = binary.AppendUvarint(block, uint64(sharedLength))
	block = binary.AppendUvarint(block, uint64(len(item.key)-sharedLength))
	kind := item.kind
	if kind == KindSet && item.date != 0 {
		kind = storedKindDated
	}
	block = binary.AppendUvarint(block, uint64(len(item.value))<<kindBits|uint64(kind))
	if kind == KindSetExpiring || kind == storedKindDated {
		block = binary.AppendUvarint(block, uint64(item.date))
	}
	return append(append(block, item.key[sharedLength:]...), item.value...)
}

func getSharedPrefixLength(left, right []byte) int {
	limit, length := min(len(left), len(right)), 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(left[length:]) ^ binary.LittleEndian.Uint64(right[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

// blockReader decodes the entries of a block in order.
type blockReader struct {
	remaining []byte
	// current.key is overwritten by each readEntry. current.value aliases the block.
	current   entry
	truncated bool
}

func (r *blockReader) resetBlock(block []byte) {
	r.remaining, r.current.key, r.truncated = block, r.current.key[:0], false
}

func (r *blockReader) readUvarint() uint64 {
	number, size := binary.Uvarint(r.remaining)
	r.truncated = r.truncated || size <= 0
	r.remaining = r.remaining[max(size, 0):]
	return number
}

// readEntry returns the next entry, or nil at the end of the block.
func (r *blockReader) readEntry() (*entry, error) {
	if len(r.remaining) == 0 {
		return nil, nil
	}
	sharedLength, suffixLength, packed := r.readUvarint(), r.readUvarint(), r.readUvarint()
	valueLength, kind := packed>>kindBits, Kind(packed&(1<<kindBits-1))
	r.current.kind, r.current.date = kind, 0
	if kind == KindSetExpiring || kind == storedKindDated {
		r.current.date = clustermap.ClusterTime(r.readUvarint())
	}
	if kind == storedKindDated {
		r.current.kind = KindSet
	}
	available := uint64(len(r.remaining))
	if r.truncated || sharedLength > uint64(len(r.current.key)) ||
		suffixLength > available || valueLength > available-suffixLength {
		return nil, fmt.Errorf("%w: block entry has kind=%d sharedLength=%d suffixLength=%d valueLength=%d with %d bytes available",
			ErrMalformed, kind, sharedLength, suffixLength, valueLength, available)
	}
	end := suffixLength + valueLength
	r.current.key = append(r.current.key[:sharedLength], r.remaining[:suffixLength]...)
	r.current.value, r.remaining = r.remaining[suffixLength:end:end], r.remaining[end:]
	return &r.current, nil
}

// skipToKey returns the next entry whose key is at least key, or nil if the block has none.
func (r *blockReader) skipToKey(key []byte) (*entry, error) {
	for {
		item, err := r.readEntry()
		if item == nil || bytes.Compare(item.key, key) >= 0 {
			return item, err
		}
	}
}
