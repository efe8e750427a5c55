// Package ordered implements the model with one sorted key space, split into ranges.
//
// A put that starts after another has finished wins, with no clock: a write
// first tries a fixed version, and repeats above any conflicting version that
// its quorum reports. A key that is written once takes one round trip.
package ordered

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"tenure/internal/backend"
)

const rangesPerClass = 256

// The first versions. A delete starts above a put, so that it too takes one round trip.
const (
	firstPutVersion    = 1
	firstDeleteVersion = 2
)

type keyRange struct {
	start string
	slot  uint8
}

// Model implements placement.Model.
type Model struct{ sortedRanges []keyRange }

// NewModel returns a Model whose ranges are split at the expected partition
// names: the first byte for ClassControl, two hexadecimal digits for ClassLog,
// and the decimal numbers below 256 for ClassIndex.
func NewModel() *Model {
	var ranges []keyRange
	for slot := range rangesPerClass {
		for class, name := range [...]string{
			backend.ClassControl: string([]byte{byte(slot)}),
			backend.ClassLog:     fmt.Sprintf("%02x", slot),
			backend.ClassIndex:   strconv.Itoa(slot),
		} {
			if slot == 0 {
				name = ""
			}
			ranges = append(ranges, keyRange{start: string([]byte{byte(class)}) + name, slot: uint8(slot)})
		}
	}
	slices.SortFunc(ranges, func(left, right keyRange) int { return strings.Compare(left.start, right.start) })
	return &Model{sortedRanges: ranges}
}

func (m *Model) findNextRange(key string) int {
	return sort.Search(len(m.sortedRanges), func(index int) bool { return m.sortedRanges[index].start > key })
}

// LocateSlot implements placement.Model.
func (m *Model) LocateSlot(key string) uint8 { return m.sortedRanges[m.findNextRange(key)-1].slot }

// ClipRange implements placement.Model. It accepts any range.
func (m *Model) ClipRange(start, end string) (string, error) {
	if next := m.findNextRange(start); next < len(m.sortedRanges) {
		return min(end, m.sortedRanges[next].start), nil
	}
	return end, nil
}

// ChooseVersion implements placement.Model.
func (*Model) ChooseVersion(_ time.Time, deleted bool) uint64 {
	if deleted {
		return firstDeleteVersion
	}
	return firstPutVersion
}

// MustSupersede implements placement.Model.
func (*Model) MustSupersede(bool) bool { return true }
