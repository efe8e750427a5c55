package index

import (
	"math/bits"
	"unsafe"

	"github.com/FastFilter/xorfilter"
)

// Prefetch starts to load the memory that a lookup of key probes into the processor's cache, and does not wait for it.
// An owner's memtables and filters are cold, so it calls this for all keys of a batch before it looks up the first.
func (x *Index) Prefetch(key []byte) {
	hash := hashKey(key)
	x.mutex.Lock()
	current := x.state
	table := &current.active.newest
	prefetchLine(unsafe.Pointer(table.getSlot(table.getStart(hash))))
	x.mutex.Unlock()
	for index := range current.filters {
		if filter, _ := current.filters[index].findFilter(current.runs[index], key); filter != nil {
			for _, position := range locateFingerprints(filter, hash) {
				prefetchLine(unsafe.Pointer(&filter.Fingerprints[position]))
			}
		}
	}
}

// locateFingerprints returns the indexes that filter.Contains reads, which its package does not export.
func locateFingerprints(filter *xorfilter.BinaryFuse[uint16], hash uint64) [3]uint32 {
	hash += filter.Seed
	hash = (hash ^ hash>>33) * 0xff51afd7ed558ccd
	hash = (hash ^ hash>>33) * 0xc4ceb9fe1a85ec53
	hash ^= hash >> 33
	high, _ := bits.Mul64(hash, uint64(filter.SegmentCountLength))
	first, length, mask := uint32(high), filter.SegmentLength, filter.SegmentLengthMask
	return [...]uint32{first, (first + length) ^ uint32(hash>>18)&mask, (first + 2*length) ^ uint32(hash)&mask}
}
