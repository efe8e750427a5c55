// Package index implements one log-structured merge tree for each shard, stored
// as write-once values in the backend.
//
// An Index is an active memtable, frozen memtables and immutable sorted runs. A
// run is divided by key range into segments. Each segment has a summary (a key
// filter and a block index) that is loaded on first use and then stays in memory,
// so a lookup of an absent key reads nothing from the backend, and a lookup of a
// present key reads one block. docs/formats/index.md describes the stored values.
//
// The package does not log mutations: the caller makes them durable, and records
// which of them a manifest covers.
package index

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// Errors that the package reports, in addition to those of packages backend and envelope.
var (
	ErrClosed    = errors.New("index is closed")
	ErrMalformed = errors.New("stored index value is malformed")
)

// errNotReady reports that a non-blocking operation needs a backend read.
var errNotReady = errors.New("index operation needs a backend read")

// transferConcurrency limits the backend calls that one operation has in flight.
const transferConcurrency = 16

// Options holds the tunables of a Store.
type Options struct {
	// CacheBytes bounds the cache of entries and blocks together with the summaries. See SetSummaryBytes.
	CacheBytes int
	// BlockBytes is the target size of a block, the unit of reading.
	BlockBytes int
	// ChunkBytes is the target size of a chunk: consecutive blocks in one backend value.
	ChunkBytes int
	// SegmentEntryCount limits the entries that one summary describes.
	SegmentEntryCount int
	// MaxDirectoryBytes limits a segment's directory table, which describes the keys that start with DirectoryKeyPrefix.
	MaxDirectoryBytes  int
	DirectoryKeyPrefix []byte
	// MergeRatio is the minimum ratio of a merge's total input size to its largest input. See getMinMergeBytes.
	MergeRatio int
	// MinRunBytes is the size that merge selection assumes for any smaller run.
	MinRunBytes int64
	// MaxRunCount is the run count above which a merge ignores MergeRatio.
	MaxRunCount int
	// MaxGarbagePercent is the estimated share of tombstones, overwritten entries
	// and expired entries at which all runs are merged.
	MaxGarbagePercent int64
	// MergeConcurrency limits the merges in progress over all indexes.
	MergeConcurrency int
	// MergeBytesPerSecond limits the output of all merges together. They get the whole rate only
	// if an index has MaxRunCount runs, since a burst of writes delays commits. See journal/pacing.md.
	MergeBytesPerSecond int64
	// OrphanScanInterval is the time between listings of a shard's partition, which
	// find late puts and deleted keys that returned.
	OrphanScanInterval time.Duration
	// IsSpaceLow, if set, reports whether the backend has only its reserve left, in which merges take turns. It does not block.
	IsSpaceLow func() bool
	// While space is low, one merge with at least LowSpaceMergeBytes of input runs, and smaller ones until they have as much together.
	LowSpaceMergeBytes int64
	// IsBackupRunning, if set, reports whether flushes must be kept in a journal of up to MaxJournalRunCount runs. It does not block.
	IsBackupRunning    func() bool
	MaxJournalRunCount int
	// GetUnflushedBytes, if set, returns the size of the log that flushes have yet to cover. It does not block.
	GetUnflushedBytes func() uint64
	// ReadWriteTime, if set, returns the time that Cutoffs compares for a KindSet entry, or clustermap.EndOfTime if it has none.
	ReadWriteTime func(key, value []byte) clustermap.ClusterTime
}

// GetDefaultOptions returns the options for production use.
func GetDefaultOptions() Options {
	return Options{
		CacheBytes:          256 << 20,
		BlockBytes:          4 << 10,
		ChunkBytes:          64 << 10,
		SegmentEntryCount:   32 << 10,
		MaxDirectoryBytes:   128 << 10,
		MergeRatio:          6,
		MinRunBytes:         16 << 10,
		MaxRunCount:         32,
		MaxJournalRunCount:  256,
		MaxGarbagePercent:   40,
		MergeConcurrency:    4,
		MergeBytesPerSecond: 128 << 20,
		LowSpaceMergeBytes:  4 << 20,
		OrphanScanInterval:  10 * time.Minute,
	}
}

// StoreStatistics holds the counters of all indexes in a Store.
type StoreStatistics struct {
	FlushCount      int64
	FlushedBytes    int64
	MergeCount      int64
	MergedBytes     int64
	CacheHitCount   int64
	ReadCount       int64 // Backend gets of blocks and summaries.
	ReadBytes       int64
	DeletedKeyCount int64
}

// Store holds what the indexes of one process share. It is safe for concurrent use.
type Store struct {
	runtime sched.Runtime
	backend backend.Backend
	options Options
	logger  *slog.Logger

	cache         *cache
	lastCacheID   atomic.Uint64
	mergeSlots    *sched.Semaphore
	mergeThrottle *sched.Throttle
	// putDuration is that of the latest batch of puts of a flush or merge, and basePutDuration that of a small put.
	putDuration, basePutDuration atomic.Int64
	// batchLimit is the size of a batch that takes targetBatchDuration, or 0 if none has taken longer.
	batchLimit atomic.Int64

	mutex sync.Mutex
	// merging holds the indexes whose merge is running or waits for a slot.
	merging map[*Index]struct{}
	// spaceClaims holds the merges that have run while space was low, until their space is free again.
	spaceClaims map[*Index]*spaceClaim
	// prefetched holds the indexes of Prefetch.
	prefetched map[clustermap.ShardID]*prefetchedIndex

	counters struct {
		flushCount, flushedBytes, mergeCount, mergedBytes    atomic.Int64
		cacheHitCount, readCount, readBytes, deletedKeyCount atomic.Int64
	}
}

// NewStore returns a Store whose indexes are kept in store. It starts no goroutine.
func NewStore(runtime sched.Runtime, store backend.Backend, options Options, logger *slog.Logger) *Store {
	return &Store{
		runtime:       runtime,
		backend:       store,
		options:       options,
		logger:        logger,
		cache:         newCache(options.CacheBytes),
		merging:       map[*Index]struct{}{},
		spaceClaims:   map[*Index]*spaceClaim{},
		prefetched:    map[clustermap.ShardID]*prefetchedIndex{},
		mergeSlots:    sched.NewSemaphore(runtime, int64(options.MergeConcurrency)),
		mergeThrottle: sched.NewThrottle(runtime, options.MergeBytesPerSecond),
	}
}

// SetSummaryBytes makes the cache yield the memory of the summaries of all open indexes, up to three quarters of its size.
// Summaries grow with every write for as long as outcomes last, even in a bucket that evicts as much as it takes (R21).
func (s *Store) SetSummaryBytes(byteCount int64) { s.cache.yieldMemory(byteCount) }

// GetStatistics returns the current counters.
func (s *Store) GetStatistics() StoreStatistics {
	return StoreStatistics{
		FlushCount:      s.counters.flushCount.Load(),
		FlushedBytes:    s.counters.flushedBytes.Load(),
		MergeCount:      s.counters.mergeCount.Load(),
		MergedBytes:     s.counters.mergedBytes.Load(),
		CacheHitCount:   s.counters.cacheHitCount.Load(),
		ReadCount:       s.counters.readCount.Load(),
		ReadBytes:       s.counters.readBytes.Load(),
		DeletedKeyCount: s.counters.deletedKeyCount.Load(),
	}
}
