package index

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// preloadConcurrency limits the summary reads that one Preload has in flight.
const preloadConcurrency = 8

// Index is the ordered key-value map of one shard at one epoch. It is safe for concurrent use.
type Index struct {
	store     *Store
	partition backend.Partition
	epoch     clustermap.Version
	closed    atomic.Bool
	cutoffs   atomic.Pointer[Cutoffs]
	// skippedCount counts the tombstones that have paused iterators since the last merge of all runs.
	skippedCount atomic.Int64

	// Each of these serializes one operation, and is held across backend calls.
	flushMutex, mergeMutex, manifestMutex, collectMutex *sched.Semaphore

	mutex sync.Mutex
	state *state
	// pinCounts counts the snapshots and blocking lookups that read each state.
	pinCounts map[*state]int
	inventory inventory
}

// state lists the parts of an Index, newest first. It is replaced, never modified.
type state struct {
	active *memtable
	frozen []*memtable
	runs   []*run
	// segments describes runs.
	segments segmentTable
	journal  journal
}

// Statistics describes the size of an Index.
type Statistics struct {
	// EntryCount includes tombstones, and overwritten entries that no merge has dropped.
	EntryCount    int64
	RunCount      int
	RunBytes      int64
	MemtableBytes int64
	// SummaryBytes is the memory of the loaded summaries.
	SummaryBytes int64
}

func getPartition(shard clustermap.ShardID) backend.Partition {
	return backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(int(shard))}
}

// Open returns the Index that manifest describes, or an empty one if manifest is
// "". It reads only the manifest. At most one Index of a shard and epoch may be open.
func (s *Store) Open(shard clustermap.ShardID, epoch clustermap.Version, manifest string) (*Index, error) {
	x, _, err := s.openManifest(shard, epoch, manifest)
	return x, err
}

// openManifest is Open, and also returns the content of manifest, or nil if that is "".
func (s *Store) openManifest(shard clustermap.ShardID, epoch clustermap.Version, manifest string) (x *Index, record *manifestRecord, err error) {
	x = &Index{
		store:         s,
		partition:     getPartition(shard),
		epoch:         epoch,
		flushMutex:    sched.NewSemaphore(s.runtime, 1),
		mergeMutex:    sched.NewSemaphore(s.runtime, 1),
		manifestMutex: sched.NewSemaphore(s.runtime, 1),
		collectMutex:  sched.NewSemaphore(s.runtime, 1),
		state:         &state{active: newMemtable(0)},
		pinCounts:     map[*state]int{},
		inventory:     inventory{nonce: s.runtime.Random(), valueCounts: map[string]uint32{}},
	}
	if manifest != "" {
		if record, err = x.loadManifest(shard, manifest); err != nil {
			return nil, nil, fmt.Errorf("open index of shard=%d epoch=%d manifest=%q: %w", shard, epoch, manifest, err)
		}
		x.inventory.valueCounts[manifest], x.state.journal = 1, x.openJournal(&record.Journal)
		for _, description := range record.Runs {
			x.state.runs = append(x.state.runs, x.newRun(description))
			x.inventory.valueCounts[description.Name] = description.getValueCount()
		}
	}
	s.adoptPrefetched(shard, x.state.runs)
	x.state.segments = newSegmentTable(x.state.runs)
	x.inventory.manifests = []manifestReference{newManifestReference(manifest, x.state)}
	return x, record, nil
}

// Close stops flushes and merges, and starts no deletion afterwards (R14). It
// never blocks. The Index's cache items are evicted as others are added.
func (x *Index) Close() { x.closed.Store(true) }

// Apply records a mutation of key. It copies key and value, and never blocks.
// Together they must be smaller than backend.MaxValueBytes by Options.ChunkBytes plus Options.BlockBytes.
func (x *Index) Apply(key, value []byte, kind Kind) {
	if kind > KindDelete {
		panic(fmt.Sprintf("index: Apply called with invalid kind %d", kind))
	}
	hash := hashKey(key)
	x.mutex.Lock()
	x.state.active.insertEntry(key, hash, value, kind)
	x.mutex.Unlock()
}

// TryGet is Get without blocking: it returns ready == false if it needs a backend read.
func (x *Index) TryGet(key []byte) (value []byte, found, ready bool) {
	hash := hashKey(key)
	x.mutex.Lock()
	current := x.state
	value, kind := current.active.findEntry(key, hash)
	x.mutex.Unlock()
	var err error
	if kind == kindAbsent {
		value, kind, err = current.findImmutableEntry(key, hash, false)
	}
	if kind >= KindDelete {
		return nil, false, err == nil
	}
	return value, true, true
}

