// Package latency counts durations without locks or allocations, for metrics.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// The bounds are 2, 3, 4, 6, 8, 12 and so on times unit, from 250 µs to 16 s.
	unit       = 125 * time.Microsecond
	boundCount = 33
)

// Histogram counts durations. The zero value is empty, and any goroutine may use it.
type Histogram struct {
	sum    atomic.Int64
	counts [boundCount + 1]atomic.Uint64
}

// Snapshot is the state of a Histogram.
type Snapshot struct {
	// Counts is not cumulative. It has an element for each of ListBounds, and one for the durations above every bound.
	Counts []uint64
	Sum    time.Duration
}

// ListBounds returns the upper bounds of the buckets, in ascending order.
func ListBounds() []time.Duration {
	bounds := make([]time.Duration, boundCount)
	for index := range bounds {
		bounds[index] = time.Duration(2+index%2) * unit << (index / 2)
	}
	return bounds
}

func findBucket(duration time.Duration) int {
	unitCount := uint64(max(0, duration-1) / unit)
	if unitCount < 2 {
		return 0
	}
	shift := bits.Len64(unitCount) - 2
	return min(2*shift+int(unitCount>>shift)-1, boundCount)
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	h.sum.Add(int64(duration))
	h.counts[findBucket(duration)].Add(1)
}

// GetSnapshot returns the counts so far.
func (h *Histogram) GetSnapshot() Snapshot {
	snapshot := Snapshot{Counts: make([]uint64, len(h.counts)), Sum: time.Duration(h.sum.Load())}
	for index := range h.counts {
		snapshot.Counts[index] = h.counts[index].Load()
	}
	return snapshot
}

// Stage sums one part of the durations of a Histogram, separately for each bucket of the whole.
// So it tells where the slowest requests spent their time, which a histogram of the part cannot.
type Stage struct{ sums [boundCount + 1]atomic.Int64 }

// Record adds part to the bucket of total.
func (s *Stage) Record(part, total time.Duration) { s.sums[findBucket(total)].Add(int64(part)) }

// ListSums returns one sum for each element of Snapshot.Counts.
func (s *Stage) ListSums() []time.Duration {
	sums := make([]time.Duration, len(s.sums))
	for index := range sums {
		sums[index] = time.Duration(s.sums[index].Load())
	}
	return sums
}
