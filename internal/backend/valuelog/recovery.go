package valuelog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tenure/internal/backend/backendrpc"
)

// recoverState fills the index from the checkpoint and the frames after it. The process
// never writes to a segment that it finds, so a torn frame is the last one in its segment.
// It runs in a goroutine, never on a loop.
func (l *Log) recoverState() error {
	// A process that was killed may have left changes that are visible, but not durable.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	names, err := l.directory.List()
	if err != nil {
		return err
	}
	if err := l.openSegments(names); err != nil {
		return err
	}
	if !slices.Contains(names, checkpointName) {
		if len(l.segments) > 0 {
			return fmt.Errorf("%w: there are %d segments, but the file %s is missing", backendrpc.ErrCorrupt, len(l.segments), checkpointName)
		}
		l.salt, l.tail = l.runtime.Random(), position{segment: 1}
		return l.retryWrite(l.writeCheckpoint)
	}
	header, err := l.loadCheckpoint()
	if err != nil {
		return fmt.Errorf("load the file %s: %w", checkpointName, err)
	}
	l.salt, l.nextSequence = header.Salt, header.Sequence
	nextNumber, state := header.Segment, replay{salt: l.salt, nextSequence: header.Sequence, applyFrame: l.applyFrame}
	for _, number := range slices.Sorted(maps.Keys(l.segments)) {
		if number >= header.Segment {
			data, err := l.readFile(getSegmentName(number))
			if err == nil {
				err = state.replaySegment(number, data)
			}
			if err != nil {
				return fmt.Errorf("replay the file %s: %w", getSegmentName(number), err)
			}
			// A spare that its process never used is free at once.
			if nextNumber = number + 1; state.lastSegment != number && l.segments[number].liveBytes == 0 {
				l.free = append(l.free, l.segments[number])
				delete(l.segments, number)
			}
		}
	}
	// A frame that was durable before the checkpoint is not torn, so damage to its values fails only their reads.
	if state.lastSegment != 0 && (state.last.sequence < header.EndSequence || state.last.hasIntactValues()) {
		l.applyFrame(state.last, state.lastSegment, state.lastOffset)
	}
	if l.nextSequence < header.EndSequence {
		return fmt.Errorf("%w: commit %d is missing or damaged, and the checkpoint covers %d commits", backendrpc.ErrCorrupt, l.nextSequence, header.EndSequence)
	}
	l.tail = position{segment: nextNumber, sequence: l.nextSequence}
	return nil
}

func (l *Log) openSegments(names []string) error {
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			// The last write of a killed process may still be in progress.
			writer, err := l.directory.OpenWriter(name)
			if err != nil {
				return err
			}
			_ = writer.Close()
			reader, size, err := l.directory.OpenReader(name)
			if err != nil {
				return err
			}
			_ = reader.Close()
			l.segments[number] = &segment{number: number, writtenBytes: size, sealTime: l.runtime.Now()}
			l.growSegment(l.segments[number], size)
		}
	}
	return nil
}

// readFile also syncs the file, since the last write of a killed process may be visible, but not durable.
// It runs in a goroutine, never on a loop.
func (l *Log) readFile(name string) ([]byte, error) {
	reader, size, err := l.directory.OpenReader(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, errors.Join(readFully(reader, data, 0), reader.Sync(), reader.Close())
}

func (l *Log) loadCheckpoint() (checkpointHeader, error) {
	encoded, err := l.readFile(checkpointName)
	if err != nil {
		return checkpointHeader{}, err
	}
	return l.decodeCheckpoint(encoded)
}

// replay applies frames in order. A commit starts only after the previous one is durable, so a frame with a
// successor was complete: damage to its values fails their reads, and damage to its table fails the start.
// Only the last frame may be torn. The process after a torn frame uses its sequence number again.
type replay struct {
	salt, nextSequence uint64
	applyFrame         func(applied frame, segmentNumber uint64, offset int64)
	// last is not applied yet. lastSegment is 0 before the first frame.
	last        frame
	lastSegment uint64
	lastOffset  int64
}

func (r *replay) replaySegment(number uint64, data []byte) error {
	for offset := 0; offset < len(data); {
		parsed, size := parseFrame(data[offset:], r.salt^number)
		if size == 0 { // The search continues, because a later frame would show that this one is damaged.
			offset += blockBytes
			continue
		}
		if r.lastSegment != 0 && parsed.previousChecksum == r.last.checksum {
			r.applyFrame(r.last, r.lastSegment, r.lastOffset)
			r.nextSequence = r.last.sequence + 1
		}
		if parsed.sequence != r.nextSequence {
			return fmt.Errorf("%w: commit %d is missing or damaged, and commit %d is at offset %d", backendrpc.ErrCorrupt, r.nextSequence, parsed.sequence, offset)
		}
		r.last, r.lastSegment, r.lastOffset = parsed, number, int64(offset)
		offset += size
	}
	return nil
}
