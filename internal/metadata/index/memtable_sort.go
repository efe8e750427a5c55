package index

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const wordBytes = 8

// sortItem is a record, and a word of its key. The records of a memtable are cold, so a sort reads each once for each word, and not for each comparison.
type sortItem struct {
	word     uint64
	location address
}

// sortAddresses returns the newest of locations for each key, in key order.
func (a *arena) sortAddresses(locations []address) []address {
	items := make([]sortItem, len(locations))
	for index, location := range locations {
		items[index].location = location
	}
	return a.appendSorted(make([]address, 0, len(items)), items, 0)
}

// appendSorted is sortAddresses for items whose keys have their first offset bytes in common.
func (a *arena) appendSorted(sorted []address, items []sortItem, offset int) []address {
	for index := range items {
		var word [wordBytes]byte
		suffix := getRecordKey(a.getRecord(items[index].location))[offset:]
		// The last byte orders a key that ends within the word before the keys that continue it with zeros.
		copy(word[:wordBytes-1], suffix)
		word[wordBytes-1] = byte(min(len(suffix), wordBytes))
		items[index].word = binary.BigEndian.Uint64(word[:])
	}
	slices.SortFunc(items, func(left, right sortItem) int { return cmp.Compare(left.word, right.word) })
	for len(items) > 0 {
		count, newest := 1, items[0].location
		for ; count < len(items) && items[count].word == items[0].word; count++ {
			newest = max(newest, items[count].location)
		}
		if count > 1 && byte(items[0].word) == wordBytes {
			sorted = a.appendSorted(sorted, items[:count], offset+wordBytes-1)
		} else {
			sorted = append(sorted, newest)
		}
		items = items[count:]
	}
	return sorted
}

// findNearStart is a binary search for key in sorted, whose cost grows with the logarithm of the result.
func (a *arena) findNearStart(sorted []address, key []byte) (position int, found bool) {
	start, end := 0, 1
	for end < len(sorted) && a.compareKey(sorted[end-1], key) < 0 {
		start, end = end, 2*end
	}
	position, found = slices.BinarySearchFunc(sorted[start:min(end, len(sorted))], key, a.compareKey)
	return start + position, found
}
