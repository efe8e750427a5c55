package jsonpatch

import "slices"

// maxBlockLength bounds the elements that one insertion or removal shifts.
const maxBlockLength = 1024

// elementList holds an array's elements in blocks, so that an operation costs the same at any index.
type elementList struct {
	// blocks has no empty block.
	blocks [][]*value
	count  int
}

// findBlock requires a list that is not empty. For the index l.count it returns the end of the last block.
func (l *elementList) findBlock(index int) (blockIndex, offset int) {
	last := len(l.blocks) - 1
	if start := l.count - len(l.blocks[last]); index >= start {
		return last, index - start
	}
	for ; index >= len(l.blocks[blockIndex]); blockIndex++ {
		index -= len(l.blocks[blockIndex])
	}
	return blockIndex, index
}

func (l *elementList) getElement(index int) *value {
	blockIndex, offset := l.findBlock(index)
	return l.blocks[blockIndex][offset]
}

func (l *elementList) insertElement(index int, element *value) {
	if index == l.count && (index == 0 || len(l.blocks[len(l.blocks)-1]) == maxBlockLength) {
		l.blocks, l.count = append(l.blocks, []*value{element}), l.count+1
		return
	}
	blockIndex, offset := l.findBlock(index)
	block := slices.Insert(l.blocks[blockIndex], offset, element)
	if l.blocks[blockIndex], l.count = block, l.count+1; len(block) > maxBlockLength {
		l.blocks = slices.Replace(l.blocks, blockIndex, blockIndex+1, slices.Clone(block[:len(block)/2]), slices.Clone(block[len(block)/2:]))
	}
}

func (l *elementList) removeElement(index int) {
	blockIndex, offset := l.findBlock(index)
	if l.blocks[blockIndex], l.count = slices.Delete(l.blocks[blockIndex], offset, offset+1), l.count-1; len(l.blocks[blockIndex]) == 0 {
		l.blocks = slices.Delete(l.blocks, blockIndex, blockIndex+1)
	}
}
