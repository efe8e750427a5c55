package eventloop

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// Turn bound i is firstTurnBound << i.
	firstTurnBound = 250 * time.Microsecond
	turnBoundCount = 14
)

// Statistics describes the turns of all loops of a Pool. A turn lasts from the end of one wait to the start of the next.
type Statistics struct {
	LoopCount int
	// TurnBounds holds the upper bounds of TurnCounts.
	TurnBounds []time.Duration
	// TurnCounts is not cumulative. Its last element counts the turns above every bound.
	TurnCounts []uint64
	TurnSum    time.Duration
}

type turnHistogram struct {
	sum    atomic.Int64
	counts [turnBoundCount + 1]atomic.Uint64
}

func (h *turnHistogram) recordTurn(duration time.Duration) {
	h.sum.Add(int64(duration))
	h.counts[min(bits.Len64(uint64(duration/firstTurnBound)), turnBoundCount)].Add(1)
}

// GetStatistics returns a snapshot of the counters.
func (p *Pool) GetStatistics() Statistics {
	statistics := Statistics{LoopCount: len(p.loops), TurnCounts: make([]uint64, turnBoundCount+1)}
	for index := range turnBoundCount {
		statistics.TurnBounds = append(statistics.TurnBounds, firstTurnBound<<index)
	}
	for _, measured := range p.loops {
		statistics.TurnSum += measured.GetBusyTime()
		for index := range statistics.TurnCounts {
			statistics.TurnCounts[index] += measured.turns.counts[index].Load()
		}
	}
	return statistics
}

// GetBusyTime returns the sum of the loop's finished turns. Any goroutine may call it.
func (l *Loop) GetBusyTime() time.Duration { return time.Duration(l.turns.sum.Load()) }
