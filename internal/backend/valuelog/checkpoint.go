package valuelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	// formatVersion covers the checkpoint and the frames.
	formatVersion           = 1
	checkpointName          = "keys.checkpoint"
	temporaryCheckpointName = "keys.checkpoint.new"
	// A checkpoint's entry is a frame's entry, followed by the segment's number and the value's offset.
	locationBytes        = 8 + 4
	checkpointEntryBytes = entryHeaderBytes + locationBytes
	// keysPerLock limits the time that a commit waits for a checkpoint.
	keysPerLock = 512
)

type checkpointHeader struct {
	Salt uint64
	// A start replays the segments from Segment on. Their first frame has the number Sequence.
	Segment, Sequence uint64
	// The frames before EndSequence were durable when the checkpoint was written.
	EndSequence uint64
	EntryCount  uint64
}

// encodeCheckpoint lets commits continue, so each key has its state of some moment since the
// start of the header's segment. The replay repeats every change since then, in order.
func (l *Log) encodeCheckpoint() (checkpointHeader, []byte) {
	l.mutex.Lock()
	expectedBytes := l.indexBytes
	l.mutex.Unlock()
	// The envelope is built in place, since a copy would take as many page faults again.
	entriesOffset := 1 + binary.Size(checkpointHeader{})
	encoded := make([]byte, entriesOffset, expectedBytes+expectedBytes/8+2*blockBytes)
	l.mutex.Lock()
	header := checkpointHeader{Salt: l.salt, Segment: l.tail.segment, Sequence: l.tail.sequence}
	for key, value := range l.index {
		encoded = appendEntry(encoded, key, value.length, value.checksum)
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, value.segment), value.offset)
		if header.EntryCount++; header.EntryCount%keysPerLock == 0 {
			l.mutex.Unlock()
			sched.YieldToRequests()
			l.mutex.Lock()
		}
	}
	header.EndSequence = l.nextSequence
	l.mutex.Unlock()
	_, _ = binary.Encode(encoded[1:], binary.LittleEndian, header) // The type has a fixed size.
	size := len(encoded) + crc32.Size
	encoded = append(encoded, make([]byte, roundUpToBlock(size)-size)...)
	return header, envelope.Append(encoded[:0], formatVersion, encoded[1:])
}

// writeCheckpoint replaces the checkpoint atomically.
// It runs in a goroutine, never on a loop.
func (l *Log) writeCheckpoint() error {
	header, encoded := l.encodeCheckpoint()
	if err := l.directory.Remove(temporaryCheckpointName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	writer, err := l.directory.OpenWriter(temporaryCheckpointName)
	if err != nil {
		return err
	}
	if err := errors.Join(writeRange(writer, 0, int64(len(encoded)), encoded), writer.Close()); err != nil {
		return errors.Join(err, l.directory.Remove(temporaryCheckpointName))
	}
	if err := l.directory.Rename(temporaryCheckpointName, checkpointName); err != nil {
		return err
	}
	if err := l.directory.Sync(); err != nil {
		return err
	}
	l.recordCheckpoint(header, len(encoded))
	return nil
}

func (l *Log) recordCheckpoint(header checkpointHeader, size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes.Add(int64(size) - l.checkpointBytes)
	l.checkpointSegment, l.checkpointBytes = header.Segment, int64(size)
}

// unwrapCheckpoint verifies the checksum, and returns the header and the encoded entries.
func unwrapCheckpoint(encoded []byte) (header checkpointHeader, entries []byte, err error) {
	payload, err := envelope.Unwrap(formatVersion, encoded)
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		return header, nil, err
	}
	headerBytes := 0
	if err == nil {
		headerBytes, err = binary.Decode(payload, binary.LittleEndian, &header)
	}
	if err != nil {
		return header, nil, fmt.Errorf("%w: %w", backendrpc.ErrCorrupt, err)
	}
	return header, payload[headerBytes:], nil
}

// decodeCheckpoint fills the index.
func (l *Log) decodeCheckpoint(encoded []byte) (checkpointHeader, error) {
	header, payload, err := unwrapCheckpoint(encoded)
	if err != nil {
		return header, err
	}
	l.index = make(map[string]location, min(header.EntryCount, uint64(len(payload)/checkpointEntryBytes)))
	for index := range header.EntryCount {
		current, rest, isValid := decodeEntry(payload)
		if !isValid || len(rest) < locationBytes {
			return header, fmt.Errorf("%w: entry %d of %d is malformed", backendrpc.ErrCorrupt, index, header.EntryCount)
		}
		l.removeKey(current.key) // A key that was stored again during the checkpoint may appear twice.
		l.insertKey(string(current.key), location{
			segment: binary.LittleEndian.Uint64(rest), offset: binary.LittleEndian.Uint32(rest[8:]), length: current.length, checksum: current.checksum,
		})
		payload = rest[locationBytes:]
	}
	l.recordCheckpoint(header, len(encoded))
	return header, nil
}
