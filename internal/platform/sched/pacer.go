package sched

import "time"

const (
	pacerWindow = 50 * time.Millisecond
	// minPacerInterval is the shortest interval that is worth a timer.
	minPacerInterval = 500 * time.Microsecond
)

// Pacer spaces batches in proportion to the square of the rate of the items in them. A lone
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

// GetInterval returns the time between batches, or 0 for no pacing. itemCount is the number of items so far.
func (p *Pacer) GetInterval(now time.Duration, itemCount uint64) time.Duration {
	if elapsed := now - p.windowStart; elapsed >= pacerWindow {
		load := min(1, float64(itemCount-p.windowStartCount)/elapsed.Seconds()/p.SaturationRate)
		if p.interval = time.Duration(float64(p.MaxInterval) * load * load); p.interval < minPacerInterval {
			p.interval = 0
		}
		p.windowStart, p.windowStartCount = now, itemCount
	}
	return p.interval
}

// GetDelay returns how long to hold the next batch, so that it follows the previous one by GetInterval.
func (p *Pacer) GetDelay(now time.Duration, itemCount uint64) time.Duration {
	var delay time.Duration
	if interval := p.GetInterval(now, itemCount); interval > 0 {
		delay = max(0, p.previousBatch+interval-now)
	}
	p.previousBatch = now + delay
	return delay
}
