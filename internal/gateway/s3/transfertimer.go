package s3

import "time"

// deadlineSetter is the part of a connection that a transferTimer controls.
type deadlineSetter interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// transferTimer sets the deadlines of a request's body transfers. Time spent blocked on
// the client adds to lag, and each transferred byte reduces it, so a
// client that trickles bytes times out like one that stalls.
type transferTimer struct {
	connection deadlineSetter
	options    *Options
	expiresAt  time.Time
	lag        time.Duration
	// beganAt is the start of the current read or write.
	beganAt time.Time
}

// beginTransfer returns the deadline for one read or write.
func (t *transferTimer) beginTransfer() time.Time {
	t.beganAt = time.Now()
	deadline := t.beganAt.Add(t.options.StallTimeout - t.lag)
	if deadline.After(t.expiresAt) {
		return t.expiresAt
	}
	return deadline
}

func (t *transferTimer) endTransfer(byteCount int) {
	credit := time.Duration(byteCount) * time.Second / minBytesPerSecond
	t.lag = max(0, t.lag+time.Since(t.beganAt)-credit)
}

// ExtendDeadline implements eventloop.WriteTimer.
func (t *transferTimer) ExtendDeadline(acknowledgedBytes int) time.Time {
	t.endTransfer(acknowledgedBytes)
	return t.beginTransfer()
}
