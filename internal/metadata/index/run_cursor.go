package index

import (
	"bytes"

	"tenure/internal/backend"
)

// A runCursor doubles the blocks per read while it reads sequentially or skips less than one read, up to these limits.
const (
	maxForegroundReadBlocks = 16
	maxBackgroundReadBlocks = 128
	// initialBackgroundReadBlocks is the size of a background read after a seek.
	initialBackgroundReadBlocks = 32
)

// runCursor is a cursor over a run. A background cursor bypasses the cache.
type runCursor struct {
	run        *run
	background bool

	segmentIndex int
	blockIndex   int
	reader       blockReader
	// isBlockOpen is set while reader is in the block at segmentIndex and blockIndex.
	isBlockOpen bool

	// window holds the result of the latest read: consecutive blocks of windowSegment from windowStart.
	window        [][]byte
	windowSegment *segment
	windowStart   int
	// windowBytes is the size of window, and copiedBytes that of the open block if that was copied from the cache.
	windowBytes, copiedBytes int
}

func (c *runCursor) seekEntry(key []byte, mayBlock bool) (*entry, error) {
	if bytes.Compare(key, c.run.LastKey) > 0 {
		return nil, nil
	}
	previousSegment, previousBlock := c.segmentIndex, c.blockIndex
	// A seek within the current block continues from the current entry.
	isAhead := c.isBlockOpen && bytes.Compare(c.reader.current.key, key) < 0
	c.segmentIndex, c.isBlockOpen = max(c.run.Segments.findRange(key), 0), false
	layout, err := c.getSummary(mayBlock)
	if err != nil {
		return nil, err
	}
	c.blockIndex = max(layout.blocks.findRange(key), 0)
	if !isAhead || c.segmentIndex != previousSegment || c.blockIndex != previousBlock {
		if err := c.openBlock(mayBlock); err != nil {
			return nil, err
		}
	}
	c.isBlockOpen = true
	if item, err := c.reader.skipToKey(key); item != nil || err != nil {
		return item, err
	}
	return c.readNextBlock(mayBlock)
}

func (c *runCursor) readEntry() (*entry, error) {
	if item, err := c.reader.readEntry(); item != nil || err != nil {
		return item, err
	}
	return c.readNextBlock(true)
}

// readNextBlock returns the first entry of the next block, or nil at the end of the run.
func (c *runCursor) readNextBlock(mayBlock bool) (*entry, error) {
	c.blockIndex, c.isBlockOpen = c.blockIndex+1, false
	if c.blockIndex == c.run.segments[c.segmentIndex].summary.Load().getBlockCount() {
		c.segmentIndex, c.blockIndex = c.segmentIndex+1, 0
		if c.segmentIndex == len(c.run.segments) {
			return nil, nil
		}
	}
	if err := c.openBlock(mayBlock); err != nil {
		return nil, err
	}
	c.isBlockOpen = true
	return c.reader.readEntry()
}

func (c *runCursor) getSummary(mayBlock bool) (*summary, error) {
	part := &c.run.segments[c.segmentIndex]
	if !mayBlock && part.summary.Load() == nil {
		return nil, errNotReady
	}
	return c.run.loadSummary(part, c.background)
}

// openBlock positions c.reader at the start of the block at c.segmentIndex and c.blockIndex.
func (c *runCursor) openBlock(mayBlock bool) error {
	layout, err := c.getSummary(mayBlock)
	if err != nil {
		return err
	}
	part, cache := &c.run.segments[c.segmentIndex], c.run.store.cache
	windowIndex := c.blockIndex - c.windowStart
	c.copiedBytes = 0
	if part == c.windowSegment && windowIndex >= 0 && windowIndex < len(c.window) {
		c.reader.resetBlock(c.window[windowIndex])
		return nil
	}
	if !c.background {
		if block := cache.getItem(cacheKey{id: part.cacheID, item: uint64(c.blockIndex)}); block != nil {
			c.run.store.counters.cacheHitCount.Add(1)
			// A slice of a cache page keeps all of that page alive, and listings of large entries evict pages quickly.
			if len(block) > c.run.store.options.BlockBytes*3/2 {
				block, c.copiedBytes = bytes.Clone(block), len(block)
			}
			c.reader.resetBlock(block)
			return nil
		}
	}
	if !mayBlock {
		return errNotReady
	}
	blockCount := c.getReadBlockCount(part == c.windowSegment && windowIndex >= len(c.window) && windowIndex <= 2*len(c.window))
	blocks, err := c.run.readBlocks(part, c.blockIndex, min(c.blockIndex+blockCount, layout.getBlockCount()), backend.GetOptions{Background: c.background})
	if err != nil {
		return err
	}
	if !c.background {
		for index, block := range blocks {
			cache.putItem(cacheKey{id: part.cacheID, item: uint64(c.blockIndex + index)}, block)
		}
	}
	c.window, c.windowSegment, c.windowStart, c.windowBytes = blocks, part, c.blockIndex, 0
	for _, block := range blocks {
		c.windowBytes += len(block)
	}
	c.reader.resetBlock(blocks[0])
	return nil
}

func (c *runCursor) getReadBlockCount(sequential bool) int {
	initial, limit := 1, maxForegroundReadBlocks
	if c.background {
		initial, limit = initialBackgroundReadBlocks, maxBackgroundReadBlocks
	}
	if sequential {
		return min(2*len(c.window), limit)
	}
	return initial
}
