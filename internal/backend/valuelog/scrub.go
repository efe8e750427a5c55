package valuelog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// ScrubMetadata reads from the device what the next start needs: the checkpoint, and the tables of the later frames.
// If one is damaged, it reports that to the Monitor, and writes a checkpoint that makes all of them unnecessary. It blocks its thread.
// It runs in a goroutine, never on a loop.
func (l *Log) ScrubMetadata() {
	done := make(chan struct{})
	select {
	case l.scrubRequests <- done:
		<-done
	case <-l.closing:
	}
}

// repairMetadata runs in the goroutine of maintenance, so the checkpoint and its segments stay in place.
func (l *Log) repairMetadata() error {
	damage := l.verifyMetadata()
	if damage == nil {
		return nil
	}
	l.commitLock.Acquire(1, sched.Forever)
	err := l.commitErr
	if err == nil {
		err = l.switchSegment()
	}
	l.commitLock.Release(1)
	if err == nil {
		err = l.writeCheckpoint()
	}
	if err != nil {
		return errors.Join(damage, fmt.Errorf("write a checkpoint: %w", err))
	}
	return fmt.Errorf("%w; a new checkpoint replaces it", damage)
}

func (l *Log) verifyMetadata() error {
	writtenBytes := map[uint64]int64{}
	l.mutex.Lock()
	encoded, endSequence, lastChecksum := make([]byte, l.checkpointBytes), l.nextSequence, l.lastChecksum
	for number, listed := range l.segments {
		if number >= l.checkpointSegment {
			writtenBytes[number] = listed.writtenBytes
		}
	}
	l.mutex.Unlock()
	var header checkpointHeader
	err := l.readDevice(checkpointName, encoded, 0)
	if err == nil {
		header, _, err = unwrapCheckpoint(encoded)
	}
	if err != nil {
		return fmt.Errorf("scrub the file %s: %w", checkpointName, err)
	}
	state := replay{salt: l.salt, nextSequence: header.Sequence, applyFrame: func(frame, uint64, int64) {}}
	for _, number := range slices.Sorted(maps.Keys(writtenBytes)) {
		data := make([]byte, writtenBytes[number])
		if err = l.readDevice(getSegmentName(number), data, 0); err == nil {
			err = state.replaySegment(number, data)
		}
		if err != nil {
			return fmt.Errorf("scrub the file %s: %w", getSegmentName(number), err)
		}
	}
	if state.nextSequence != endSequence && (state.lastSegment == 0 || state.last.checksum != lastChecksum) {
		return fmt.Errorf("scrub the segments: %w: commit %d is missing or damaged", backendrpc.ErrCorrupt, endSequence-1)
	}
	return nil
}

// readDevice fills data from offset of the file with name, in reads that are small enough not to delay a commit.
func (l *Log) readDevice(name string, data []byte, offset int64) error {
	aligned := buffer.Allocate(backgroundWriteBytes)
	defer aligned.Release()
	for len(data) > 0 {
		skippedBytes := int(offset % blockBytes)
		chunk := aligned.Bytes[:min(backgroundWriteBytes, roundUpToBlock(skippedBytes+len(data)))]
		count, err := l.directory.ReadUncached(name, chunk, offset-int64(skippedBytes))
		if err != nil {
			return err
		} else if count <= skippedBytes {
			return fmt.Errorf("%w: the file %s ends before offset %d", backendrpc.ErrCorrupt, name, offset)
		}
		copiedBytes := copy(data, chunk[skippedBytes:count])
		data, offset = data[copiedBytes:], offset+int64(copiedBytes)
	}
	return nil
}
