package logwitness

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// noSegment is the activeIndex of a journal whose next frame starts a segment.
const noSegment = -1

var errNotLoaded = errors.New("the log witness has not read its journal yet")

// File is the open journal. Its methods are those of storage.File.
type File interface {
	Read(offset int64, data []byte) error
	Write(offset int64, buffers ...[]byte) error
	Close() error
}

// logState is what a witness knows of one log.
type logState struct {
	mapVersion clustermap.Version
	// The copies after observed and through highest are live.
	observed, highest uint64
	// isIdle is set by the maintenance, and cleared by each entry.
	isIdle bool
}

// frameQueue is the next frame, and the callers whose entries it holds.
type frameQueue struct {
	frame      []byte
	responders []func(*rpc.Empty, error)
}

// journal stores the copies of all logs in one file of equal segments. A segment is overwritten once it holds no live copy,
// so a write changes no metadata of the file system, and nothing is ever moved. Every stored entry is a true batch, in any order.
type journal struct {
	runtime sched.Runtime
	options Options
	// openFile blocks its thread. It reports an absent file as fs.ErrNotExist.
	openFile func(create bool) (File, error)

	mutex    sync.Mutex
	isLoaded bool
	logs     map[clustermap.IncarnationID]*logState
	// segments has, for each segment of the file, the highest sequence of each log in it.
	segments  []map[clustermap.IncarnationID]uint64
	next      frameQueue
	isWriting bool

	// Only the task of writeFrames uses these. The next frame goes to activeOffset within segment activeIndex.
	file                      File
	activeIndex, activeOffset int
	salt                      uint64
	written                   frameQueue
}

func newJournal(runtime sched.Runtime, options Options, openFile func(create bool) (File, error)) *journal {
	return &journal{runtime: runtime, options: options, openFile: openFile, logs: map[clustermap.IncarnationID]*logState{}, activeIndex: noSegment}
}