// Get returns the value that key had at one instant during the call. The value is
// immutable and stays valid. Get caches what it reads, so a following TryGet is
// ready unless a flush, a merge or an eviction intervenes, or the value is too large to cache.
func (x *Index) Get(key []byte) (value []byte, found bool, err error) {
	hash := hashKey(key)
	x.mutex.Lock()
	current := x.state
	value, kind := current.active.findEntry(key, hash)
	x.pinCounts[current]++
	x.mutex.Unlock()
	defer x.unpinState(current)
	if kind == kindAbsent {
		if err = x.loadKeySummaries(&current.segments, key); err == nil {
			value, kind, err = current.findImmutableEntry(key, hash, true)
		}
	}
	if kind >= KindDelete {
		return nil, false, err
	}
	return value, true, nil
}

// findImmutableEntry returns the newest entry for key outside the active memtable. With an error, the kind is kindAbsent.
func (s *state) findImmutableEntry(key []byte, hash uint64, mayBlock bool) ([]byte, Kind, error) {
	for _, table := range s.frozen {
		if value, kind := table.findEntry(key, hash); kind != kindAbsent {
			return value, kind, nil
		}
	}
	for _, probeIndex := range s.segments.findRow(key) {
		if next := &s.segments.probes[probeIndex]; probeIndex != noProbe && next.mayContain(hash) {
			if value, kind, err := next.run.findEntry(next.segment, key, hash, mayBlock); kind != kindAbsent || err != nil {
				return value, kind, err
			}
		}
	}
	return nil, kindAbsent, nil
}

// loadKeySummaries loads, in parallel, the summaries that a lookup of key needs.
func (x *Index) loadKeySummaries(table *segmentTable, key []byte) error {
	var missing []runSegment
	for _, probeIndex := range table.findRow(key) {
		if next := &table.probes[probeIndex]; probeIndex != noProbe && next.filter.Fingerprints == nil && next.segment.summary.Load() == nil {
			missing = append(missing, next.runSegment)
		}
	}
	return x.loadSummaries(missing, transferConcurrency)
}

func (x *Index) loadSummaries(missing []runSegment, concurrency int) error {
	if len(missing) == 0 {
		return nil
	}
	var failed atomic.Bool
	return sched.RunParallel(x.store.runtime, len(missing), concurrency, func(index int) error {
		if x.closed.Load() {
			return ErrClosed
		}
		if failed.Load() {
			return nil
		}
		// Not a background read: a lookup may wait for the same summary.
		_, err := missing[index].run.loadSummary(missing[index].segment, false)
		if err != nil {
			failed.Store(true)
		}
		return err
	})
}

// Preload loads every summary, so that lookups of absent keys need no backend read. It may be retried after an error.
func (x *Index) Preload() error {
	snapshot := x.NewSnapshot()
	defer snapshot.Close()
	var missing []runSegment
	for _, source := range snapshot.state.runs {
		for index := range source.segments {
			missing = append(missing, runSegment{source, &source.segments[index]})
		}
	}
	if err := x.loadSummaries(missing, preloadConcurrency); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	next := *x.state
	next.segments = newSegmentTable(next.runs)
	x.state = &next
	return nil
}

func (x *Index) getState() *state {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.state
}

func (x *Index) unpinState(pinned *state) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.pinCounts[pinned]--; x.pinCounts[pinned] == 0 {
		delete(x.pinCounts, pinned)
	}
}

// Freeze makes the active memtable immutable, so that the next Flush writes it.
// It returns false if no mutation is unflushed. It never blocks.
func (x *Index) Freeze() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if current := x.state; current.active.newest.keyCount > 0 {
		x.state = &state{
			active:   newMemtable(current.active.newest.keyCount),
			frozen:   slices.Concat([]*memtable{current.active}, current.frozen),
			runs:     current.runs,
			segments: current.segments,
			journal:  current.journal,
		}
	}
	return len(x.state.frozen) > 0
}

// GetStatistics returns the current size. It never blocks.
func (x *Index) GetStatistics() Statistics {
	x.mutex.Lock()
	current := x.state
	statistics := Statistics{EntryCount: int64(current.active.newest.keyCount), RunCount: len(current.runs), MemtableBytes: current.active.byteCount}
	x.mutex.Unlock()
	for _, table := range current.frozen {
		statistics.EntryCount += int64(table.newest.keyCount)
		statistics.MemtableBytes += table.byteCount
	}
	for _, source := range current.runs {
		statistics.EntryCount += source.EntryCount
		statistics.RunBytes += source.ByteCount
		for index := range source.segments {
			statistics.SummaryBytes += source.segments[index].summary.Load().getMemoryBytes()
		}
	}
	return statistics
}
