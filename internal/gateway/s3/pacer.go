package s3

import "time"

// deadlineSetter is the part of a connection that a pacer controls.
type deadlineSetter interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// pacer sets the deadlines of a request's body transfers. Time spent blocked on
// the client adds to lag, and each byte transferred pays some of it back, so a
// client that trickles bytes times out like one that stalls.
type pacer struct {
	connection deadlineSetter
	options    *Options
	expiresAt  time.Time
	lag        time.Duration
	// beganAt is the start of the current read or write.
	beganAt time.Time
}

// beginTransfer returns the deadline for one read or write.
func (p *pacer) beginTransfer() time.Time {
	p.beganAt = time.Now()
	deadline := p.beganAt.Add(p.options.StallTimeout - p.lag)
	if deadline.After(p.expiresAt) {
		return p.expiresAt
	}
	return deadline
}

func (p *pacer) endTransfer(byteCount int) {
	credit := time.Duration(byteCount) * time.Second / time.Duration(p.options.MinBytesPerSecond)
	p.lag = max(0, p.lag+time.Since(p.beganAt)-credit)
}
