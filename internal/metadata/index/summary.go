package index

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/FastFilter/xorfilter"

	"tenure/internal/platform/envelope"
)

// summary is the immutable in-memory form of a summaryRecord.
type summary struct {
	// filter has a false-positive rate of 1 in 65,536.
	filter       xorfilter.BinaryFuse[uint16]
	blocks       separatorTable
	blockOffsets []uint32
	chunkEnds    []uint32
	// These are empty in format 1.
	blockWriteTimes []int64
	samples         []sampleRecord
	sampledCount    int64
	directories     *separatorTable
}

// filterBuilder reuses its memory for each segment of a run.
type filterBuilder struct {
	fuseBuilder xorfilter.BinaryFuseBuilder
	seenHashes  map[uint64]struct{}
}

// buildFilter returns a filter of hashes, which it overwrites.
func (b *filterBuilder) buildFilter(hashes []uint64) (xorfilter.BinaryFuse[uint16], error) {
	if clear(b.seenHashes); b.seenHashes == nil {
		b.seenHashes = make(map[uint64]struct{}, len(hashes))
	}
	// Construction can fail on duplicates, and a client can choose keys with equal hashes. A sort would take twice as long as the construction.
	distinctHashes := slices.DeleteFunc(hashes, func(hash uint64) bool {
		previousCount := len(b.seenHashes)
		b.seenHashes[hash] = struct{}{}
		return len(b.seenHashes) == previousCount
	})
	filter, err := xorfilter.BuildBinaryFuse[uint16](&b.fuseBuilder, distinctHashes)
	if err != nil {
		return filter, fmt.Errorf("build filter of %d keys: %w", len(hashes), err)
	}
	filter.Fingerprints = slices.Clone(filter.Fingerprints)
	return filter, nil
}

func encodeSummary(source *summary) ([]byte, error) {
	fingerprints, err := binary.Append(nil, binary.LittleEndian, source.filter.Fingerprints)
	if err != nil {
		return nil, err
	}
	record := summaryRecord{
		FilterSeed:          source.filter.Seed,
		FilterSegmentLength: source.filter.SegmentLength,
		FilterSegmentCount:  source.filter.SegmentCount,
		Fingerprints:        fingerprints,
		Blocks:              source.blocks,
		BlockOffsets:        source.blockOffsets,
		ChunkEnds:           source.chunkEnds,
		BlockWriteTimes:     source.blockWriteTimes,
		Samples:             source.samples,
		SampledCount:        source.sampledCount,
		Directories:         source.directories,
	}
	payload, err := record.MarshalMsg(nil)
	return envelope.Wrap(formatVersion, payload), err
}

func decodeSummary(value []byte) (*summary, error) {
	var record summaryRecord
	if err := unwrapRecord(value, &record); err != nil {
		return nil, err
	}
	length, count := record.FilterSegmentLength, record.FilterSegmentCount
	fingerprintCount := len(record.Fingerprints) / 2
	// A binary fuse filter of arity 3 has two more segments than its segment count.
	if bits.OnesCount32(length) != 1 || count == 0 || (uint64(count)+2)*uint64(length) != uint64(fingerprintCount) {
		return nil, fmt.Errorf("%w: filter has segmentLength=%d segmentCount=%d fingerprintCount=%d", ErrMalformed, length, count, fingerprintCount)
	}
	blockCount, chunkCount := len(record.Blocks.Ends), len(record.ChunkEnds)
	if !record.Blocks.isValid() || len(record.BlockOffsets) != blockCount+1 || !slices.IsSorted(record.BlockOffsets) ||
		chunkCount == 0 || !slices.IsSorted(record.ChunkEnds) || int(record.ChunkEnds[chunkCount-1]) != blockCount ||
		len(record.BlockWriteTimes) != 0 && len(record.BlockWriteTimes) != blockCount {
		return nil, fmt.Errorf("%w: inconsistent block index with blockCount=%d chunkCount=%d", ErrMalformed, blockCount, chunkCount)
	}
	if table := record.Directories; table != nil && len(table.Ends) > 0 && !table.isValid() {
		return nil, fmt.Errorf("%w: inconsistent directory table with %d bounds", ErrMalformed, len(table.Ends))
	}
	decoded := &summary{
		blocks: record.Blocks, blockOffsets: record.BlockOffsets, chunkEnds: record.ChunkEnds,
		blockWriteTimes: record.BlockWriteTimes, samples: record.Samples, sampledCount: record.SampledCount, directories: record.Directories,
	}
	decoded.filter = xorfilter.BinaryFuse[uint16]{
		Seed:               record.FilterSeed,
		SegmentLength:      length,
		SegmentLengthMask:  length - 1,
		SegmentCount:       count,
		SegmentCountLength: count * length,
		Fingerprints:       make([]uint16, fingerprintCount),
	}
	_, err := binary.Decode(record.Fingerprints, binary.LittleEndian, decoded.filter.Fingerprints)
	return decoded, err
}

// unwrapValue returns the verified payload of a value of format 1 or formatVersion.
func unwrapValue(value []byte) ([]byte, error) {
	if len(value) > 0 && value[0] == 1 {
		return envelope.Unwrap(1, value)
	}
	return envelope.Unwrap(formatVersion, value)
}

// unwrapRecord verifies the envelope of value and decodes its payload into record.
func unwrapRecord(value []byte, record interface{ UnmarshalMsg([]byte) ([]byte, error) }) error {
	payload, err := unwrapValue(value)
	if err != nil {
		return err
	}
	if _, err := record.UnmarshalMsg(payload); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func (s *summary) getBlockCount() int { return len(s.blocks.Ends) }

// findChunk returns the index of the chunk that holds the block at blockIndex, and the range of that chunk's blocks.
func (s *summary) findChunk(blockIndex int) (chunkIndex, firstBlock, endBlock int) {
	chunkIndex, _ = slices.BinarySearch(s.chunkEnds, uint32(blockIndex)+1)
	if chunkIndex > 0 {
		firstBlock = int(s.chunkEnds[chunkIndex-1])
	}
	return chunkIndex, firstBlock, int(s.chunkEnds[chunkIndex])
}

// getMemoryBytes returns 0 for a nil summary.
func (s *summary) getMemoryBytes() int64 {
	if s == nil {
		return 0
	}
	byteCount := int(unsafe.Sizeof(*s)) + 2*len(s.filter.Fingerprints) + 4*(len(s.blockOffsets)+len(s.chunkEnds)) + 8*len(s.blockWriteTimes)
	for _, table := range [...]*separatorTable{&s.blocks, s.directories} {
		if table != nil {
			byteCount += len(table.Prefix) + cap(table.Suffixes) + 4*len(table.Ends)
		}
	}
	for _, sample := range s.samples {
		byteCount += int(unsafe.Sizeof(sample)) + len(sample.Key)
	}
	return int64(byteCount)
}
