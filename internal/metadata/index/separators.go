package index

import (
	"bytes"
	"slices"
	"sort"
)

// getSeparator returns the shortest prefix of key that is greater than previousKey, which is less than key.
func getSeparator(previousKey, key []byte) []byte {
	return key[:getSharedPrefixLength(previousKey, key)+1]
}

// newSeparatorTable packs keys, which is ascending and not empty.
func newSeparatorTable(keys [][]byte) separatorTable {
	prefixLength := getSharedPrefixLength(keys[0], keys[len(keys)-1])
	table := separatorTable{Prefix: bytes.Clone(keys[0][:prefixLength]), Ends: make([]uint32, len(keys))}
	for index, key := range keys {
		table.Suffixes = append(table.Suffixes, key[prefixLength:]...)
		table.Ends[index] = uint32(len(table.Suffixes))
	}
	return table
}

func (t *separatorTable) isValid() bool {
	return len(t.Ends) > 0 && slices.IsSorted(t.Ends) && int(t.Ends[len(t.Ends)-1]) == len(t.Suffixes)
}

// findRange returns the index of the last separator that is at most key, or -1.
func (t *separatorTable) findRange(key []byte) int {
	suffix, hasPrefix := bytes.CutPrefix(key, t.Prefix)
	if !hasPrefix {
		if bytes.Compare(key, t.Prefix) < 0 {
			return -1
		}
		return len(t.Ends) - 1
	}
	return sort.Search(len(t.Ends), func(index int) bool { return bytes.Compare(t.getSuffix(index), suffix) > 0 }) - 1
}

func (t *separatorTable) getSuffix(index int) []byte {
	start := uint32(0)
	if index > 0 {
		start = t.Ends[index-1]
	}
	return t.Suffixes[start:t.Ends[index]]
}

func (t *separatorTable) getKey(index int) []byte { return slices.Concat(t.Prefix, t.getSuffix(index)) }
