package archive

import (
	"bytes"
	"fmt"
	"slices"

	"tenure/internal/archive/store"
)

// Iterator reads the newest entry of each key in some runs, in ascending order. It holds one block for each level of each run.
// It is not safe for concurrent use.
type Iterator struct {
	// ShowsTombstones makes the Iterator return the entries of KindDelete too.
	ShowsTombstones bool

	cursors []runCursor
	current *Entry
	err     error
}

// NewIterator returns an unpositioned Iterator over runs, which are ordered newest first.
func NewIterator(source store.Store, runs []Run) *Iterator {
	iterator := &Iterator{cursors: make([]runCursor, len(runs))}
	for index, run := range runs {
		iterator.cursors[index] = runCursor{source: source, root: run.Root}
	}
	return iterator
}

// SeekGE moves to the first entry whose key is at least key. It returns false if there is none, or after an error.
func (i *Iterator) SeekGE(key []byte) bool {
	for index := 0; index < len(i.cursors) && i.err == nil; index++ {
		i.err = i.cursors[index].seekEntry(key)
	}
	return i.selectEntry()
}

// Next moves to the next entry. It returns false if there is none, or after an error.
func (i *Iterator) Next() bool {
	if i.current == nil {
		return false
	}
	i.skipCurrentKey()
	return i.selectEntry()
}

// GetEntry returns the current entry, or nil. It stays valid when the Iterator moves, and must not be modified.
func (i *Iterator) GetEntry() *Entry { return i.current }

// Err returns the error that ended the iteration, or nil.
func (i *Iterator) Err() error { return i.err }

func (i *Iterator) skipCurrentKey() {
	for index := 0; index < len(i.cursors) && i.err == nil; index++ {
		if entry := i.cursors[index].getEntry(); entry != nil && bytes.Equal(entry.Key, i.current.Key) {
			i.err = i.cursors[index].advanceCursor()
		}
	}
}

func (i *Iterator) selectEntry() bool {
	for i.current = nil; i.err == nil; i.current = nil {
		for index := range i.cursors {
			if entry := i.cursors[index].getEntry(); entry != nil && (i.current == nil || bytes.Compare(entry.Key, i.current.Key) < 0) {
				i.current = entry
			}
		}
		if i.current == nil || i.current.Kind != KindDelete || i.ShowsTombstones {
			break
		}
		i.skipCurrentKey()
	}
	return i.current != nil
}

// runCursor reads one run.
type runCursor struct {
	source store.Store
	root   Span
	// path has the block of each level from the root on, and the position in it. The last block has Level 0.
	path        []pathElement
	isExhausted bool
}

type pathElement struct {
	block
	span     Span
	position int
}

func (c *runCursor) getEntry() *Entry {
	if c.isExhausted || len(c.path) == 0 {
		return nil
	}
	leaf := &c.path[len(c.path)-1]
	return &leaf.Entries[leaf.position]
}

// loadBlock makes span the block at depth, unless it is that already.
func (c *runCursor) loadBlock(depth int, span Span) error {
	if depth < len(c.path) && c.path[depth].span == span {
		return nil
	}
	loaded := pathElement{span: span}
	if err := decodeSpan(c.source, span, &loaded.block); err != nil {
		return err
	}
	hasBadChild := loaded.Level > 0 && slices.ContainsFunc(loaded.Entries, func(child Entry) bool { return len(child.Body) != 1 })
	if len(loaded.Entries) == 0 || hasBadChild || depth > 0 && int(loaded.Level) != int(c.path[depth-1].Level)-1 {
		return fmt.Errorf("read %s: %w: the block at offset=%d is malformed", span.File.GetName(), ErrDamaged, span.Offset)
	}
	c.path = append(c.path[:depth], loaded)
	return nil
}

func (c *runCursor) seekEntry(key []byte) error {
	c.isExhausted = false
	return c.descend(0, c.root, key)
}

// descend positions the cursor at the first entry from key on, starting with the block of span at depth.
func (c *runCursor) descend(depth int, span Span, key []byte) error {
	for ; ; depth++ {
		if err := c.loadBlock(depth, span); err != nil {
			return err
		}
		element := &c.path[depth]
		position, isFound := slices.BinarySearchFunc(element.Entries, key, func(entry Entry, key []byte) int { return bytes.Compare(entry.Key, key) })
		if element.Level == 0 {
			element.position = position - 1
			return c.advanceCursor()
		}
		if element.position = position; !isFound {
			element.position = max(position-1, 0)
		}
		span = element.Entries[element.position].Body[0]
	}
}

func (c *runCursor) advanceCursor() error {
	for depth := len(c.path) - 1; depth >= 0; depth-- {
		element := &c.path[depth]
		if element.position+1 == len(element.Entries) {
			continue
		}
		if element.position++; element.Level == 0 {
			return nil
		}
		return c.descend(depth+1, element.Entries[element.position].Body[0], nil)
	}
	c.isExhausted = true
	return nil
}
