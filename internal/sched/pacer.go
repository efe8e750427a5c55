package sched

import "time"

const (
	pacerWindow = 50 * time.Millisecond
	// minPacerInterval is the shortest interval that is worth a timer.
	minPacerInterval = 500 * time.Microsecond
)

// Pacer spaces batches in proportion to the rate of the items in them. A lone
// client is never delayed, and a loaded server pays the fixed cost of a batch
// less often. It is not safe for concurrent use.
type Pacer struct {
	// MaxInterval is the interval between batches at SaturationRate items per second or more.
	MaxInterval    time.Duration
	SaturationRate float64

	windowStart      time.Duration
	windowStartCount uint64
	interval         time.Duration
	previousBatch    time.Duration
}

// GetDelay returns how long to hold the next batch. itemCount is the number of items so far.
func (p *Pacer) GetDelay(now time.Duration, itemCount uint64) time.Duration {
	if elapsed := now - p.windowStart; elapsed >= pacerWindow {
		rate := float64(itemCount-p.windowStartCount) / elapsed.Seconds()
		p.interval = time.Duration(float64(p.MaxInterval) * min(1, rate/p.SaturationRate))
		p.windowStart, p.windowStartCount = now, itemCount
	}
	var delay time.Duration
	if p.interval >= minPacerInterval {
		delay = max(0, p.previousBatch+p.interval-now)
	}
	p.previousBatch = now + delay
	return delay
}
