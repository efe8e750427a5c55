package index

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// An arena doubles its page size between these limits, so that an idle shard uses little memory.
const (
	minArenaPageBytes = 1 << 10
	maxArenaPageBytes = 64 << 10
)

// address locates a record in an arena: the page index in the high 32 bits and
// the offset in the low 32 bits. A later record has a higher address.
type address uint64

// arena is an append-only sequence of records. A copy of an arena is a
// point-in-time view that later appends to the original do not affect.
type arena struct {
	pages     [][]byte
	addresses []address
	// lastPageUsage is the number of bytes in use in the last page.
	lastPageUsage int
}

func (a *arena) appendRecord(key, value []byte, kind Kind) address {
	size := getRecordSize(key, value)
	if len(a.pages) == 0 || a.lastPageUsage+size > len(a.pages[len(a.pages)-1]) {
		pageBytes := min(minArenaPageBytes<<min(len(a.pages), 16), maxArenaPageBytes)
		a.pages, a.lastPageUsage = append(a.pages, make([]byte, max(size, pageBytes))), 0
	}
	pageIndex := len(a.pages) - 1
	appendRecord(a.pages[pageIndex][:a.lastPageUsage], key, value, kind)
	location := address(pageIndex)<<32 | address(a.lastPageUsage)
	a.lastPageUsage += size
	a.addresses = append(a.addresses, location)
	return location
}

func (a *arena) getRecord(location address) []byte { return a.pages[location>>32][uint32(location):] }

func (a *arena) compareKey(location address, key []byte) int {
	return bytes.Compare(getRecordKey(a.getRecord(location)), key)
}

// memtable holds unflushed mutations. Inserts and lookups use a hash table, and
// keys are sorted only when a scan or a flush needs the order. Index.mutex guards
// the active memtable, and a frozen one is immutable.
type memtable struct {
	arena     arena
	newest    addressTable
	byteCount int64
	// order is the result of the latest sort, which the next sort extends.
	order atomic.Pointer[keyOrder]
}

// keyOrder lists, in key order, the newest record of each key among the first recordCount records.
type keyOrder struct {
	recordCount int
	addresses   []address
}

func newMemtable(expectedKeyCount int) *memtable {
	table := &memtable{newest: newAddressTable(expectedKeyCount)}
	table.order.Store(&keyOrder{})
	return table
}

// findSlot returns the slot of m.newest that belongs to key, and key's newest record or nil.
func (m *memtable) findSlot(key []byte, hash uint64) (slot *addressSlot, record []byte) {
	for position := m.newest.getStart(hash); ; position++ {
		if slot = m.newest.getSlot(position); slot.tag == 0 {
			return slot, nil
		}
		if slot.tag == getTag(hash) {
			if record = m.arena.getRecord(slot.location); bytes.Equal(getRecordKey(record), key) {
				return slot, record
			}
		}
	}
}

func (m *memtable) insertEntry(key []byte, hash uint64, value []byte, kind Kind) {
	slot, _ := m.findSlot(key, hash)
	m.newest.fillSlot(slot, hash, m.arena.appendRecord(key, value, kind))
	m.byteCount += int64(getRecordSize(key, value))
}

func (m *memtable) findEntry(key []byte, hash uint64) ([]byte, Kind) {
	if _, record := m.findSlot(key, hash); record != nil {
		return getRecordValue(record)
	}
	return nil, kindAbsent
}

// sortKeys returns the newest record of each key in view, a copy of m.arena, in key order.
func (m *memtable) sortKeys(view *arena) []address {
	latest := m.order.Load()
	base := latest
	if base.recordCount == len(view.addresses) {
		return base.addresses
	}
	if base.recordCount > len(view.addresses) {
		base = &keyOrder{}
	}
	added := view.sortAddresses(view.addresses[base.recordCount:])
	remaining := base.addresses
	sorted := make([]address, 0, len(remaining)+len(added))
	for _, location := range added {
		position, replaced := view.findNearStart(remaining, getRecordKey(view.getRecord(location)))
		sorted = append(append(sorted, remaining[:position]...), location)
		if replaced {
			position++
		}
		remaining = remaining[position:]
	}
	sorted = append(sorted, remaining...)
	if base == latest {
		m.order.CompareAndSwap(latest, &keyOrder{recordCount: len(view.addresses), addresses: sorted})
	}
	return sorted
}

// memtableCursor is a cursor over one view of a memtable.
type memtableCursor struct {
	view     arena
	sorted   []address
	position int
	current  entry
}

func newMemtableCursor(table *memtable, view arena) *memtableCursor {
	return &memtableCursor{view: view, sorted: table.sortKeys(&view)}
}

func (c *memtableCursor) seekEntry(key []byte, _ bool) (*entry, error) {
	c.position, _ = slices.BinarySearchFunc(c.sorted, key, c.view.compareKey)
	return c.readEntry()
}

func (c *memtableCursor) readEntry() (*entry, error) {
	if c.position == len(c.sorted) {
		return nil, nil
	}
	record := c.view.getRecord(c.sorted[c.position])
	c.position++
	c.current.key = getRecordKey(record)
	c.current.value, c.current.kind = getRecordValue(record)
	return &c.current, nil
}
