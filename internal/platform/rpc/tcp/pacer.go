package tcp

import "time"

const (
	// maxReplyDelay limits a sample, so that a call that waits for a handoff does not delay later ones.
	maxReplyDelay = 100 * time.Millisecond
	// maxHeldBytes is the size from which a write is worth its packet and its wake-up: about four puts.
	maxHeldBytes = 1 << 10
	// intervalSampleCount is the number of calls over which their interval is smoothed.
	intervalSampleCount = 16
)

// pacer holds back a connection's requests while its previous write has no reply, for at most the mean
// reply delay. So batches grow with the peer's delay, and a lone request never waits. Neither do those
// of a connection with less than one call in that delay: most would still have a write of their own.
// clientConnection.mutex guards it. journal/transport.md compares other limits.
type pacer struct {
	// The latest write was at writtenAt, and had the calls after writtenAfterID up to writtenID.
	writtenAt                 time.Duration
	writtenAfterID, writtenID uint64
	isAnswered                bool
	// replyDelay is a moving average of the time from a write to the first reply to it or to a later write.
	replyDelay time.Duration
	// callInterval is a moving average of the time between two calls.
	callInterval time.Duration
	// The write at sampledAt, whose calls follow sampledAfterID, gives the next sample. sampledAt is 0 if there is none.
	sampledAt      time.Duration
	sampledAfterID uint64
}

// getHoldTime returns how much longer the next write should wait for more requests.
func (p *pacer) getHoldTime(now time.Duration) time.Duration {
	if p.isAnswered || p.callInterval > p.replyDelay {
		return 0
	}
	return p.writtenAt + p.replyDelay - now
}

func (p *pacer) recordWrite(now time.Duration, lastCallID uint64, callCount int) {
	// Each call is a sample, or a hold would hide the rate that justifies it.
	p.callInterval += (min(now-p.writtenAt, 2*maxReplyDelay) - time.Duration(callCount)*p.callInterval) / time.Duration(intervalSampleCount+callCount)
	p.writtenAt, p.writtenAfterID, p.writtenID, p.isAnswered = now, p.writtenID, lastCallID, false
	if p.sampledAt == 0 {
		p.sampledAt, p.sampledAfterID = now, p.writtenAfterID
	}
}

// recordReply reports whether the reply ends a hold.
func (p *pacer) recordReply(callID uint64, getTime func() time.Duration) bool {
	if p.sampledAt != 0 && callID > p.sampledAfterID {
		p.replyDelay += (min(getTime()-p.sampledAt, maxReplyDelay) - p.replyDelay) / 8
		p.sampledAt = 0
	}
	if p.isAnswered || callID <= p.writtenAfterID {
		return false
	}
	p.isAnswered = true
	return true
}
