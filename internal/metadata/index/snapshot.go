package index

import (
	"bytes"
	"math"
)

// Snapshot is a point-in-time view of an Index. CollectGarbage keeps its runs
// until Close. Its iterators may be used concurrently with each other.
type Snapshot struct {
	index *Index
	state *state
	// activeView holds the records that state.active had when the Snapshot was taken.
	activeView arena
	closed     bool
	cutoffs    *Cutoffs
}

// NewSnapshot returns a view that contains exactly the mutations applied before the call. It never blocks.
func (x *Index) NewSnapshot() *Snapshot {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.pinCounts[x.state]++
	return &Snapshot{index: x, state: x.state, activeView: x.state.active.arena}
}

// Close releases the Snapshot, after which its iterators must not be used. Further calls have no effect.
func (s *Snapshot) Close() {
	if !s.closed {
		s.closed = true
		s.index.unpinState(s.state)
	}
}

// NewIterator returns an unpositioned Iterator over the keys below upper, or all
// keys if upper is nil. A background Iterator reads ahead and bypasses the cache.
func (s *Snapshot) NewIterator(upper []byte, background bool) *Iterator {
	sources := append(make([]cursor, 0, 1+len(s.state.frozen)+len(s.state.runs)), newMemtableCursor(s.state.active, s.activeView))
	sources = appendMemtableCursors(sources, s.state.frozen)
	for _, source := range s.state.runs {
		if upper == nil || source.Segments.findRange(upper) >= 0 {
			sources = append(sources, &runCursor{run: source, background: background})
		}
	}
	return &Iterator{
		merged: mergingCursor{runtime: s.index.store.runtime, sources: sources}, upper: bytes.Clone(upper),
		index: s.index, remainingSkips: math.MaxInt,
		filter: coverFilter{cutoffs: s.cutoffs, options: &s.index.store.options},
	}
}

func appendMemtableCursors(sources []cursor, frozen []*memtable) []cursor {
	for _, table := range frozen {
		sources = append(sources, newMemtableCursor(table, table.arena))
	}
	return sources
}

// Iterator reads the keys of a Snapshot in ascending order. SeekGE and Next may
// block. An Iterator is not safe for concurrent use.
type Iterator struct {
	merged  mergingCursor
	upper   []byte
	filter  coverFilter
	current *entry
	err     error

	index      *Index
	lookaheads []lookahead
	// remainingSkips is what is left of the limit of LimitSkips.
	remainingSkips int
	// tombstoneCount counts the tombstones of runs that were skipped and not yet reported to index.
	tombstoneCount int64
	isPaused       bool
}

// LimitSkips bounds the Iterator's work. Once it has passed skipCount tombstones and covered
// entries in total, SeekGE and Next stop at each further one, return true and set IsPaused.
func (i *Iterator) LimitSkips(skipCount int) { i.remainingSkips = skipCount }

// IsPaused reports whether the current key is absent, and has no value. See LimitSkips.
func (i *Iterator) IsPaused() bool { return i.isPaused }

func (i *Iterator) isBelowUpper(key []byte) bool {
	return i.upper == nil || bytes.Compare(key, i.upper) < 0
}

// SeekGE moves to the first key that is at least key. It returns false if there is none, or after an error.
func (i *Iterator) SeekGE(key []byte) bool {
	if i.err != nil || !i.isBelowUpper(key) {
		i.current = nil
		return false
	}
	return i.skipTombstones(i.merged.seekEntry(key))
}

// Next moves to the next key. It returns false if there is none, or after an error.
func (i *Iterator) Next() bool {
	return i.current != nil && i.skipTombstones(i.merged.readEntry())
}

func (i *Iterator) skipTombstones(item *entry, err error) bool {
	for ; item != nil && i.isBelowUpper(item.key); item, err = i.filter.readAfter(&i.merged, item, i.upper) {
		if item.kind != KindDelete && !i.filter.isCovered(item) {
			i.current, i.isPaused = item, false
			return true
		}
		if _, isInRun := i.merged.sources[i.merged.heap[0].sourceIndex].(*runCursor); isInRun && item.kind == KindDelete {
			i.tombstoneCount++
		}
		if i.remainingSkips--; i.remainingSkips < 0 {
			i.index.skippedCount.Add(i.tombstoneCount)
			i.current, i.isPaused, i.tombstoneCount = item, true, 0
			return true
		}
	}
	i.current, i.err = nil, err
	return false
}

// Key returns the current key, which is valid until the Iterator moves.
func (i *Iterator) Key() []byte { return i.current.key }

// Value returns the current value, which is immutable and stays valid.
func (i *Iterator) Value() []byte { return i.current.value }

// Err returns the error that ended the iteration, or nil.
func (i *Iterator) Err() error { return i.err }

// GetHeldBytes returns the size of the blocks that the Iterator holds outside the cache.
func (i *Iterator) GetHeldBytes() (byteCount int64) {
	for _, source := range i.merged.sources {
		if cursor, isRun := source.(*runCursor); isRun {
			byteCount += int64(cursor.windowBytes + cursor.copiedBytes)
		}
	}
	return byteCount
}

// ReleaseBlocks makes the Iterator unpositioned, and frees its blocks. A SeekGE of its former key returns to the same entry.
func (i *Iterator) ReleaseBlocks() {
	for _, source := range i.merged.sources {
		if cursor, isRun := source.(*runCursor); isRun {
			*cursor = runCursor{run: cursor.run, background: cursor.background}
		}
	}
	i.merged.heap, i.current = nil, nil
}

// Close releases the Iterator's buffers.
func (i *Iterator) Close() { i.merged, i.current = mergingCursor{}, nil }
