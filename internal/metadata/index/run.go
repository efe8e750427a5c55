package index

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// run reads one immutable sorted run.
type run struct {
	segments []segment
	runRecord
	store     *Store
	partition backend.Partition
	cacheID   uint64
	estimate  estimateCache
}

// segment is the part of a run that one summary describes.
type segment struct {
	// summary is nil until it is loaded.
	summary atomic.Pointer[summary]
	// loadMutex lets concurrent readers share one backend read of the summary.
	loadMutex     *sched.Semaphore
	cacheID       uint64
	summaryNumber uint32
}

func (x *Index) newRun(record runRecord) *run {
	created := &run{
		segments:  make([]segment, len(record.SummaryNumbers)),
		runRecord: record,
		store:     x.store,
		partition: x.partition,
		cacheID:   x.store.lastCacheID.Add(1),
	}
	for index, number := range record.SummaryNumbers {
		part := &created.segments[index]
		part.loadMutex, part.cacheID, part.summaryNumber = sched.NewSemaphore(x.store.runtime, 1), x.store.lastCacheID.Add(1), number
	}
	return created
}

func (r *runRecord) getValueCount() uint32 { return r.SummaryNumbers[len(r.SummaryNumbers)-1] + 1 }

// readValue returns length bytes at offset of the run's value with the given number, or all of it if length is 0.
func (r *run) readValue(number uint32, offset, length int, options backend.GetOptions) ([]byte, error) {
	key := getValueKey(r.Name, number)
	options.KnownToExist, options.Offset, options.Length = true, offset, length
	value, found, err := r.store.backend.Get(r.partition, key, options)
	switch {
	case err != nil:
	case !found:
		err = backend.ErrMissing
	case length > 0 && len(value) != length:
		err = fmt.Errorf("%w: read %d bytes at offset %d, expected %d", ErrMalformed, len(value), offset, length)
	}
	if err != nil {
		return nil, fmt.Errorf("get partition=%q key=%q: %w", r.partition.Name, key, err)
	}
	r.store.counters.readCount.Add(1)
	r.store.counters.readBytes.Add(int64(len(value)))
	return value, nil
}

// loadSummary returns the summary of part, which it reads from the backend on first use.
func (r *run) loadSummary(part *segment, background bool) (*summary, error) {
	if loaded := part.summary.Load(); loaded != nil {
		return loaded, nil
	}
	part.loadMutex.Acquire(1, sched.Forever)
	defer part.loadMutex.Release(1)
	if loaded := part.summary.Load(); loaded != nil {
		return loaded, nil
	}
	value, err := r.readValue(part.summaryNumber, 0, 0, backend.GetOptions{Background: background})
	if err != nil {
		return nil, err
	}
	loaded, err := decodeSummary(value)
	if err != nil {
		return nil, fmt.Errorf("decode summary of partition=%q run=%q number=%d: %w", r.partition.Name, r.Name, part.summaryNumber, err)
	}
	part.summary.Store(loaded)
	return loaded, nil
}

// readBlocks returns the verified payloads of blocks firstBlock through endBlock-1
// of part, whose summary is loaded. It reads their chunks in parallel.
func (r *run) readBlocks(part *segment, firstBlock, endBlock int, options backend.GetOptions) ([][]byte, error) {
	layout := part.summary.Load()
	blocks := make([][]byte, endBlock-firstBlock)
	readChunk := func(blockIndex int) error {
		chunkIndex, chunkStart, chunkEnd := layout.findChunk(blockIndex)
		number := part.summaryNumber - uint32(len(layout.chunkEnds)-chunkIndex)
		offsets := layout.blockOffsets[blockIndex : min(chunkEnd, endBlock)+1]
		data, err := r.readValue(number, int(offsets[0]-layout.blockOffsets[chunkStart]), int(offsets[len(offsets)-1]-offsets[0]), options)
		if err != nil {
			return err
		}
		for index := range len(offsets) - 1 {
			payload, err := unwrapValue(data[offsets[index]-offsets[0] : offsets[index+1]-offsets[0]])
			if err != nil {
				return fmt.Errorf("verify block of partition=%q run=%q number=%d: %w", r.partition.Name, r.Name, number, err)
			}
			blocks[blockIndex-firstBlock+index] = payload
		}
		return nil
	}
	var starts []int
	for blockIndex := firstBlock; blockIndex < endBlock; _, _, blockIndex = layout.findChunk(blockIndex) {
		starts = append(starts, blockIndex)
	}
	if len(starts) == 1 {
		return blocks, readChunk(firstBlock)
	}
	return blocks, sched.RunParallel(r.store.runtime, len(starts), transferConcurrency, func(index int) error { return readChunk(starts[index]) })
}

// findSegment returns the segment whose range includes key, or nil.
func (r *run) findSegment(key []byte) *segment {
	if bytes.Compare(key, r.LastKey) > 0 {
		return nil
	}
	if segmentIndex := r.Segments.findRange(key); segmentIndex >= 0 {
		return &r.segments[segmentIndex]
	}
	return nil
}

// mayContain returns false only if s is nil, or its filter is loaded and excludes hash.
func (s *segment) mayContain(hash uint64) bool {
	if s == nil {
		return false
	}
	loaded := s.summary.Load()
	return loaded == nil || loaded.filter.Contains(hash)
}

// findEntry returns the entry for key in part, or kindAbsent. Unless mayBlock is
// set, it returns errNotReady instead of reading from the backend.
func (r *run) findEntry(part *segment, key []byte, hash uint64, mayBlock bool) ([]byte, Kind, error) {
	recordKey := cacheKey{id: r.cacheID, item: hash}
	record := r.store.cache.getItem(recordKey)
	switch {
	case record != nil && bytes.Equal(getRecordKey(record), key):
		r.store.counters.cacheHitCount.Add(1)
	case !mayBlock:
		return nil, kindAbsent, errNotReady
	default:
		layout, err := r.loadSummary(part, false)
		if err != nil || !layout.filter.Contains(hash) {
			return nil, kindAbsent, err
		}
		if record, err = r.readRecord(part, key); err != nil {
			return nil, kindAbsent, err
		}
		// One record, not its block, is cached: hot keys are spread evenly over the blocks.
		r.store.cache.putItem(recordKey, record)
	}
	value, kind := getRecordValue(record)
	return value, kind, nil
}

// readRecord returns the record of key in part. Its kind is kindAbsent after a false positive of the filter.
func (r *run) readRecord(part *segment, key []byte) ([]byte, error) {
	blockIndex := max(part.summary.Load().blocks.findRange(key), 0)
	block := r.store.cache.getItem(cacheKey{id: part.cacheID, item: uint64(blockIndex)})
	if block == nil {
		var storage *buffer.Buffer
		defer func() { storage.Release() }()
		blocks, err := r.readBlocks(part, blockIndex, blockIndex+1, backend.GetOptions{Allocate: func(size int) []byte {
			storage = buffer.Allocate(size)
			return storage.Bytes
		}})
		if err != nil {
			return nil, err
		}
		block = blocks[0]
	}
	reader := blockReader{remaining: block}
	item, err := reader.skipToKey(key)
	if err != nil {
		return nil, fmt.Errorf("decode block of partition=%q run=%q: %w", r.partition.Name, r.Name, err)
	}
	if item == nil || !bytes.Equal(item.key, key) {
		item = &entry{kind: kindAbsent}
	}
	return appendRecord(make([]byte, 0, getRecordSize(key, item.value)), key, item.value, item.kind), nil
}
