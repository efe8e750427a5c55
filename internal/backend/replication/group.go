package replication

import (
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

const treeDegree = 16

// keyState is what a replica keeps in memory for a key. Times are Runtime.Now.
type keyState struct {
	stamp backendrpc.Stamp
	// valueTime is when this replica stored the value, or the value that the tombstone replaced.
	valueTime time.Duration
	// deleteTime is when this replica stored the tombstone.
	deleteTime time.Duration
	// bucket is set by group.setState.
	bucket uint8
	// isCorrupt means that the value failed a read. It changes the digest, so the next merge repairs it.
	isCorrupt bool
	// isLoaded means that the state was on the disk when the process started.
	isLoaded bool
}

type stateTree = btreemap.BTreeMap[string, keyState]

// group is the local replica of one placement group. It indexes every synced
// key in memory, so absence, lists and digests never touch the disk, and a
// damaged file cannot make a key look absent. Only the class's writer changes a stamp.
type group struct {
	id placement.GroupID
	// copiedPhaseVersion is the Slot.PhaseVersion of the last copy or import that this process completed (R26).
	copiedPhaseVersion atomic.Uint64
	// mergedEpoch is the last Slot.Epoch whose import this process has merged from a peer (R32).
	mergedEpoch atomic.Uint64

	mutex  sync.Mutex
	states *stateTree
	// tombstones repeats those of states, so that a purge visits no value.
	tombstones *stateTree
	// buckets holds, per bucket, the sum of the hashes of the entries that have a value.
	buckets [backendrpc.BucketCount]uint64
	counts  keyCounts
	// absentKey is the last key that findStamp did not find, or "". In a log's group that is the fence, which every commit gets.
	absentKey string
}

type keyCounts struct{ values, tombstones, corruptValues int64 }

func newGroup(id placement.GroupID) *group {
	newTree := func() *stateTree { return btreemap.New[string, keyState](treeDegree, strings.Compare) }
	return &group{id: id, states: newTree(), tombstones: newTree()}
}

func (g *group) getState(key string) keyState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_, state, _ := g.states.Get(key)
	return state
}

// findStamp returns the zero Stamp if key is absent.
func (g *group) findStamp(key string) backendrpc.Stamp {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if key == g.absentKey {
		return backendrpc.Stamp{}
	}
	_, state, isFound := g.states.Get(key)
	if !isFound {
		g.absentKey = key
	}
	return state.stamp
}

// setState stores state, or removes key if state has the zero stamp.
func (g *group) setState(key string, state keyState) {
	keyHash := xxh3.HashString(key)
	state.bucket = uint8(keyHash % backendrpc.BucketCount)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if key == g.absentKey {
		g.absentKey = ""
	}
	var previous keyState
	if state.stamp == (backendrpc.Stamp{}) {
		_, previous, _ = g.states.Delete(key)
	} else {
		_, previous, _ = g.states.ReplaceOrInsert(key, state)
	}
	if state.stamp.Deleted {
		g.tombstones.ReplaceOrInsert(key, state)
	} else if previous.stamp.Deleted {
		g.tombstones.Delete(key)
	}
	g.updateTotals(keyHash, previous, -1)
	g.updateTotals(keyHash, state, 1)
}

// markCorrupt sets or clears the mark. It returns false if key no longer has stamp.
func (g *group) markCorrupt(key string, stamp backendrpc.Stamp, isCorrupt bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_, state, _ := g.states.Get(key)
	if state.stamp != stamp {
		return false
	}
	keyHash := xxh3.HashString(key)
	g.updateTotals(keyHash, state, -1)
	state.isCorrupt = isCorrupt
	g.updateTotals(keyHash, state, 1)
	g.states.ReplaceOrInsert(key, state)
	return true
}

func (g *group) updateTotals(keyHash uint64, state keyState, sign int64) {
	switch {
	case state.stamp.Deleted:
		g.counts.tombstones += sign
	case state.stamp.HasValue():
		g.counts.values += sign
		if state.isCorrupt {
			g.counts.corruptValues += sign
		}
		g.buckets[state.bucket] += uint64(sign) * hashEntry(keyHash, state)
	}
}

// hashEntry returns what a key with a value adds to a digest.
func hashEntry(keyHash uint64, state keyState) uint64 {
	var fields [25]byte
	binary.LittleEndian.PutUint64(fields[0:], keyHash)
	binary.LittleEndian.PutUint64(fields[8:], state.stamp.Version)
	binary.LittleEndian.PutUint64(fields[16:], state.stamp.Checksum)
	if state.isCorrupt {
		fields[24] = 1
	}
	return xxh3.Hash(fields[:])
}

func (g *group) getCounts() keyCounts {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.counts
}

func (g *group) getBuckets() [backendrpc.BucketCount]uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.buckets
}

func (g *group) computeDigest() uint64 {
	var digest uint64
	for _, bucket := range g.getBuckets() {
		digest += bucket
	}
	return digest
}

// scanPage calls visit, under the mutex, for the keys from start on. It stops
// after backendrpc.MaxPageEntries keys or when visit returns false, and returns the
// key at which it stopped, or "" after the last key.
func (g *group) scanPage(start string, visit func(key string, state keyState) bool) (nextStart string) {
	return g.scanTree(g.states, start, visit)
}

// scanTree is scanPage for g.states or g.tombstones.
func (g *group) scanTree(tree *stateTree, start string, visit func(key string, state keyState) bool) (nextStart string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	visitCount := 0
	tree.AscendFunc(btreemap.GE(start), btreemap.Max[string](), func(key string, state keyState) bool {
		if visitCount++; visitCount > backendrpc.MaxPageEntries || !visit(key, state) {
			nextStart = key
		}
		return nextStart == ""
	})
	return nextStart
}

// listEntries implements backendrpc.List.
func (g *group) listEntries(start, end string, limit int) (entries []backendrpc.Entry, isTruncated bool) {
	nextStart := g.scanPage(start, func(key string, state keyState) bool {
		if limit == 0 || key >= end {
			return false
		}
		entries = append(entries, backendrpc.Entry{Key: key, Stamp: state.stamp})
		if state.stamp.HasValue() {
			limit--
		}
		return true
	})
	return entries, nextStart != "" && nextStart < end
}
