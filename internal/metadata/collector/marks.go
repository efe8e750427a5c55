package collector

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
)

const (
	// markFilterSize is the number of recent marks whose repetition costs no more than one comparison.
	markFilterSize = 1 << 20
	// markOverheadBytes is the memory of a mark without its key.
	markOverheadBytes = 32
	// A server stores its marks once they take spillMarkBytes, and takes no more hits at twice that.
	spillMarkBytes = 16 << 20
)

// markList is a sequence of marks.
type markList []hitMark

func (m hitMark) getBytes() int64 { return markOverheadBytes + int64(len(m.Key)) }

func compareMarks(left, right hitMark) int {
	return cmp.Or(cmp.Compare(left.WrittenAt, right.WrittenAt), strings.Compare(left.Key, right.Key))
}

// markScope is the part of a bucket that is in one shard.
type markScope struct {
	shard  clustermap.ShardID
	bucket clustermap.BucketID
}

func compareScopes(left, right markScope) int {
	return cmp.Or(cmp.Compare(left.shard, right.shard), cmp.Compare(left.bucket, right.bucket))
}

// recentMarks holds the marks of one scope that are not stored, in no order.
type recentMarks struct {
	marks markList
	// oldest is the lowest write time in marks.
	oldest clustermap.ClusterTime
}

// markBuffer receives the hits of one server. It is safe for concurrent use.
type markBuffer struct {
	// filter is a direct-mapped table of the hashes of marks. It is allocated for the first hit.
	filter    atomic.Pointer[[markFilterSize]atomic.Uint32]
	byteCount atomic.Int64

	mutex  sync.Mutex
	scopes map[markScope]*recentMarks
}

// isRepeated reports whether the version that was written at writtenAt is known to have a mark, and otherwise assumes one from now on.
func (b *markBuffer) isRepeated(keyHash uint64, writtenAt clustermap.ClusterTime) bool {
	filter := b.filter.Load()
	if filter == nil {
		filter = new([markFilterSize]atomic.Uint32)
		b.filter.Store(filter)
	}
	// The low bits of keyHash select the shard, so they are the same for many of a server's keys.
	slot, tag := &filter[keyHash>>32%markFilterSize], (uint32(keyHash)^uint32(writtenAt))<<1|1
	return slot.Load() == tag || slot.Swap(tag) == tag
}

// forgetRepeats lets every object be marked again, after marks were discarded.
func (b *markBuffer) forgetRepeats() { b.filter.Store(nil) }

func (b *markBuffer) addMarks(scope markScope, marks ...hitMark) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, mark := range marks {
		recent := b.scopes[scope]
		if recent == nil {
			recent = &recentMarks{oldest: mark.WrittenAt}
			b.scopes[scope] = recent
		}
		recent.marks, recent.oldest = append(recent.marks, mark), min(recent.oldest, mark.WrittenAt)
		b.byteCount.Add(mark.getBytes())
	}
}

// listScopes returns the scopes that have marks, in ascending order.
func (b *markBuffer) listScopes() []markScope {
	b.mutex.Lock()
	scopes := slices.Collect(maps.Keys(b.scopes))
	b.mutex.Unlock()
	slices.SortFunc(scopes, compareScopes)
	return scopes
}

// takeMarks removes and returns the marks of scope for the versions that were written before end.
func (b *markBuffer) takeMarks(scope markScope, end clustermap.ClusterTime) (taken markList) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	recent := b.scopes[scope]
	if recent == nil || recent.oldest >= end {
		return nil
	}
	var takenBytes int64
	recent.oldest = clustermap.EndOfTime
	recent.marks = slices.DeleteFunc(recent.marks, func(mark hitMark) bool {
		if mark.WrittenAt >= end {
			recent.oldest = min(recent.oldest, mark.WrittenAt)
			return false
		}
		taken, takenBytes = append(taken, mark), takenBytes+mark.getBytes()
		return true
	})
	if b.byteCount.Add(-takenBytes); len(recent.marks) == 0 {
		delete(b.scopes, scope)
	}
	return taken
}
