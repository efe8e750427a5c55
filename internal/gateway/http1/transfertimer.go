package http1

import "time"

// DeadlineSetter is the part of a connection that a TransferTimer controls.
type DeadlineSetter interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// TransferTimer sets the deadlines of a request's body transfers. Time spent blocked on
// the client adds to lag, and each transferred byte reduces it, so a
// client that trickles bytes times out like one that stalls.
type TransferTimer struct {
	connection DeadlineSetter
	options    *Options
	expiresAt  time.Time
	lag        time.Duration
	// beganAt is the start of the current read or write.
	beganAt time.Time
}

// NewTransferTimer returns the timer of a request that began at startedAt.
func NewTransferTimer(connection DeadlineSetter, options *Options, startedAt time.Time) TransferTimer {
	return TransferTimer{connection: connection, options: options, expiresAt: startedAt.Add(options.RequestTimeout)}
}

// BeginRead sets the deadline of one read. EndTransfer must follow it.
func (t *TransferTimer) BeginRead() error { return t.connection.SetReadDeadline(t.beginTransfer()) }

// BeginWrite sets the deadline of one write. EndTransfer must follow it.
func (t *TransferTimer) BeginWrite() error { return t.connection.SetWriteDeadline(t.beginTransfer()) }

// beginTransfer returns the deadline for one read or write.
func (t *TransferTimer) beginTransfer() time.Time {
	t.beganAt = time.Now()
	deadline := t.beganAt.Add(t.options.StallTimeout - t.lag)
	if deadline.After(t.expiresAt) {
		return t.expiresAt
	}
	return deadline
}

// EndTransfer records that the read or write has transferred byteCount.
func (t *TransferTimer) EndTransfer(byteCount int) {
	credit := time.Duration(byteCount) * time.Second / MinBytesPerSecond
	t.lag = max(0, t.lag+time.Since(t.beganAt)-credit)
}

// ExtendDeadline implements eventloop.WriteTimer.
func (t *TransferTimer) ExtendDeadline(acknowledgedBytes int) time.Time {
	t.EndTransfer(acknowledgedBytes)
	return t.beginTransfer()
}
