package valuelog

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

const (
	// checkpointFactor is the least ratio of the bytes that a checkpoint makes reclaimable to its own size.
	checkpointFactor = 8
	// Relocation starts when the garbage of the sparse segments exceeds 1/garbageDivisor of all live bytes.
	garbageDivisor = 4
	// minRelocationBytes is the least that one round of maintenance may copy, so that relocation ends in a finite time.
	minRelocationBytes = 1 << 20
	// relocationRetryDelay gives a peer the time to repair an unreadable value.
	relocationRetryDelay = time.Minute
)

// runMaintenance runs in a goroutine, never on a loop.
func (l *Log) runMaintenance() {
	ticker := time.NewTicker(l.options.MaintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.closing:
			return
		case done := <-l.scrubRequests:
			if err := l.repairMetadata(); err != nil && !l.isClosing() {
				l.monitor.ReportError(err)
			}
			close(done)
			continue
		case <-ticker.C:
		}
		for hasMore, copiedBytes := true, int64(0); hasMore && !l.isClosing(); {
			var err error
			if hasMore, err = l.reclaimSpace(&copiedBytes); err != nil && !l.isClosing() {
				l.monitor.ReportError(err)
			}
		}
	}
}

// reclaimSpace relocates at most one segment, and reports whether it did. It adds to copiedBytes, which counts the values
// that the current round has relocated. A failed checkpoint does not stop the other steps, which may free the space that it needs.
func (l *Log) reclaimSpace(copiedBytes *int64) (hasMore bool, err error) {
	err = errors.Join(l.writeCheckpointIfDue(), l.retireSegments())
	isSpaceLow, keptCount := l.monitor.IsSpaceLow(), l.options.MaxFreeSegments
	if isSpaceLow {
		keptCount = 0
	}
	err = errors.Join(err, l.removeFreeSegments(keptCount))
	source, excessBytes := l.selectSparseSegment(isSpaceLow)
	maxBytes := l.getRelocationBudget(excessBytes, isSpaceLow) - *copiedBytes
	if source == nil || maxBytes <= 0 {
		return false, err
	}
	movedBytes, relocationErr := l.relocateValues(source, maxBytes)
	*copiedBytes += movedBytes
	err = errors.Join(err, relocationErr)
	return err == nil, err
}

// getRelocationBudget returns the bytes that one round may copy: at that rate, as many as excessBytes are copied in RelocationAge.
// The excess therefore grows until the rate matches that at which commits leave garbage, and a backlog causes no burst.
func (l *Log) getRelocationBudget(excessBytes int64, isSpaceLow bool) int64 {
	roundCount := int64(l.options.RelocationAge / l.options.MaintenanceInterval)
	if isSpaceLow || roundCount <= 1 {
		return math.MaxInt64
	}
	return max(minRelocationBytes, excessBytes/roundCount)
}

func (l *Log) writeCheckpointIfDue() error {
	if !l.isCheckpointDue() {
		return nil
	} else if err := l.writeCheckpoint(); err != nil {
		return fmt.Errorf("write a checkpoint: %w", err)
	}
	return nil
}

func (l *Log) isCheckpointDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var reclaimableBytes int64
	for number := l.checkpointSegment; number < l.tail.segment; number++ {
		if sealed := l.segments[number]; sealed != nil {
			reclaimableBytes += max(sealed.fileBytes, blockBytes)
		}
	}
	return reclaimableBytes > checkpointFactor*l.indexBytes
}

// retireSegments frees the segments that neither the index, a read nor the next start needs, and closes idle files.
func (l *Log) retireSegments() (err error) {
	var retired []*segment
	var idleFiles []io.Closer
	l.mutex.Lock()
	for number, candidate := range l.segments {
		if number < l.tail.segment && candidate.writer != nil {
			idleFiles, candidate.writer = append(idleFiles, candidate.writer), nil
		}
		if number < l.checkpointSegment && candidate.liveBytes == 0 && candidate.readerCount.Load() == 0 {
			retired, candidate.keys = append(retired, candidate), nil
			delete(l.segments, number)
		}
	}
	l.opened = slices.DeleteFunc(l.opened, func(kept *segment) bool { return l.segments[kept.number] != kept })
	l.mutex.Unlock()
	for _, file := range idleFiles {
		err = errors.Join(err, file.Close())
	}
	for _, unused := range retired {
		if err = errors.Join(err, unused.closeFiles()); unused.fileBytes > l.options.SegmentBytes {
			err = errors.Join(err, l.removeSegment(unused))
			continue
		}
		l.mutex.Lock()
		l.free = append(l.free, unused)
		l.mutex.Unlock()
	}
	return err
}

