package index

import (
	"bytes"
	"slices"
)

// DirectorySeparator is the only delimiter for which Iterator.FindLowerBound avoids reading blocks.
const DirectorySeparator = '/'

const (
	// maxDirectoryDepth is the depth at which the directory table of each segment starts.
	maxDirectoryDepth = 32
	// linearProbeCount is the number of successors that a lookahead compares before it uses a binary search.
	linearProbeCount = 4
)

// directoryBuilder builds the directory table of one segment. A key's directory is its
// prefix through the last separator, or through separator number depth if it has more.
// The table has one lower bound for each sequence of adjacent keys with the same directory,
// and the bound's prefix through its last separator is that directory. Tombstones are left out.
type directoryBuilder struct {
	maxBytes int
	// depth falls while the table exceeds maxBytes. At 0 the segment gets no table.
	depth int
	// bounds aliases successive versions of storage.
	bounds     [][]byte
	storage    []byte
	boundBytes int
	// directory is that of the last bound, and has directoryDepth separators.
	directory      []byte
	directoryDepth int
	deepest        int
}

func newDirectoryBuilder(maxBytes int) directoryBuilder {
	return directoryBuilder{maxBytes: maxBytes, depth: maxDirectoryDepth}
}

// addKey takes keys in ascending order.
func (b *directoryBuilder) addKey(key []byte) {
	if b.depth == 0 || !b.appendBound(key) {
		return
	}
	for b.depth > 0 && b.getTableBytes() > b.maxBytes {
		previous := b.bounds
		*b = directoryBuilder{maxBytes: b.maxBytes, depth: max(b.deepest-1, 0)}
		for index := 0; b.depth > 0 && index < len(previous); index++ {
			b.appendBound(previous[index])
		}
	}
}

// appendBound returns false if key has the directory of the previous key.
func (b *directoryBuilder) appendBound(key []byte) bool {
	if rest, isBelow := bytes.CutPrefix(key, b.directory); isBelow && len(b.bounds) > 0 &&
		(b.directoryDepth == b.depth || bytes.IndexByte(rest, DirectorySeparator) < 0) {
		return false
	}
	length, depth := 0, 0
	for ; depth < b.depth; depth++ {
		offset := bytes.IndexByte(key[length:], DirectorySeparator)
		if offset < 0 {
			break
		}
		length += offset + 1
	}
	bound := key[:length]
	if length == 0 || len(b.bounds) > 0 && bytes.Compare(bound, b.bounds[len(b.bounds)-1]) <= 0 {
		bound = key // The directory continues after a subdirectory.
	}
	b.storage = append(b.storage, bound...)
	bound = b.storage[len(b.storage)-len(bound):]
	b.bounds, b.boundBytes = append(b.bounds, bound), b.boundBytes+len(bound)
	b.directory, b.directoryDepth, b.deepest = bound[:length], depth, max(b.deepest, depth)
	return true
}

func (b *directoryBuilder) getTableBytes() int {
	const endBytes = 4
	if len(b.bounds) == 0 {
		return 0
	}
	sharedLength := getSharedPrefixLength(b.bounds[0], b.bounds[len(b.bounds)-1])
	return b.boundBytes + len(b.bounds)*(endBytes-sharedLength)
}

// finishTable returns nil if even the first level of directories exceeds maxBytes.
func (b *directoryBuilder) finishTable() *separatorTable {
	if b.depth == 0 {
		return nil
	}
	var table separatorTable
	if len(b.bounds) > 0 {
		table = newSeparatorTable(b.bounds)
	}
	return &table
}

// lookahead is the position of FindLowerBound in one source. It is independent of the source's cursor.
type lookahead struct {
	bound       []byte
	isExhausted bool
	// position indexes a memtable's order, or the directory table of the segment at segmentIndex.
	position, segmentIndex int
}

// FindLowerBound returns a key, at least target, such that the Iterator has no key from target
// up to it, or false if it has no key from target on. It reads no block, and does not move the
// Iterator. Targets must ascend, and start with Options.DirectoryKeyPrefix, as must the Iterator's
// remaining keys. The result is valid until the next call.
func (i *Iterator) FindLowerBound(target []byte) (bound []byte, found bool) {
	if i.lookaheads == nil {
		i.lookaheads = make([]lookahead, len(i.merged.sources))
	}
	for index, source := range i.merged.sources {
		state := &i.lookaheads[index]
		if !state.isExhausted && bytes.Compare(state.bound, target) < 0 {
			source.advanceLookahead(state, target)
		}
		if !state.isExhausted && (!found || bytes.Compare(state.bound, bound) < 0) {
			bound, found = state.bound, true
		}
	}
	return bound, found && i.isBelowUpper(bound)
}

func (c *memtableCursor) advanceLookahead(state *lookahead, target []byte) {
	for probeCount := 0; state.position < len(c.sorted) && c.view.compareKey(c.sorted[state.position], target) < 0; probeCount++ {
		if state.position++; probeCount == linearProbeCount {
			state.position, _ = slices.BinarySearchFunc(c.sorted, target, c.view.compareKey)
		}
	}
	if state.isExhausted = state.position == len(c.sorted); !state.isExhausted {
		state.bound = getRecordKey(c.view.getRecord(c.sorted[state.position]))
	}
}

func (c *runCursor) advanceLookahead(state *lookahead, target []byte) {
	if len(c.run.segments) > 1 {
		if index := c.run.Segments.findRange(target); index > state.segmentIndex {
			state.segmentIndex, state.position = index, 0
		}
	}
	for ; state.segmentIndex < len(c.run.segments); state.segmentIndex, state.position = state.segmentIndex+1, 0 {
		loaded := c.run.segments[state.segmentIndex].summary.Load()
		if loaded == nil || loaded.directories == nil {
			state.bound, state.isExhausted = append(state.bound[:0], target...), bytes.Compare(target, c.run.LastKey) > 0
			return
		}
		table := loaded.directories
		state.position = table.countKeysThrough(target, state.position)
		if state.position > 0 && table.isInDirectory(state.position-1, target) {
			state.bound = append(state.bound[:0], target...)
			return
		}
		if state.position < len(table.Ends) {
			state.bound = append(append(state.bound[:0], table.Prefix...), table.getSuffix(state.position)...)
			return
		}
	}
	state.isExhausted = true
}

// countKeysThrough returns the number of keys that are at most key, which is known to be at least minimum.
func (t *separatorTable) countKeysThrough(key []byte, minimum int) int {
	if suffix, hasPrefix := bytes.CutPrefix(key, t.Prefix); hasPrefix {
		for count := minimum; count <= minimum+linearProbeCount; count++ {
			if count == len(t.Ends) || bytes.Compare(t.getSuffix(count), suffix) > 0 {
				return count
			}
		}
	}
	return t.findRange(key) + 1
}

// isInDirectory reports whether key starts with the directory of the bound at index.
func (t *separatorTable) isInDirectory(index int, key []byte) bool {
	suffix := t.getSuffix(index)
	if length := bytes.LastIndexByte(suffix, DirectorySeparator) + 1; length > 0 {
		return bytes.HasPrefix(key, t.Prefix) && bytes.HasPrefix(key[len(t.Prefix):], suffix[:length])
	}
	return bytes.HasPrefix(key, t.Prefix[:bytes.LastIndexByte(t.Prefix, DirectorySeparator)+1])
}
