package index

import (
	"bytes"
	"errors"

	"tenure/internal/platform/sched"
)

// entriesPerYield entries take a flush, a merge or a scan about 100 µs.
const entriesPerYield = 128

// cursor reads entries in ascending key order, one for each key. Both methods
// return nil at the end, after which only seekEntry may be called. An entry is
// valid until the next call.
type cursor interface {
	// seekEntry returns the first entry whose key is at least key. Unless mayBlock
	// is set, it returns errNotReady instead of reading from the backend.
	seekEntry(key []byte, mayBlock bool) (*entry, error)
	// readEntry returns the entry after the previous result.
	readEntry() (*entry, error)
	// advanceLookahead sets state to the result of Iterator.FindLowerBound for this source alone. It never blocks.
	advanceLookahead(state *lookahead, target []byte)
}

// mergingCursor returns the newest entry of each key, tombstones included, from sources that are ordered newest first.
type mergingCursor struct {
	runtime sched.Runtime
	sources []cursor
	// heap is a binary min-heap of the sources that are not exhausted.
	heap        []heapItem
	previousKey []byte
	readCount   int
}

type heapItem struct {
	current     *entry
	sourceIndex int
}

// seekEntry is as in cursor. Sources that need backend reads are positioned in parallel.
func (m *mergingCursor) seekEntry(key []byte) (*entry, error) {
	// key may alias a source's current key.
	m.previousKey = append(m.previousKey[:0], key...)
	key = m.previousKey
	items := m.heap
	if len(items) == 0 || bytes.Compare(key, items[0].current.key) < 0 {
		items = make([]heapItem, len(m.sources))
		for index := range items {
			items[index].sourceIndex = index
		}
	}
	m.heap = nil
	var blocked []*heapItem
	for index := range items {
		item := &items[index]
		if item.current != nil && bytes.Compare(item.current.key, key) >= 0 {
			continue
		}
		var err error
		if item.current, err = m.sources[item.sourceIndex].seekEntry(key, false); errors.Is(err, errNotReady) {
			blocked = append(blocked, item)
		} else if err != nil {
			return nil, err
		}
	}
	if len(blocked) > 0 {
		err := sched.RunParallel(m.runtime, len(blocked), len(blocked), func(index int) (err error) {
			blocked[index].current, err = m.sources[blocked[index].sourceIndex].seekEntry(key, true)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	m.heap = items[:0]
	for _, item := range items {
		if item.current != nil {
			m.heap = append(m.heap, item)
		}
	}
	if len(m.heap) == 0 {
		return nil, nil
	}
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
	return m.heap[0].current, nil
}

// readEntry is as in cursor.
func (m *mergingCursor) readEntry() (*entry, error) {
	if m.readCount++; m.readCount%entriesPerYield == 0 {
		sched.YieldToRequests()
	}
	m.previousKey = append(m.previousKey[:0], m.heap[0].current.key...)
	for {
		next, err := m.sources[m.heap[0].sourceIndex].readEntry()
		if err != nil {
			m.heap = nil
			return nil, err
		}
		if m.heap[0].current = next; next == nil {
			last := len(m.heap) - 1
			m.heap[0], m.heap = m.heap[last], m.heap[:last]
			if last == 0 {
				return nil, nil
			}
		}
		m.siftDown(0)
		if !bytes.Equal(m.heap[0].current.key, m.previousKey) {
			return m.heap[0].current, nil
		}
	}
}

func (m *mergingCursor) isLess(left, right int) bool {
	order := bytes.Compare(m.heap[left].current.key, m.heap[right].current.key)
	return order < 0 || order == 0 && m.heap[left].sourceIndex < m.heap[right].sourceIndex
}

func (m *mergingCursor) siftDown(parent int) {
	for child := 2*parent + 1; child < len(m.heap); parent, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.isLess(child+1, child) {
			child++
		}
		if !m.isLess(child, parent) {
			return
		}
		m.heap[parent], m.heap[child] = m.heap[child], m.heap[parent]
	}
}
