package index

import "math/bits"

// addressTable is a hash table with linear probing, from a key's hash to the address of its newest record.
// An owner has many memtables, so each is cold when it is used. A lookup here misses the
// processor's cache once, and in a Go map three times.
type addressTable struct {
	// slots has a length that is a power of two, and is at most half full.
	slots    []addressSlot
	keyCount int
}

type addressSlot struct {
	// tag is 0 in an empty slot.
	tag      uint64
	location address
}

func newAddressTable(expectedKeyCount int) addressTable {
	return addressTable{slots: make([]addressSlot, 1<<bits.Len(uint(2*max(expectedKeyCount, 4))))}
}

func getTag(hash uint64) uint64 { return hash | 1 }

// getStart accepts a hash or its tag.
func (*addressTable) getStart(hash uint64) uint64 { return hash >> 1 }

func (t *addressTable) getSlot(position uint64) *addressSlot {
	return &t.slots[position&uint64(len(t.slots)-1)]
}

// fillSlot invalidates every slot pointer.
func (t *addressTable) fillSlot(slot *addressSlot, hash uint64, location address) {
	if slot.tag == 0 {
		t.keyCount++
	}
	if *slot = (addressSlot{tag: getTag(hash), location: location}); 2*t.keyCount <= len(t.slots) {
		return
	}
	previous := t.slots
	t.slots = make([]addressSlot, 2*len(previous))
	for _, moved := range previous {
		if moved.tag == 0 {
			continue
		}
		position := t.getStart(moved.tag)
		for t.getSlot(position).tag != 0 {
			position++
		}
		*t.getSlot(position) = moved
	}
}
