package metadata

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"sync/atomic"

	"tenure/internal/metadata/index"
	"tenure/internal/platform/sched"
)

const seekConcurrency = 32

// headState orders the heads that have the same key.
type headState uint8

const (
	headPositioned headState = iota
	headEstimated            // The key is only a lower bound, and the iterator has not moved to it.
	headExhausted
)

// shardHead is the next key of one shard.
type shardHead struct {
	iterator *index.Iterator
	// key is cut to its common prefix if the merger has a directoryPrefix, unless the iterator is paused.
	key   []byte
	state headState
	// position breaks ties, so that one shard confirms successive prefixes from adjacent blocks.
	position int
	// releasedKey, if set, is the whole key of a positioned head whose iterator has released its blocks.
	releasedKey []byte
	// heldBytes is the head's part of shardMerger.freeBytes.
	heldBytes int64
}

type headHeap []*shardHead

func (h headHeap) Len() int        { return len(h) }
func (h headHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *headHeap) Push(value any) { *h = append(*h, value.(*shardHead)) }

func (h headHeap) Less(a, b int) bool {
	return cmp.Or(bytes.Compare(h[a].key, h[b].key), int(h[a].state)-int(h[b].state), h[a].position-h[b].position) < 0
}

func (h *headHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// shardMerger orders the iterators of several shards. See journal/listings.md.
type shardMerger struct {
	timer attemptTimer
	// directoryPrefix, if set, starts every key, and the next index.DirectorySeparator ends a key's common
	// prefix. skipTo then only estimates each shard's next key, and one seek confirms a common prefix.
	directoryPrefix []byte
	heads           headHeap
	// freeBytes is what is left of Options.ListingBytes, which all listings share. A head whose
	// blocks exceed it keeps only its key, and reads its blocks again when it is the lowest.
	freeBytes *atomic.Int64
}

// start moves every iterator to lower.
func (m *shardMerger) start(iterators []*index.Iterator, lower []byte) error {
	for position, iterator := range iterators {
		m.heads = append(m.heads, &shardHead{iterator: iterator, key: lower, state: headEstimated, position: position})
	}
	return m.seekEstimated(func(*shardHead) bool { return true })
}

// findLowest returns nil at the end. Otherwise its result is paused at the lowest key, is at the lowest key, or is within the lowest common prefix.
func (m *shardMerger) findLowest() (*index.Iterator, error) {
	for isFirst := true; len(m.heads) > 0; isFirst = false {
		lowest := m.heads[0]
		if lowest.state == headPositioned {
			return m.restoreHead(lowest)
		}
		var err error
		if _, isPrefix := m.cutToCommonPrefix(lowest.key); isPrefix && isFirst {
			err = m.seekHead(lowest)
			m.reorderLowest()
		} else { // A key needs every shard that may precede it, as does a common prefix that one shard has not confirmed.
			err = m.seekEstimated(func(head *shardHead) bool {
				_, isPrefix := m.cutToCommonPrefix(head.key)
				return !isPrefix || bytes.Equal(head.key, lowest.key)
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// advanceLowest moves the result of findLowest to its next key.
func (m *shardMerger) advanceLowest() error {
	head := m.heads[0]
	err := m.updateHead(head, head.iterator.Next())
	if m.reorderLowest(); len(m.heads) == 0 || m.heads[0] != head {
		m.limitMemory(head)
	}
	return err
}

// skipTo passes every key below target, the end of a common prefix.
func (m *shardMerger) skipTo(target []byte) error {
	for _, head := range m.heads {
		if bytes.Compare(head.key, target) >= 0 {
			continue
		}
		if head.key, head.state = target, headEstimated; m.directoryPrefix == nil {
			continue
		}
		if bound, found := head.iterator.FindLowerBound(target); found {
			head.key, _ = m.cutToCommonPrefix(bound)
		} else {
			head.state = headExhausted
			m.limitMemory(head)
		}
	}
	return m.seekEstimated(func(*shardHead) bool { return m.directoryPrefix == nil })
}

// seekEstimated positions the selected estimated heads in parallel, and orders all heads.
func (m *shardMerger) seekEstimated(isSelected func(*shardHead) bool) (err error) {
	var selected []*shardHead
	for _, head := range m.heads {
		if head.state == headEstimated && isSelected(head) {
			selected = append(selected, head)
		}
	}
	if len(selected) > 0 {
		err = sched.RunParallel(m.timer.runtime, len(selected), seekConcurrency, func(position int) error { return m.seekHead(selected[position]) })
	}
	m.heads = slices.DeleteFunc(m.heads, func(head *shardHead) bool { return head.state == headExhausted })
	heap.Init(&m.heads)
	return err
}

func (m *shardMerger) seekHead(head *shardHead) error {
	if err := m.timer.checkTimeout(); err != nil {
		return err
	}
	defer m.limitMemory(head)
	return m.updateHead(head, head.iterator.SeekGE(head.key))
}

// limitMemory accounts for the blocks of head, and releases them if it is exhausted or they exceed the budget.
func (m *shardMerger) limitMemory(head *shardHead) {
	heldBytes := head.iterator.GetHeldBytes()
	if head.state == headExhausted || heldBytes > 0 && m.freeBytes.Load()+head.heldBytes < heldBytes {
		if head.state == headPositioned {
			head.releasedKey = bytes.Clone(head.iterator.Key())
			head.key = head.releasedKey[:len(head.key)]
		}
		head.iterator.ReleaseBlocks()
		heldBytes = 0
	}
	m.setHeldBytes(head, heldBytes)
}

func (m *shardMerger) setHeldBytes(head *shardHead, heldBytes int64) {
	if heldBytes != head.heldBytes {
		m.freeBytes.Add(head.heldBytes - heldBytes)
		head.heldBytes = heldBytes
	}
}

// restoreHead returns the iterator of a positioned head, at its key.
func (m *shardMerger) restoreHead(head *shardHead) (*index.Iterator, error) {
	if head.releasedKey != nil {
		if !head.iterator.SeekGE(head.releasedKey) {
			return nil, cmp.Or(head.iterator.Err(), fmt.Errorf("%w: key=%q has left a snapshot", index.ErrMalformed, head.releasedKey))
		}
		head.releasedKey = nil
	}
	return head.iterator, nil
}

// releaseMemory ends the merger's use of freeBytes. Exhausted heads hold none.
func (m *shardMerger) releaseMemory() {
	for _, head := range m.heads {
		m.setHeldBytes(head, 0)
	}
}

func (m *shardMerger) updateHead(head *shardHead, isValid bool) error {
	if head.releasedKey = nil; !isValid {
		head.state = headExhausted
		return head.iterator.Err()
	}
	if head.key, head.state = head.iterator.Key(), headPositioned; !head.iterator.IsPaused() {
		head.key, _ = m.cutToCommonPrefix(head.key)
	}
	return nil
}

func (m *shardMerger) reorderLowest() {
	if m.heads[0].state == headExhausted {
		heap.Pop(&m.heads)
	} else {
		heap.Fix(&m.heads, 0)
	}
}

// cutToCommonPrefix returns key itself if it is in no common prefix.
func (m *shardMerger) cutToCommonPrefix(key []byte) (cut []byte, isPrefix bool) {
	if m.directoryPrefix != nil {
		if offset := bytes.IndexByte(key[len(m.directoryPrefix):], index.DirectorySeparator); offset >= 0 {
			return key[:len(m.directoryPrefix)+offset+1], true
		}
	}
	return key, false
}
