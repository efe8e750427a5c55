package index

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// FlushPosition identifies a flush among all that a shard's owners have made. A later flush has a higher position.
type FlushPosition struct {
	Epoch    clustermap.Version
	Sequence uint32
}

func (p FlushPosition) isAfter(other FlushPosition) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Sequence, other.Sequence)) > 0
}

// journal keeps the outputs of the latest flushes, whether or not merges have replaced them, so that a backup finds a shard's
// changes without a scan (R50). Manifests store it, so it moves with its shard. It is replaced, never modified.
type journal struct {
	// floor is the last flush whose changes runs lacks.
	floor FlushPosition
	// runs is ordered newest first. They have every tombstone of their flushes.
	runs []journalRun
}

type journalRun struct {
	*run
	position FlushPosition
}

func (j journal) getLatest() FlushPosition {
	if len(j.runs) == 0 {
		return j.floor
	}
	return j.runs[0].position
}

// addFlush returns j after the flush at position has written output, one run or none. Unless isJournaled is set, that may lack tombstones.
func (j journal) addFlush(position FlushPosition, output []*run, isJournaled bool) journal {
	if !isJournaled {
		return journal{floor: position}
	}
	for _, flushed := range output {
		j.runs = slices.Concat([]journalRun{{flushed, position}}, j.runs)
	}
	return j
}

// dropThrough returns j without the runs up to position.
func (j journal) dropThrough(position FlushPosition) journal {
	if first := slices.IndexFunc(j.runs, func(flushed journalRun) bool { return !flushed.position.isAfter(position) }); first >= 0 {
		return journal{floor: j.runs[first].position, runs: slices.Clone(j.runs[:first])}
	}
	return j
}

func (j journal) listNames() (names []string) {
	for _, flushed := range j.runs {
		names = append(names, flushed.Name)
	}
	return names
}

func (j journal) encode() (record journalRecord) {
	record.FloorEpoch, record.FloorSequence = uint64(j.floor.Epoch), j.floor.Sequence
	for _, flushed := range j.runs {
		record.Runs = append(record.Runs, flushed.runRecord)
	}
	return record
}

// openJournal adds the runs of record to the inventory. x is not yet in use.
func (x *Index) openJournal(record *journalRecord) journal {
	opened := journal{floor: FlushPosition{clustermap.Version(record.FloorEpoch), record.FloorSequence}}
	for _, description := range record.Runs {
		opened.runs = append(opened.runs, journalRun{x.newRun(description), getFlushPosition(description.Name)})
		x.inventory.valueCounts[description.Name] = description.getValueCount()
	}
	return opened
}

func getFlushPosition(runName string) FlushPosition {
	_, epoch, _ := parseValueKey(getValueKey(runName, 0))
	return FlushPosition{epoch, uint32(getSequence(runName))}
}

// keepsJournal reports whether a backup runs, and the backend has space for what it has yet to ship.
func (s *Store) keepsJournal() bool {
	return s.options.IsBackupRunning != nil && s.options.IsBackupRunning() && (s.options.IsSpaceLow == nil || !s.options.IsSpaceLow())
}

// limitJournal drops the whole journal once it is too long or not needed. The backup then scans the shard.
func (x *Index) limitJournal() {
	if current := x.getState().journal; len(current.runs) > 0 && (len(current.runs) > x.store.options.MaxJournalRunCount || !x.store.keepsJournal()) {
		x.TrimJournal(current.getLatest())
	}
}

// TrimJournal states that no EntryCursor will ask for the changes since an earlier position than position. It never blocks.
func (x *Index) TrimJournal(position FlushPosition) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	next := *x.state
	next.journal = next.journal.dropThrough(position)
	x.state = &next
}

// GetFlushPosition returns the latest flush whose entries the Snapshot has in runs.
func (s *Snapshot) GetFlushPosition() FlushPosition { return s.state.journal.getLatest() }

// StoredEntry is the newest entry of a key in the sources of an EntryCursor. Date is that of its flush, or 0.
type StoredEntry struct {
	// Key is valid until the cursor moves. Value is immutable.
	Key, Value []byte
	Kind       Kind
	Date       clustermap.ClusterTime
}

// EntryCursor reads entries in ascending order, tombstones and covered ones included. It reads ahead, and bypasses the cache.
type EntryCursor struct {
	merged  mergingCursor
	current StoredEntry
}

// NewEntryCursor returns an unpositioned cursor over all entries.
func (s *Snapshot) NewEntryCursor() *EntryCursor { return s.newEntryCursor(s.state.runs) }

// HasAllChangesSince reports whether NewChangeCursor returns a cursor for position.
func (s *Snapshot) HasAllChangesSince(position FlushPosition) bool {
	return !s.state.journal.floor.isAfter(position)
}

// NewChangeCursor returns an unpositioned cursor over the keys that have changed since the flush at position, which is a result of
// GetFlushPosition at this or an earlier epoch. It returns nil if the journal lacks some of them.
func (s *Snapshot) NewChangeCursor(position FlushPosition) *EntryCursor {
	if !s.HasAllChangesSince(position) {
		return nil
	}
	var runs []*run
	for _, flushed := range s.state.journal.dropThrough(position).runs {
		runs = append(runs, flushed.run)
	}
	return s.newEntryCursor(runs)
}

func (s *Snapshot) newEntryCursor(runs []*run) *EntryCursor {
	sources := appendMemtableCursors([]cursor{newMemtableCursor(s.state.active, s.activeView)}, s.state.frozen)
	for _, source := range runs {
		sources = append(sources, &runCursor{run: source, background: true})
	}
	return &EntryCursor{merged: mergingCursor{runtime: s.index.store.runtime, sources: sources}}
}

// SeekGE returns the first entry whose key is at least key, or nil. The entry is valid until the cursor moves.
func (c *EntryCursor) SeekGE(key []byte) (*StoredEntry, error) {
	return c.setCurrent(c.merged.seekEntry(key))
}

// Next returns the entry after the previous result, which was not nil.
func (c *EntryCursor) Next() (*StoredEntry, error) { return c.setCurrent(c.merged.readEntry()) }

func (c *EntryCursor) setCurrent(item *entry, err error) (*StoredEntry, error) {
	if item == nil {
		return nil, err
	}
	c.current = StoredEntry{Key: item.key, Value: item.value, Kind: item.kind, Date: item.date}
	return &c.current, nil
}
