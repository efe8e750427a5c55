package logwitness

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
)

// This file is the format of a segment of the journal: see docs/formats/log.md.

const (
	blockBytes = buffer.Alignment
	// frameHeaderBytes holds a checksum of the rest, the salt of the segment, and the length of the entries.
	frameHeaderBytes = 20
	// entryHeaderBytes holds the numbers of an entry, and the length of its batch.
	entryHeaderBytes = 36
)

// entry is one copy. Its fields are those of an AppendRequest.
type entry struct {
	incarnation        clustermap.IncarnationID
	mapVersion         clustermap.Version
	sequence, observed uint64
	batch              []byte
}

func appendEntry(entries []byte, added entry) []byte {
	for _, number := range [...]uint64{uint64(added.incarnation), uint64(added.mapVersion), added.sequence, added.observed} {
		entries = binary.LittleEndian.AppendUint64(entries, number)
	}
	return append(binary.LittleEndian.AppendUint32(entries, uint32(len(added.batch))), added.batch...)
}

// scanEntries yields entries whose batches alias encoded. It stops at an incomplete one.
func scanEntries(encoded []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for remaining := encoded; len(remaining) >= entryHeaderBytes; {
			getNumber := func(index int) uint64 { return binary.LittleEndian.Uint64(remaining[8*index:]) }
			end := entryHeaderBytes + int(binary.LittleEndian.Uint32(remaining[entryHeaderBytes-4:]))
			if end > len(remaining) || !yield(entry{
				incarnation: clustermap.IncarnationID(getNumber(0)), mapVersion: clustermap.Version(getNumber(1)),
				sequence: getNumber(2), observed: getNumber(3), batch: remaining[entryHeaderBytes:end],
			}) {
				return
			}
			remaining = remaining[end:]
		}
	}
}

func roundToBlocks(size int) int { return (size + blockBytes - 1) / blockBytes * blockBytes }

// sealFrame fills in the header of frame, whose entries follow frameHeaderBytes, and extends it with zeros to paddedSize.
func sealFrame(frame []byte, salt uint64, paddedSize int) []byte {
	binary.LittleEndian.PutUint64(frame[8:], salt)
	binary.LittleEndian.PutUint32(frame[16:], uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint64(frame, xxh3.Hash(frame[8:]))
	clear(frame[len(frame):paddedSize])
	return frame[:paddedSize]
}

// isUnused reports whether no frame was ever written to the start of segment.
func isUnused(segment []byte) bool {
	return [frameHeaderBytes]byte(segment) == [frameHeaderBytes]byte{}
}

// scanSegment yields the entries of the valid frames that have the salt at the start of segment, also after a damaged frame.
// Other bytes are from an earlier use of the segment, and may be a client's key that imitates a frame.
func scanSegment(segment []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for offset := 0; offset+frameHeaderBytes <= len(segment); {
			frame, salt := segment[offset:], binary.LittleEndian.Uint64(segment[8:])
			end := frameHeaderBytes + int(binary.LittleEndian.Uint32(frame[16:]))
			// A client can guess the salt of an erased block.
			hasSameSalt := binary.LittleEndian.Uint64(frame[8:]) == salt && salt != 0 && salt != math.MaxUint64
			if !hasSameSalt || end > len(frame) || binary.LittleEndian.Uint64(frame) != xxh3.Hash(frame[8:end]) {
				offset += blockBytes
				continue
			}
			for found := range scanEntries(frame[frameHeaderBytes:end]) {
				if !yield(found) {
					return
				}
			}
			offset += roundToBlocks(end)
		}
	}
}