// removeFreeSegments leaves keptCount. Removal is paced, so Close does not wait for all of it: the next start frees the rest.
func (l *Log) removeFreeSegments(keptCount int) (err error) {
	for excess := l.takeFreeSegment(keptCount); excess != nil && !l.isClosing(); excess = l.takeFreeSegment(keptCount) {
		err = errors.Join(err, l.removeSegment(excess))
	}
	return err
}

func (l *Log) removeSegment(removed *segment) error {
	err := l.directory.Remove(getSegmentName(removed.number))
	if err == nil {
		l.usedBytes.Add(-removed.fileBytes)
	}
	return err
}

// isSparse is false for a segment that relocation has just filled, whatever the sizes of its values.
func (s *segment) isSparse() bool {
	return s.liveBytes > 0 && (4*s.liveBytes < 3*s.writtenBytes || 4*s.liveBytes < s.fileBytes)
}

// selectSparseSegment returns the segment whose relocation frees the most bytes, or nil if none is due.
// excessBytes is the garbage beyond the share at which relocation starts.
func (l *Log) selectSparseSegment(isSpaceLow bool) (selected *segment, excessBytes int64) {
	now, maxLiveBytes := l.runtime.Now(), int64(math.MaxInt64)
	if l.options.GetRelocatableBytes != nil {
		maxLiveBytes = l.options.GetRelocatableBytes()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var liveBytes, garbageBytes int64
	for number, candidate := range l.segments {
		liveBytes += candidate.liveBytes
		isOld := isSpaceLow || now-candidate.sealTime >= l.options.RelocationAge
		if number < l.checkpointSegment && isOld && now >= candidate.retryTime && candidate.isSparse() && candidate.liveBytes <= maxLiveBytes {
			garbageBytes += candidate.fileBytes - candidate.liveBytes
			if selected == nil || candidate.fileBytes-candidate.liveBytes > selected.fileBytes-selected.liveBytes {
				selected = candidate
			}
		}
	}
	if excessBytes = garbageBytes - liveBytes/garbageDivisor; !isSpaceLow && excessBytes <= 0 {
		return nil, 0
	}
	return selected, excessBytes
}

// relocation is a value that was read from source.
type relocation struct {
	key    []byte
	value  *buffer.Buffer
	source location
}

// relocateValues commits the values of source again, until it has read maxBytes. An unreadable one stays where it is, so that its reads keep failing.
func (l *Log) relocateValues(source *segment, maxBytes int64) (movedBytes int64, err error) {
	source.retryTime = l.runtime.Now() + relocationRetryDelay
	var batch []relocation
	var readErr error
	batchBytes := 0
	slices.Sort(source.keys) // A key that was stored twice must be moved once.
	source.keys = slices.Compact(source.keys)
	for _, key := range source.keys {
		l.mutex.Lock()
		isLive := l.index[key].segment == source.number
		l.mutex.Unlock()
		if !isLive {
			continue
		}
		if movedBytes >= maxBytes {
			source.retryTime = 0 // The next round continues.
			break
		}
		moved := relocation{key: []byte(key)}
		if moved.value, moved.source, err = l.readValue(moved.key, readAnywhere); err != nil {
			if !errors.Is(err, localstore.ErrNotFound) {
				readErr = fmt.Errorf("relocate key %q: %w", key, err)
			}
			continue
		}
		movedBytes += int64(len(moved.value.Bytes))
		if batch, batchBytes = append(batch, moved), batchBytes+cap(moved.value.Bytes); batchBytes >= backgroundWriteBytes {
			if err := l.commitRelocations(batch); err != nil {
				return movedBytes, err
			}
			batch, batchBytes = batch[:0], 0
		}
	}
	return movedBytes, errors.Join(readErr, l.commitRelocations(batch))
}

// commitRelocations skips each key that has changed since its read, and releases the values.
func (l *Log) commitRelocations(batch []relocation) error {
	l.commitLock.Acquire(1, sched.Forever)
	defer l.commitLock.Release(1)
	var mutations []localstore.Mutation
	l.mutex.Lock()
	for _, moved := range batch {
		if current, exists := l.index[string(moved.key)]; exists && current == moved.source {
			mutations = append(mutations, localstore.Mutation{Key: moved.key, Value: moved.value.Bytes})
		}
	}
	l.mutex.Unlock()
	err := l.commitLocked(mutations)
	for _, moved := range batch {
		moved.value.Release()
	}
	return err
}
