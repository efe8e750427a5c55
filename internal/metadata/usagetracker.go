package metadata

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/usage"
)

const (
	// maxStoredRowCount limits the size of one stored table.
	maxStoredRowCount = 4096
	// minStoredDeltaCount is the least number of stored tables of changes that a new base replaces.
	minStoredDeltaCount = 8
)

// usageTracker holds the usage table of one shard at one epoch. Each flush stores the
// changes since the previous one as index entries, beside the entries that they
// describe, so the stored tables of any manifest sum to the table of its contents.
// A base replaces all stored tables, and shows that the sum lacks nothing.
//
// Lock order: shard.checkpointLock, usageTracker.mutex, shard.mutex. Decisions take only the last.
type usageTracker struct {
	mutex sync.Mutex
	// total describes the whole shard once countedVersion is set. Until then it proves nothing (R22).
	total usage.Table
	// countedVersion is 0, or a map version whose groups all counts use.
	countedVersion clustermap.Version
	// unflushed holds the changes that no stored table has.
	unflushed usage.Table
	// sinceSnapshot is set during a recount, and holds the changes after its snapshot.
	sinceSnapshot *usage.Table
	// spare is exchanged with the table that decisions write to.
	spare usage.Table

	// isLoaded is set once total and storedKeys include the tables of earlier epochs.
	isLoaded   bool
	storedKeys [][]byte
	// needsBase is set while the stored tables differ from total by more than unflushed.
	needsBase                         bool
	baseBytes, deltaBytes, deltaCount int
	epoch                             clustermap.Version
	lastSequence                      uint32
}

// swapChanges requires both mutexes. addSpare must follow, and needs only l.mutex.
func (l *usageTracker) swapChanges(changes *usage.Table) { l.spare, *changes = *changes, l.spare }

func (l *usageTracker) addSpare() {
	l.total.AddTable(&l.spare)
	l.unflushed.AddTable(&l.spare)
	if l.sinceSnapshot != nil {
		l.sinceSnapshot.AddTable(&l.spare)
	}
	l.spare.Reset()
}

// storeTable applies table to target, and returns its size. countedVersion is 0 for a table of changes.
func (l *usageTracker) storeTable(target *index.Index, table *usage.Table, countedVersion clustermap.Version) (byteCount int) {
	parts := table.SplitTable(maxStoredRowCount)
	if len(parts) == 0 && countedVersion != 0 {
		parts = []usage.Table{{}}
	}
	for position := range parts {
		value, err := parts[position].MarshalMsg(msgp.AppendUint64(nil, uint64(countedVersion)))
		if err != nil {
			panic(fmt.Sprintf("encode a usage table: %v", err))
		}
		l.lastSequence++
		key := binary.BigEndian.AppendUint32(getUsagePrefix(l.epoch), l.lastSequence)
		target.Apply(key, value, index.KindSet)
		l.storedKeys, byteCount = append(l.storedKeys, key), byteCount+len(value)
	}
	return byteCount
}

// storeBaseIfDue replaces the stored tables by total. The next Freeze of target makes that atomic.
func (l *usageTracker) storeBaseIfDue(target *index.Index, current *clustermap.Map) {
	hasContents := len(l.storedKeys) > 0 || !l.total.IsEmpty()
	if l.countedVersion == 0 || !hasContents || !l.needsBase && (l.deltaCount < minStoredDeltaCount || l.deltaBytes < l.baseBytes) {
		return
	}
	for _, key := range l.storedKeys {
		target.Apply(key, nil, index.KindDelete)
	}
	l.total.PruneSlots(current)
	l.total.PruneRows(current)
	l.unflushed.Reset()
	l.storedKeys, l.needsBase, l.deltaBytes, l.deltaCount = nil, false, 0, 0
	l.baseBytes = l.storeTable(target, &l.total, l.countedVersion)
}

// storeChanges applies unflushed to target.
func (l *usageTracker) storeChanges(target *index.Index, current *clustermap.Map) {
	l.unflushed.PruneSlots(current)
	if !l.unflushed.IsEmpty() {
		l.deltaBytes, l.deltaCount = l.deltaBytes+l.storeTable(target, &l.unflushed, 0), l.deltaCount+1
		l.unflushed.Reset()
	}
}

// freezeIndex freezes shardIndex together with the counts of its contents. It
// returns the first batch that may hold a later decision, and the result of Freeze.
func (s *shard) freezeIndex(shardIndex *index.Index) (replayStart uint64, hasChanges bool, err error) {
	l, log := s.usage, s.owner.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A base is large, so it is encoded while decisions continue.
	s.mutex.Lock()
	l.swapChanges(&s.applier.changes)
	current := s.owner.Watcher.GetMap()
	s.mutex.Unlock()
	l.addSpare()
	l.storeBaseIfDue(shardIndex, current)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.swapChanges(&s.applier.changes)
	l.addSpare()
	l.storeChanges(shardIndex, s.owner.Watcher.GetMap())
	if replayStart = log.GetOpenSequence(); s.lastSequence == replayStart {
		_, err = log.Append(s.id, encodeFreezeMarker(replayStart), func(error) {})
	}
	return replayStart, shardIndex.Freeze(), err
}

// takeCountedView is takeView, after which the usageTracker includes exactly the decisions of the view. The caller holds usageTracker.mutex.
func (s *shard) takeCountedView() (shardView, error) {
	s.mutex.Lock()
	view, err := s.takeViewLocked()
	if err == nil {
		s.usage.swapChanges(&s.applier.changes)
	}
	s.mutex.Unlock()
	s.usage.addSpare()
	return view, err
}

// loadUsage adds the stored tables of earlier epochs.
func (s *shard) loadUsage() error {
	view, err := s.takeView()
	if err != nil {
		return err
	}
	defer view.snapshot.Close()
	var loaded usageTracker
	err = visitValues(view.snapshot, []byte{rangeUsage}, getUsagePrefix(s.epoch), true, func(key, value []byte) error {
		var table usage.Table
		countedVersion, encoded, err := msgp.ReadUint64Bytes(value)
		if err == nil {
			err = decodeValue(key, encoded, &table)
		}
		if countedVersion != 0 {
			loaded.countedVersion, loaded.baseBytes = clustermap.Version(countedVersion), loaded.baseBytes+len(value)
		} else {
			loaded.deltaCount, loaded.deltaBytes = loaded.deltaCount+1, loaded.deltaBytes+len(value)
		}
		loaded.total.AddTable(&table)
		loaded.storedKeys = append(loaded.storedKeys, append([]byte(nil), key...))
		return err
	})
	if err != nil {
		return fmt.Errorf("load the usage of shard=%d: %w", s.id, err)
	}
	l := s.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.total.AddTable(&loaded.total)
	l.isLoaded, l.countedVersion, l.storedKeys = true, loaded.countedVersion, append(l.storedKeys, loaded.storedKeys...)
	l.baseBytes, l.deltaBytes, l.deltaCount = loaded.baseBytes, l.deltaBytes+loaded.deltaBytes, l.deltaCount+loaded.deltaCount
	return nil
}
