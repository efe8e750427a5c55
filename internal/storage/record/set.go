package record

import (
	"fmt"
	"slices"
	"sort"

	"tenure/internal/cluster/clustermap"
)

// Set is a set of one volume's records, as sorted ranges that neither overlap nor touch.
type Set []Range

// NewSet returns the union of ranges, or an error if one of them is malformed.
func NewSet(ranges []Range) (Set, error) {
	var set Set
	for _, added := range ranges {
		if !added.IsValid() {
			return nil, fmt.Errorf("record range %+v is empty or outside [0, %d]", added, MaxIndex)
		}
		set.Add(added)
	}
	return set, nil
}

// IsValid reports whether r is not empty and lies within an extent's limits.
func (r Range) IsValid() bool { return 0 <= r.Start && r.Start < r.End && r.End <= MaxIndex }

// GetCount returns the number of records in r.
func (r Range) GetCount() int64 { return r.End - r.Start }

// GetAddress returns the address of the first record of r in volume.
func (r Range) GetAddress(volume clustermap.VolumeID) Address {
	return Address{Volume: volume, Extent: r.Extent, Index: r.Start}
}

// Add inserts the records of added, which must be valid. It returns how many of them are new.
func (s *Set) Add(added Range) int64 {
	first := s.findFirstEndingAfter(added.Extent, added.Start-1)
	last := first
	for ; last < len(*s) && (*s)[last].Extent == added.Extent && (*s)[last].Start <= added.End; last++ {
		added.Start, added.End = min(added.Start, (*s)[last].Start), max(added.End, (*s)[last].End)
	}
	newCount := added.GetCount() - (*s)[first:last].GetCount()
	*s = slices.Replace(*s, first, last, added)
	return newCount
}

// AddAll inserts the records of other.
func (s *Set) AddAll(other Set) {
	for _, added := range other {
		s.Add(added)
	}
}

// Subtract returns the records of s that are not in other.
func (s Set) Subtract(other Set) Set {
	var result Set
	for _, remaining := range s {
		for _, removed := range other[other.findFirstEndingAfter(remaining.Extent, remaining.Start):] {
			if removed.Extent != remaining.Extent || removed.Start >= remaining.End {
				break
			}
			if removed.Start > remaining.Start {
				result = append(result, Range{Extent: remaining.Extent, Start: remaining.Start, End: removed.Start})
			}
			remaining.Start = removed.End
		}
		if remaining.Start < remaining.End {
			result = append(result, remaining)
		}
	}
	return result
}

// Intersect returns the records of s that are also in other.
func (s Set) Intersect(other Set) Set { return s.Subtract(s.Subtract(other)) }

// Split returns the ranges of s, divided so that none has more than maxCount records.
func (s Set) Split(maxCount int64) []Range {
	var chunks []Range
	for _, whole := range s {
		for start := whole.Start; start < whole.End; start += maxCount {
			chunks = append(chunks, Range{Extent: whole.Extent, Start: start, End: min(start+maxCount, whole.End)})
		}
	}
	return chunks
}

// HasExtent reports whether s has a record of extent.
func (s Set) HasExtent(extent uint64) bool {
	index := s.findFirstEndingAfter(extent, 0)
	return index < len(s) && s[index].Extent == extent
}

// GetCount returns the number of records in s.
func (s Set) GetCount() int64 {
	var count int64
	for _, member := range s {
		count += member.GetCount()
	}
	return count
}

func (s Set) findFirstEndingAfter(extent uint64, index int64) int {
	return sort.Search(len(s), func(position int) bool {
		return s[position].Extent > extent || s[position].Extent == extent && s[position].End > index
	})
}