// load indexes the entries of earlier processes. No other method succeeds before it has.
func (j *journal) load() error {
	indexes := make([]int, j.options.MaxSegmentCount)
	for index := range indexes {
		indexes[index] = index
	}
	err := j.readSegments(indexes, func(index int, found entry) {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.updateLog(found)
		j.indexEntry(index, found)
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.isLoaded = err == nil
	return err
}

// readSegments blocks its thread. The batch of an entry is valid only until visit returns.
func (j *journal) readSegments(indexes []int, visit func(index int, found entry)) error {
	file, err := j.openFile(false)
	if err != nil {
		return err
	}
	content := buffer.Allocate(j.options.SegmentBytes)
	defer content.Release()
	for _, index := range indexes {
		offset := int64(index * j.options.SegmentBytes)
		err := file.Read(offset, content.Bytes[:blockBytes])
		if err == nil && isUnused(content.Bytes) {
			continue
		} else if err == nil {
			err = file.Read(offset, content.Bytes)
		}
		if err != nil {
			return errors.Join(err, file.Close())
		}
		for found := range scanSegment(content.Bytes) {
			visit(index, found)
		}
	}
	return file.Close()
}

// updateLog requires j.mutex.
func (j *journal) updateLog(added entry) {
	state := j.logs[added.incarnation]
	if state == nil {
		state = &logState{}
		j.logs[added.incarnation] = state
	}
	*state = logState{
		mapVersion: max(state.mapVersion, added.mapVersion), observed: max(state.observed, added.observed), highest: max(state.highest, added.sequence),
	}
}

// indexEntry requires j.mutex.
func (j *journal) indexEntry(index int, stored entry) {
	for len(j.segments) <= index {
		j.segments = append(j.segments, map[clustermap.IncarnationID]uint64{})
	}
	j.segments[index][stored.incarnation] = max(j.segments[index][stored.incarnation], stored.sequence)
}

// isLive requires j.mutex.
func (j *journal) isLive(incarnation clustermap.IncarnationID, sequence uint64) bool {
	state := j.logs[incarnation]
	return state != nil && sequence > state.observed
}

// enqueueEntry never blocks. Unless it fails, respond runs once the entry is synced, or its write has failed.
func (j *journal) enqueueEntry(added entry, respond func(*rpc.Empty, error)) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !j.isLoaded {
		return errNotLoaded
	}
	j.updateLog(added)
	if j.next.frame == nil {
		j.next.frame = buffer.AllocateZeros(j.options.SegmentBytes)[:frameHeaderBytes]
	}
	if len(j.next.frame)+entryHeaderBytes+len(added.batch) > j.options.SegmentBytes {
		return fmt.Errorf("%w: %d bytes of copies wait for the disk, and the batch has %d", rpc.ErrOverloaded, len(j.next.frame), len(added.batch))
	}
	j.next = frameQueue{frame: appendEntry(j.next.frame, added), responders: append(j.next.responders, respond)}
	if !j.isWriting {
		j.isWriting = true
		j.runtime.GoOnLoop(j.writeFrames)
	}
	return nil
}

// writeFrames writes all entries that have arrived during the previous write as one frame, until none waits.
func (j *journal) writeFrames() {
	j.mutex.Lock()
	for len(j.next.responders) > 0 {
		j.next, j.written = j.written, j.next
		j.mutex.Unlock()
		err := j.writeFrame(j.written.frame)
		for _, respond := range j.written.responders {
			respond(&rpc.Empty{}, err)
		}
		clear(j.written.responders)
		j.written = frameQueue{frame: j.written.frame[:frameHeaderBytes], responders: j.written.responders[:0]}
		j.mutex.Lock()
	}
	j.isWriting = false
	j.mutex.Unlock()
}

func (j *journal) writeFrame(frame []byte) (err error) {
	if j.file == nil {
		if err := sched.RunInGoroutine(j.runtime, func() (err error) {
			j.file, err = j.openFile(true)
			return err
		}); err != nil {
			j.file = nil
			return fmt.Errorf("open the journal of log copies: %w", err)
		}
	}
	size := roundToBlocks(len(frame))
	paddedSize := size
	if j.activeIndex == noSegment || j.activeOffset+size > j.options.SegmentBytes {
		isNew, err := j.startSegment()
		if err != nil {
			return err
		} else if isNew { // Its later frames then allocate no block.
			paddedSize = j.options.SegmentBytes
		}
	}
	if err := j.file.Write(int64(j.activeIndex*j.options.SegmentBytes+j.activeOffset), sealFrame(frame, j.salt, paddedSize)); err != nil {
		// The file may have been deleted, and the torn frame may hold the salt of its segment.
		err = errors.Join(err, sched.RunInGoroutine(j.runtime, j.file.Close))
		j.file, j.activeIndex = nil, noSegment
		return fmt.Errorf("write the journal of log copies: %w", err)
	}
	j.activeOffset += size
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for stored := range scanEntries(frame[frameHeaderBytes:]) {
		j.indexEntry(j.activeIndex, stored)
	}
	return nil
}

// startSegment activates the first segment without a live copy. isNew means that it extends the file.
func (j *journal) startSegment() (isNew bool, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	index := slices.IndexFunc(j.segments, func(highest map[clustermap.IncarnationID]uint64) bool {
		for incarnation, sequence := range highest {
			if j.isLive(incarnation, sequence) {
				return false
			}
		}
		return true
	})
	if isNew = index < 0; !isNew {
		clear(j.segments[index])
	} else if index = len(j.segments); index >= j.options.MaxSegmentCount {
		return false, fmt.Errorf("%w: all %d segments of the journal hold unobserved log copies", rpc.ErrOverloaded, index)
	}
	j.activeIndex, j.activeOffset, j.salt = index, 0, j.runtime.Random()
	return isNew, nil
}

// readLog returns the encoded live entries of a log, which include all that were acknowledged before the call. It blocks its thread.
func (j *journal) readLog(incarnation clustermap.IncarnationID) (entries []byte, err error) {
	var indexes []int
	var observed uint64
	j.mutex.Lock()
	isLoaded := j.isLoaded
	for index, highest := range j.segments {
		if j.isLive(incarnation, highest[incarnation]) {
			indexes, observed = append(indexes, index), j.logs[incarnation].observed
		}
	}
	j.mutex.Unlock()
	if !isLoaded {
		return nil, errNotLoaded
	} else if indexes == nil {
		return nil, nil
	}
	err = j.readSegments(indexes, func(_ int, found entry) {
		if found.incarnation == incarnation && found.sequence > observed {
			entries = appendEntry(entries, found)
		}
	})
	return entries, err
}

// sweepLogs drops the logs for which hasEnded holds. It returns, in ascending order, those that have live copies, and no entry since the last call.
func (j *journal) sweepLogs(hasEnded func(clustermap.IncarnationID, clustermap.Version) bool) (idle []clustermap.IncarnationID) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for incarnation, state := range j.logs {
		if hasEnded(incarnation, state.mapVersion) {
			delete(j.logs, incarnation)
		} else if state.isIdle && state.highest > state.observed {
			idle = append(idle, incarnation)
		}
		state.isIdle = true
	}
	slices.Sort(idle)
	return idle
}

// releaseCopies releases those of a log through observed.
func (j *journal) releaseCopies(incarnation clustermap.IncarnationID, observed uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if state := j.logs[incarnation]; state != nil {
		state.observed = max(state.observed, observed)
	}
}
