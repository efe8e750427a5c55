package sched

import "time"

// Backoff is a delay that starts at MinDelay, and doubles with each retry up to MaxDelay. Invariant: 0 < MinDelay <= MaxDelay.
type Backoff struct{ MinDelay, MaxDelay time.Duration }

// GetDelay returns the delay that follows retryCount earlier ones.
func (b Backoff) GetDelay(retryCount int) time.Duration {
	if b.MinDelay > b.MaxDelay>>retryCount {
		return b.MaxDelay
	}
	return b.MinDelay << retryCount
}

// Sleep waits for GetDelay(retryCount) on the clock of runtime.
func (b Backoff) Sleep(runtime Runtime, retryCount int) { runtime.Sleep(b.GetDelay(retryCount)) }
