package index

import (
	"bytes"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	// maxSegmentBytes bounds the size of a summary when entries are large.
	maxSegmentBytes = 16 << 20
	// putBatchSize is the most values that a runWriter buffers and then puts in parallel.
	putBatchSize = 8
	// A segment with more than SegmentEntryCount/rangeSplitDivisor entries ends where the first byte of the keys changes.
	rangeSplitDivisor = 4
)

// runWriter streams ascending entries into a new run, with bounded memory.
type runWriter struct {
	index *Index
	// beforePut is called with the size of each batch of values. Its error aborts the run.
	beforePut func(byteCount int) error
	// isUrgent reports whether the run may delay commits with full batches.
	isUrgent func() bool

	record runRecord
	// valueCount counts the values whose put has started.
	valueCount        uint32
	bufferedValues    [][]byte
	segmentSeparators [][]byte
	summaries         []*summary

	// The unfinished segment.
	hashes          []uint64
	blockSeparators [][]byte
	blockOffsets    []uint32
	chunkEnds       []uint32
	blockWriteTimes []int64
	sampler         sampler
	directories     directoryBuilder
	chunk           []byte
	block           []byte
	filterBuilder   filterBuilder
}

// addEntry appends item, whose key has the given hash and is greater than every earlier key.
func (w *runWriter) addEntry(item *entry, hash uint64) error {
	previousKey, options := w.record.LastKey, &w.index.store.options
	// Every create looks up its request ID, in a key range that has few entries. A filter of their own stays in the processor's cache.
	if len(w.hashes) > options.SegmentEntryCount/rangeSplitDivisor && getSharedPrefixLength(previousKey, item.key) == 0 {
		if err := w.finishSegment(); err != nil {
			return err
		}
	}
	if len(w.block) == 0 {
		separator := item.key
		if w.record.EntryCount > 0 {
			separator = getSeparator(previousKey, item.key)
		}
		w.blockSeparators, previousKey = append(w.blockSeparators, bytes.Clone(separator)), nil
		w.blockWriteTimes = append(w.blockWriteTimes, 0)
	}
	w.recordWriteTime(item, options.getWriteTime(item))
	if len(w.hashes) == 0 {
		w.directories = newDirectoryBuilder(options.MaxDirectoryBytes)
	}
	if item.kind != KindDelete && bytes.HasPrefix(item.key, options.DirectoryKeyPrefix) {
		w.directories.addKey(item.key)
	}
	w.block = appendBlockEntry(w.block, previousKey, item)
	w.hashes = append(w.hashes, hash)
	w.record.countEntry(item)

	if len(w.block) < options.BlockBytes {
		return nil
	}
	w.finishBlock()
	batchLimit := w.getBatchLimit()
	chunkLimit := min(options.ChunkBytes, batchLimit)
	switch {
	case len(w.hashes) >= options.SegmentEntryCount || w.blockOffsets[len(w.blockOffsets)-1] >= maxSegmentBytes:
		if err := w.finishSegment(); err != nil {
			return err
		}
	case len(w.chunk)+options.BlockBytes > chunkLimit:
		w.finishChunk()
	}
	if len(w.bufferedValues) < min(putBatchSize, batchLimit/chunkLimit) {
		return nil
	}
	return w.putBufferedValues()
}

// recordWriteTime also clears the date of a KindSet entry that no cutoff can cover.
func (w *runWriter) recordWriteTime(item *entry, writtenAt clustermap.ClusterTime) {
	newest := &w.blockWriteTimes[len(w.blockWriteTimes)-1]
	*newest = max(*newest, int64(writtenAt))
	switch {
	case item.kind != KindSet:
	case writtenAt == clustermap.EndOfTime:
		item.date = 0
	default:
		w.sampler.addEntry(item, writtenAt)
	}
}

func (r *runRecord) countEntry(item *entry) {
	r.LastKey = append(r.LastKey[:0], item.key...)
	r.EntryCount++
	switch date := int64(item.date); {
	case item.kind == KindDelete:
		r.TombstoneCount++
	case item.kind == KindSetExpiring && r.ExpiringCount == 0:
		r.ExpiringCount, r.OldestDate, r.NewestDate = 1, date, date
	case item.kind == KindSetExpiring:
		r.ExpiringCount, r.OldestDate, r.NewestDate = r.ExpiringCount+1, min(r.OldestDate, date), max(r.NewestDate, date)
	}
}

