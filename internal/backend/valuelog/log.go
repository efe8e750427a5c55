// Package valuelog stores keys and values in a log of segment files, with an index of all keys in memory.
//
// A commit is one frame, and one direct, synced write. A value is written once, and stays in its frame. A
// checkpoint is a copy of the index, so a start replays only the segments from the checkpoint's on. An
// earlier segment is reused as soon as the index no longer refers to it. The few values that would keep such
// a segment in use are committed again. An empty value refers to no segment.
//
// docs/formats/backend.md has the format, and package backend describes the threads and locks.
package valuelog

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend/localstore"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

// Options tunes a Log.
type Options struct {
	// SegmentBytes is a multiple of buffer.Alignment. Only a single larger frame exceeds it.
	SegmentBytes int64
	// IsPrewritten fills a new segment with zeros, so that a commit changes no metadata of the file system.
	IsPrewritten bool
	// MaxFreeSegments limits the unused segments that are kept for reuse.
	MaxFreeSegments int
	// MaxOpenReaders limits the segments that stay open for reading. The latest one and those in use may exceed it.
	MaxOpenReaders int
	// MaintenanceInterval is the period between attempts to reclaim space, and between retries of a write.
	MaintenanceInterval time.Duration
	// RelocationAge is how long a full segment's values get to be removed before they are moved. It also sets the rate of relocation.
	RelocationAge time.Duration
	// GetRelocatableBytes, if set, limits the live bytes of a segment that may be relocated now. It does not block.
	GetRelocatableBytes func() int64
}

// Monitor connects a Log to the accounting of its disk. No method blocks.
type Monitor interface {
	// IsSpaceLow makes the Log reclaim space at once.
	IsSpaceLow() bool
	// ReportNoSpace is called after an error of diskio.ClassOutOfSpace. The Log retries the write.
	ReportNoSpace()
	// ReportError is called after maintenance has failed. The Log retries it.
	ReportError(err error)
}

// location is where a value is. An empty value has the zero location.
type location struct {
	segment, checksum uint64
	offset, length    uint32
}

// position names a segment, and the sequence number of its first frame.
type position struct{ segment, sequence uint64 }

// Log is safe for concurrent use.
type Log struct {
	directory Directory
	runtime   sched.Runtime
	monitor   Monitor
	options   Options
	// salt is random, so that no value can imitate a frame.
	salt      uint64
	usedBytes atomic.Int64
	// valueBytes totals the lengths of the values in index.
	valueBytes atomic.Int64
	// commitCount is a copy of nextSequence.
	commitCount atomic.Uint64
	closing     chan struct{}
	// users counts the background goroutines and the reads in progress.
	users sync.WaitGroup
	// spares passes the next segment to a commit.
	spares chan spare
	// scrubRequests passes a channel to maintenance, which closes it after repairMetadata.
	scrubRequests chan chan struct{}

	// commitLock is held during a commit, and guards the next three fields.
	commitLock *sched.Semaphore
	// active receives the frames. It is nil until the first commit.
	active       *segment
	activeOffset int64
	// commitErr is permanent: after a failed write, the contents of the disk are unknown.
	commitErr error

	// mutex guards the remaining fields and those of the segments. It is never held during a system call.
	mutex    sync.Mutex
	isClosed bool
	// index holds only durable states.
	index map[string]location
	// indexBytes is the size of a checkpoint's entries.
	indexBytes int64
	segments   map[uint64]*segment
	free       []*segment
	// opened holds the segments that have a reader, in the order of opening.
	opened []*segment
	// tail is the first segment that can receive more frames.
	tail position
	// nextSequence and lastChecksum go into the next frame. They change only with both locks held.
	nextSequence, lastChecksum uint64
	// checkpointSegment is the first segment that a start replays.
	checkpointSegment uint64
	checkpointBytes   int64
}

// loadLog writes to directory only if that has no checkpoint.
func loadLog(directory Directory, runtime sched.Runtime, monitor Monitor, options Options) (*Log, error) {
	l := &Log{
		directory: directory, runtime: runtime, monitor: monitor, options: options,
		closing: make(chan struct{}), spares: make(chan spare), scrubRequests: make(chan chan struct{}), commitLock: sched.NewSemaphore(runtime, 1),
		index: map[string]location{}, segments: map[uint64]*segment{},
	}
	if err := l.recoverState(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.commitCount.Store(l.nextSequence)
	return l, nil
}

// OpenReadOnly returns a Log that changes no file, and whose commits fail. It returns fs.ErrNotExist if directory has no Log.
func OpenReadOnly(directory Directory, runtime sched.Runtime) (*Log, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	isLogFile := func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || name == checkpointName
	}
	if !slices.ContainsFunc(names, isLogFile) {
		return nil, fs.ErrNotExist
	}
	l, err := loadLog(directory, runtime, nil, Options{})
	if err == nil {
		l.commitErr = errors.ErrUnsupported
	}
	return l, err
}

// Open recovers or creates the Log in directory. It needs free space only to create one.
func Open(directory Directory, runtime sched.Runtime, monitor Monitor, options Options) (*Log, error) {
	l, err := loadLog(directory, runtime, monitor, options)
	if err != nil {
		return nil, err
	}
	// A process that is restarted again and again may never reach its first maintenance, and each start takes new segments.
	if err := errors.Join(l.writeCheckpointIfDue(), l.retireSegments()); err != nil {
		monitor.ReportError(err)
	}
	firstNumber := l.tail.segment
	l.users.Go(func() { l.supplySpares(firstNumber) })
	l.users.Go(l.runMaintenance)
	return l, nil
}

