package index

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple manifestRecord journalRecord runRecord summaryRecord sampleRecord separatorTable
//msgp:limit arrays:1048576

// msgp applies the limit on arrays to byte slices too. Each byte slice therefore has its own limit, backend.MaxValueBytes.

// formatVersion is the envelope version of blocks, summaries and manifests. Version 2 only adds to version 1.
const formatVersion = 2

// manifestRecord is the stored form of a manifest.
type manifestRecord struct {
	// Runs is ordered newest first.
	Runs []runRecord
	// Journal is absent before format 8.
	Journal journalRecord
}

// journalRecord is the stored form of a journal. A run's name has the position of its flush.
type journalRecord struct {
	FloorEpoch    uint64
	FloorSequence uint32
	Runs          []runRecord
}

// runRecord describes a run in a manifest. A run's backend values are numbered
// from 0: each segment's chunks, followed by that segment's summary.
type runRecord struct {
	Name string
	// Segments has the lower bound of each segment. The first is the run's first key.
	Segments separatorTable
	LastKey  []byte `msg:",limit=16777216"`
	// SummaryNumbers has the value number of each segment's summary.
	SummaryNumbers []uint32
	ByteCount      int64
	EntryCount     int64
	TombstoneCount int64
	// ShadowingCount estimates the entries whose key is also in an older run.
	ShadowingCount int64
	// ExpiringCount entries have dates from OldestDate through NewestDate.
	ExpiringCount int64
	OldestDate    int64
	NewestDate    int64
	// IsSampled is set from version 2, whose summaries have samples and write times.
	IsSampled bool
}

// summaryRecord is the stored form of a segment's filter and block index.
type summaryRecord struct {
	FilterSeed          uint64
	FilterSegmentLength uint32
	FilterSegmentCount  uint32
	// Fingerprints holds the binary fuse filter's 16-bit little-endian fingerprints.
	Fingerprints []byte `msg:",limit=16777216"`
	// Blocks has the lower bound of each block.
	Blocks separatorTable
	// BlockOffsets has the offset of each block in the concatenation of the segment's chunks, and then the total length.
	BlockOffsets []uint32
	// ChunkEnds has, for each chunk, the index of the first block after it.
	ChunkEnds []uint32
	// BlockWriteTimes has the highest write time in each block.
	BlockWriteTimes []int64
	// Samples represents the SampledCount entries that have a write time.
	Samples      []sampleRecord
	SampledCount int64
	// Directories is the table that directoryBuilder describes. It may be empty, and is nil if the segment has none.
	Directories *separatorTable
}

// sampleRecord describes one entry, from which a merge's yield is estimated.
type sampleRecord struct {
	Key       []byte `msg:",limit=16777216"`
	WrittenAt int64
	Date      int64
}

// separatorTable is an ascending list of keys. Key i is Prefix followed by Suffixes[Ends[i-1]:Ends[i]].
type separatorTable struct {
	Prefix   []byte `msg:",limit=16777216"`
	Suffixes []byte `msg:",limit=16777216"`
	Ends     []uint32
}
