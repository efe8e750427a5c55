package index

import (
	"bytes"
	"slices"

	"github.com/FastFilter/xorfilter"
)

// segmentTable finds, with one search, the segment of every run that covers a key. It is immutable.
//
// A create looks up two absent keys, and finds its shard's runs outside the processor's cache. A search in each run
// would follow about ten pointers for each, and cost more than the filters do. See journal/full-servers.md.
type segmentTable struct {
	// bounds has the lower bound of each segment and the end of each run, so the same segments cover all keys between two bounds.
	bounds separatorTable
	// rows has runCount elements for each bound, newest run first. Each is an index in probes, or noProbe.
	rows     []uint32
	runCount int
	probes   []probe
}

// noProbe means that the key is outside the run's range.
const noProbe = 0

// probe describes a segment in one cache line.
type probe struct {
	// filter has no fingerprints if the summary was not loaded when the table was built.
	filter xorfilter.BinaryFuse[uint16]
	runSegment
}

type runSegment struct {
	run     *run
	segment *segment
}

// segmentBound is the key from which a run's element of a row is probeIndex.
type segmentBound struct {
	key        []byte
	runIndex   int
	probeIndex uint32
}

func newSegmentTable(runs []*run) segmentTable {
	if len(runs) == 0 {
		return segmentTable{}
	}
	segmentCount := 0
	for _, source := range runs {
		segmentCount += len(source.segments)
	}
	table := segmentTable{runCount: len(runs), probes: make([]probe, noProbe+1, noProbe+1+segmentCount)}
	bounds := make([]segmentBound, 0, segmentCount+len(runs))
	for runIndex, source := range runs {
		for index := range source.segments {
			added := probe{runSegment: runSegment{source, &source.segments[index]}}
			if loaded := added.segment.summary.Load(); loaded != nil {
				added.filter = loaded.filter
			}
			bounds = append(bounds, segmentBound{source.Segments.getKey(index), runIndex, uint32(len(table.probes))})
			table.probes = append(table.probes, added)
		}
		bounds = append(bounds, segmentBound{append(slices.Clip(source.LastKey), 0), runIndex, noProbe})
	}
	slices.SortFunc(bounds, func(left, right segmentBound) int { return bytes.Compare(left.key, right.key) })
	keys, row := make([][]byte, 0, len(bounds)), make([]uint32, len(runs))
	table.rows = make([]uint32, 0, len(bounds)*len(runs))
	for index, bound := range bounds {
		row[bound.runIndex] = bound.probeIndex
		if index+1 == len(bounds) || !bytes.Equal(bound.key, bounds[index+1].key) {
			keys, table.rows = append(keys, bound.key), append(table.rows, row...)
		}
	}
	table.bounds = newSeparatorTable(keys)
	return table
}

// findRow returns the row of key, or nil if key precedes every run.
func (t *segmentTable) findRow(key []byte) []uint32 {
	index := t.bounds.findRange(key)
	if index < 0 {
		return nil
	}
	return t.rows[index*t.runCount:][:t.runCount]
}

// mayContain returns false only if the segment's filter is loaded and excludes hash.
func (p *probe) mayContain(hash uint64) bool {
	if p.filter.Fingerprints == nil {
		return p.segment.mayContain(hash)
	}
	return p.filter.Contains(hash)
}
