package valuelog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

const (
	segmentSuffix = ".segment"
	// backgroundWriteBytes limits one write of maintenance, and so the time that a commit waits behind it in the device.
	backgroundWriteBytes = 256 << 10
)

// segment is one use of a file. Numbers start at 1, and a reused file gets a new one.
type segment struct {
	number uint64
	// reader is opened by a read. It is closed only while readerCount is 0.
	reader Reader
	// writer is nil from some time after the segment's last frame.
	writer      Writer
	readerCount atomic.Int32

	// fileBytes is the size of the file, writtenBytes that of its frames, and liveBytes that of the values in the index.
	fileBytes, writtenBytes, liveBytes int64
	// keys holds every key whose value was in the segment.
	keys []string
	// pageChecksums holds, by offset, those of each value of which a range has been read.
	pageChecksums map[uint32][]uint32
	// sealTime is when the next segment became active.
	sealTime time.Duration
	// retryTime is when a relocation that left values behind may be repeated.
	retryTime time.Duration
}

// spare is the result of preparing a segment.
type spare struct {
	segment *segment
	err     error
}

func getSegmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func parseSegmentName(name string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return number, err == nil && number > 0 && name == getSegmentName(number)
}

func (s *segment) closeFiles() (err error) {
	if s.reader != nil {
		err = s.reader.Close()
	}
	if s.writer != nil {
		err = errors.Join(err, s.writer.Close())
	}
	s.reader, s.writer = nil, nil
	return err
}

func (l *Log) growSegment(grown *segment, fileBytes int64) {
	if fileBytes > grown.fileBytes {
		l.usedBytes.Add(fileBytes - grown.fileBytes)
		grown.fileBytes = fileBytes
	}
}

// switchSegment makes the spare segment active. The caller holds commitLock.
func (l *Log) switchSegment() error {
	var next spare
	select {
	case next = <-l.spares:
	default: // A channel would block the whole event loop.
		next.err = sched.RunInGoroutine(l.runtime, func() error {
			select {
			case next = <-l.spares:
				return next.err
			case <-l.closing:
				return localstore.ErrClosed
			}
		})
	}
	if next.err != nil {
		return next.err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.active != nil {
		l.active.sealTime = l.runtime.Now()
	}
	l.active, l.activeOffset = next.segment, 0
	l.segments[l.active.number] = l.active
	l.tail = position{segment: l.active.number, sequence: l.nextSequence}
	return nil
}

// supplySpares keeps one segment ready. It has its own goroutine, because maintenance commits and so may wait for a spare.
// It runs in a goroutine, never on a loop.
func (l *Log) supplySpares(number uint64) {
	for ; ; number++ {
		next := spare{segment: &segment{number: number}}
		if next.err = l.prepareSegment(next.segment); next.err != nil {
			_ = next.segment.closeFiles()
		}
		select {
		case l.spares <- next:
		case <-l.closing:
			_ = next.segment.closeFiles()
			return
		}
	}
}

// prepareSegment makes the name durable before any frame is written, so that a start computes the frames' tag.
// It runs in a goroutine, never on a loop.
func (l *Log) prepareSegment(prepared *segment) error {
	name := getSegmentName(prepared.number)
	if reused := l.takeFreeSegment(0); reused != nil {
		if err := l.retryWrite(func() error { return l.directory.Rename(getSegmentName(reused.number), name) }); err != nil {
			return err
		}
		prepared.fileBytes = reused.fileBytes
	}
	return l.retryWrite(func() (err error) {
		_ = prepared.closeFiles()
		if prepared.writer, err = l.directory.OpenWriter(name); err != nil {
			return err
		}
		if l.options.IsPrewritten {
			if err := writeRange(prepared.writer, prepared.fileBytes/blockBytes*blockBytes, l.options.SegmentBytes, nil); err != nil {
				return err
			}
			l.growSegment(prepared, l.options.SegmentBytes)
		}
		return l.directory.Sync()
	})
}

// takeFreeSegment returns nil unless more than keptCount segments are free.
func (l *Log) takeFreeSegment(keptCount int) (taken *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.free) > keptCount {
		taken, l.free = l.free[0], l.free[1:]
	}
	return taken
}

// writeRange fills the blocks from offset to end with data, followed by zeros.
func writeRange(writer Writer, offset, end int64, data []byte) error {
	aligned := buffer.Allocate(backgroundWriteBytes)
	defer aligned.Release()
	for ; offset < end; offset += backgroundWriteBytes {
		chunk := aligned.Bytes[:min(backgroundWriteBytes, end-offset)]
		copiedBytes := copy(chunk, data)
		clear(chunk[copiedBytes:])
		data = data[copiedBytes:]
		if err := writer.Write(offset, chunk); err != nil {
			return err
		}
	}
	return nil
}