// Close waits for the calls in progress. Later calls return localstore.ErrClosed. Call it once.
// It runs in a goroutine, never on a loop.
func (l *Log) Close() (err error) {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	close(l.closing)
	l.users.Wait()
	l.commitLock.Acquire(1, sched.Forever)
	defer l.commitLock.Release(1)
	l.commitErr = localstore.ErrClosed
	for _, closed := range l.segments {
		err = errors.Join(err, closed.closeFiles())
	}
	return err
}

// GetUsedBytes returns the size of the Log's files.
func (l *Log) GetUsedBytes() int64 { return l.usedBytes.Load() }

// GetValueBytes returns the size of the current values. It never blocks.
func (l *Log) GetValueBytes() int64 { return l.valueBytes.Load() }

// GetCommitCount returns the number of durable commits since the Log was created. It takes no lock.
func (l *Log) GetCommitCount() uint64 { return l.commitCount.Load() }

// ListKeys returns all keys, in the order in which their values were written. Writers number their keys, so a caller that
// builds a tree from them has few cache misses. It delays commits, so it is for the start of a server.
func (l *Log) ListKeys() []string {
	type placedKey struct {
		key    string
		offset uint32
	}
	keysBySegment := map[uint64][]placedKey{}
	l.mutex.Lock()
	keys := make([]string, 0, len(l.index))
	for key, value := range l.index {
		keysBySegment[value.segment] = append(keysBySegment[value.segment], placedKey{key, value.offset})
	}
	l.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(keysBySegment)) {
		slices.SortFunc(keysBySegment[number], func(left, right placedKey) int { return cmp.Compare(left.offset, right.offset) })
		for _, placed := range keysBySegment[number] {
			keys = append(keys, placed.key)
		}
	}
	return keys
}

// Commit applies mutations in order and atomically, and returns once they are
// durable. It blocks only through the runtime, so a task of an event loop may call it.
func (l *Log) Commit(mutations []localstore.Mutation) error {
	l.commitLock.Acquire(1, sched.Forever)
	defer l.commitLock.Release(1)
	return l.commitLocked(mutations)
}

func (l *Log) commitLocked(mutations []localstore.Mutation) error {
	if l.commitErr != nil || len(mutations) == 0 {
		return l.commitErr
	}
	encoded, err := encodeFrame(mutations)
	if err != nil {
		return err
	}
	defer encoded.Release()
	size := int64(len(encoded.Bytes))
	if l.active == nil || l.activeOffset+size > l.options.SegmentBytes {
		if err := l.switchSegment(); err != nil {
			return err
		}
	}
	written := sealFrame(encoded.Bytes, l.salt^l.active.number, l.nextSequence, l.lastChecksum)
	if l.commitErr = l.retryWrite(func() error { return l.active.writer.Write(l.activeOffset, encoded.Bytes) }); l.commitErr != nil {
		return l.commitErr
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.applyFrame(written, l.active.number, l.activeOffset)
	l.commitCount.Store(l.nextSequence)
	l.activeOffset += size
	l.active.writtenBytes = l.activeOffset
	l.growSegment(l.active, l.activeOffset)
	return nil
}

// retryWrite repeats write until it succeeds, the disk has failed, or the Log closes.
func (l *Log) retryWrite(write func() error) error {
	for {
		switch err := write(); diskio.ClassifyError(err) {
		case diskio.ClassNone, diskio.ClassFailure:
			return err
		case diskio.ClassTransient:
			l.monitor.ReportError(err)
		case diskio.ClassOutOfSpace:
			l.monitor.ReportNoSpace()
			// Maintenance cannot do this while it makes the write itself, or waits for commitLock.
			if err := sched.RunInGoroutine(l.runtime, func() error { return l.removeFreeSegments(0) }); err != nil {
				l.monitor.ReportError(err)
			}
		}
		l.runtime.Sleep(l.options.MaintenanceInterval)
		if l.isClosing() {
			return localstore.ErrClosed
		}
	}
}

func (l *Log) isClosing() bool {
	select {
	case <-l.closing:
		return true
	default:
		return false
	}
}

// applyFrame updates the index for a frame that is at offset in a segment. The caller holds mutex.
func (l *Log) applyFrame(applied frame, segmentNumber uint64, offset int64) {
	l.nextSequence, l.lastChecksum = applied.sequence+1, applied.checksum
	valueOffset := uint32(offset) + uint32(frameHeaderBytes+len(applied.table))
	for table := applied.table; len(table) > 0; {
		var current entry
		current, table, _ = decodeEntry(table) // parseFrame has validated the table.
		l.removeKey(current.key)
		if !current.isRemoval {
			l.insertKey(string(current.key), location{segment: segmentNumber, checksum: current.checksum, offset: valueOffset, length: current.length})
			valueOffset += current.length
		}
	}
}

func (l *Log) removeKey(key []byte) {
	if previous, exists := l.index[string(key)]; exists {
		delete(l.index, string(key))
		l.valueBytes.Add(-int64(previous.length))
		l.indexBytes -= int64(checkpointEntryBytes + len(key))
		if holder := l.segments[previous.segment]; holder != nil {
			holder.liveBytes -= int64(entryHeaderBytes+len(key)) + int64(previous.length)
		}
	}
}

// insertKey requires that key is absent.
func (l *Log) insertKey(key string, value location) {
	if value.length == 0 {
		value = location{}
	}
	l.index[key] = value
	l.valueBytes.Add(int64(value.length))
	l.indexBytes += int64(checkpointEntryBytes + len(key))
	if holder := l.segments[value.segment]; holder != nil {
		holder.liveBytes += int64(entryHeaderBytes+len(key)) + int64(value.length)
		holder.keys = append(holder.keys, key)
	}
}