func (w *runWriter) finishBlock() {
	if len(w.block) == 0 {
		return
	}
	if w.chunk == nil && len(w.block) >= w.index.store.options.BlockBytes {
		w.chunk = make([]byte, 0, w.index.store.options.ChunkBytes+w.index.store.options.BlockBytes)
	}
	if len(w.blockOffsets) == 0 {
		w.blockOffsets = append(w.blockOffsets, 0)
	}
	previousBytes := len(w.chunk)
	w.chunk, w.block = envelope.Append(w.chunk, formatVersion, w.block), w.block[:0]
	w.blockOffsets = append(w.blockOffsets, w.blockOffsets[len(w.blockOffsets)-1]+uint32(len(w.chunk)-previousBytes))
}

func (w *runWriter) finishChunk() {
	w.finishBlock()
	if len(w.chunk) == 0 {
		return
	}
	w.bufferedValues, w.chunk = append(w.bufferedValues, w.chunk), nil
	w.chunkEnds = append(w.chunkEnds, uint32(len(w.blockSeparators)))
}

func (w *runWriter) finishSegment() error {
	w.finishChunk()
	if len(w.hashes) == 0 {
		return nil
	}
	filter, err := w.filterBuilder.buildFilter(w.hashes)
	if err != nil {
		return err
	}
	finished := &summary{
		filter:       filter,
		blocks:       newSeparatorTable(w.blockSeparators),
		blockOffsets: slices.Clone(w.blockOffsets),
		chunkEnds:    slices.Clone(w.chunkEnds),

		blockWriteTimes: slices.Clone(w.blockWriteTimes),
		samples:         w.sampler.samples,
		sampledCount:    w.sampler.entryCount,
		directories:     w.directories.finishTable(),
	}
	w.blockWriteTimes, w.sampler = w.blockWriteTimes[:0], sampler{}
	value, err := encodeSummary(finished)
	if err != nil {
		return err
	}
	w.record.SummaryNumbers = append(w.record.SummaryNumbers, w.valueCount+uint32(len(w.bufferedValues)))
	w.bufferedValues = append(w.bufferedValues, value)
	w.segmentSeparators, w.summaries = append(w.segmentSeparators, w.blockSeparators[0]), append(w.summaries, finished)
	w.hashes, w.blockSeparators, w.blockOffsets, w.chunkEnds = w.hashes[:0], w.blockSeparators[:0], w.blockOffsets[:0], w.chunkEnds[:0]
	return nil
}

func (w *runWriter) putBufferedValues() error {
	values, firstNumber, byteCount := w.bufferedValues, w.valueCount, 0
	for _, value := range values {
		byteCount += len(value)
	}
	if err := w.beforePut(byteCount); err != nil {
		return err
	}
	w.bufferedValues, w.valueCount = nil, firstNumber+uint32(len(values))
	w.record.ByteCount += int64(byteCount)
	store, startTime := w.index.store, w.index.store.runtime.Now()
	defer func() { store.recordBatch(byteCount, store.runtime.Now()-startTime) }()
	return sched.RunParallel(store.runtime, len(values), transferConcurrency, func(index int) error {
		key := getValueKey(w.record.Name, firstNumber+uint32(index))
		if err := store.backend.Put(w.index.partition, key, values[index]); err != nil {
			return fmt.Errorf("put partition=%q key=%q: %w", w.index.partition.Name, key, err)
		}
		return nil
	})
}

// finishRun writes what is buffered. It returns the run with its summaries loaded, or no run if there is no entry.
func (w *runWriter) finishRun() ([]*run, error) {
	if w.record.EntryCount == 0 {
		return nil, nil
	}
	if err := w.finishSegment(); err != nil {
		return nil, err
	}
	if err := w.putBufferedValues(); err != nil {
		return nil, err
	}
	w.record.Segments, w.record.IsSampled = newSeparatorTable(w.segmentSeparators), true
	finished := w.index.newRun(w.record)
	for index, built := range w.summaries {
		finished.segments[index].summary.Store(built)
	}
	return []*run{finished}, nil
}
