package usage

import (
	"math/bits"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Slot
//msgp:replace clustermap.ClusterTime with:int64
//msgp:limit arrays:4194304

const (
	// minSlotWidth is in milliseconds, and is a power of two.
	minSlotWidth = 64
	// slotsPerAge is the least ratio of a slot's age to its width, above minSlotWidth.
	slotsPerAge = 64
	// Undated is the Slot.Last of the entries that are in no group with a cutoff. Only the deletion of their bucket covers it.
	Undated = clustermap.EndOfTime - 1
)

// Slot counts the entries that were written in one interval of cluster time.
type Slot struct {
	// Last is the last millisecond of the interval.
	Last        clustermap.ClusterTime
	ObjectCount int64
	ByteCount   int64
}

// Histogram is sorted by Slot.Last. Older slots are wider, so its size is logarithmic in its range.
// Every cutoff is the start of a slot, so a slot is covered whole or not at all, and counts stay exact.
type Histogram []Slot

// GetSlotBounds returns the first and last millisecond of the slot that holds writtenAt at time now.
// The slot at a later time contains the slot at an earlier time.
func GetSlotBounds(writtenAt, now clustermap.ClusterTime) (first, last clustermap.ClusterTime) {
	width := clustermap.ClusterTime(minSlotWidth)
	if limit := (now - writtenAt) / slotsPerAge; limit > minSlotWidth {
		width = 1 << (bits.Len64(uint64(limit)) - 1)
		// The age is that of the slot's end, so that all of its times agree on the width.
		if (writtenAt|(width-1))+slotsPerAge*width > now {
			width = max(width/2, minSlotWidth)
		}
	}
	return writtenAt &^ (width - 1), writtenAt | (width - 1)
}

func getSlotLast(slot Slot) clustermap.ClusterTime { return slot.Last }

func sumSlots(left, right Slot) Slot {
	return Slot{left.Last, left.ObjectCount + right.ObjectCount, left.ByteCount + right.ByteCount}
}

// AddSlot adds slot to the slot with the same Last.
func (h *Histogram) AddSlot(slot Slot) {
	if slots := *h; len(slots) > 0 && slots[len(slots)-1].Last == slot.Last {
		slots[len(slots)-1] = sumSlots(slots[len(slots)-1], slot)
		return
	}
	*h = addItem(*h, slot, getSlotLast, sumSlots)
}

// AddHistogram adds other.
func (h *Histogram) AddHistogram(other Histogram) { *h = AddItems(*h, other, getSlotLast, sumSlots) }

// Prune removes the empty slots and those below cutoff, and merges the others into their slots at time now.
func (h *Histogram) Prune(cutoff, now clustermap.ClusterTime) {
	kept := (*h)[:0]
	for _, slot := range *h {
		if slot.Last < cutoff {
			continue
		}
		if slot.Last != Undated {
			_, slot.Last = GetSlotBounds(slot.Last, now)
		}
		if len(kept) > 0 && kept[len(kept)-1].Last == slot.Last {
			slot, kept = sumSlots(kept[len(kept)-1], slot), kept[:len(kept)-1]
		}
		if slot.ObjectCount != 0 || slot.ByteCount != 0 {
			kept = append(kept, slot)
		}
	}
	*h = kept
}

// GetTotals returns the sums over all slots.
func (h Histogram) GetTotals() (objectCount, byteCount int64) {
	for _, slot := range h {
		objectCount, byteCount = objectCount+slot.ObjectCount, byteCount+slot.ByteCount
	}
	return objectCount, byteCount
}

// GetBytesSince returns the size of the dated slots that end at or after start.
func (h Histogram) GetBytesSince(start clustermap.ClusterTime) (byteCount int64) {
	for _, slot := range h {
		if slot.Last >= start && slot.Last != Undated {
			byteCount += slot.ByteCount
		}
	}
	return byteCount
}

// FindCutoff returns the lowest end of a dated slot after which at most byteLimit bytes were written, or 0 if h is within it.
func (h Histogram) FindCutoff(byteLimit int64) clustermap.ClusterTime {
	var byteCount int64
	for index := len(h) - 1; index >= 0; index-- {
		if slot := h[index]; slot.Last != Undated {
			if byteCount += slot.ByteCount; byteCount > byteLimit {
				return slot.Last + 1
			}
		}
	}
	return 0
}
