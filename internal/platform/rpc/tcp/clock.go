package tcp

import (
	"time"

	"tenure/internal/platform/rpc"
)

const (
	// clockFrameInterval is the minimum time between two clock frames of a connection.
	clockFrameInterval = time.Second
	// The rates of two clocks are assumed to differ by less than 1/clockDriftDivisor.
	clockDriftDivisor = 1000
)

// clockSender produces the clock frames of the dialing side.
type clockSender struct {
	lane     rpc.Lane
	nextTime time.Duration
	encoded  [headerBytes]byte
}

// encodeFrame returns a clock frame if one is due, and otherwise nil.
func (s *clockSender) encodeFrame(now time.Duration) []byte {
	if now < s.nextTime {
		return nil
	}
	s.nextTime = now + clockFrameInterval
	encoded, _ := appendFrame(s.encoded[:0], frameHeader{callID: uint64(s.lane), tag: tagClock, time: now}, nil, nil) // Only a message can fail.
	return encoded
}

// remoteClock converts the dialing side's deadlines, so that a request's time in the network and in socket buffers counts
// against it. The offset is that of the clock frame with the least delay, so a converted deadline is late and never early.
type remoteClock struct {
	// offset was the local time minus the remote time at the local time measuredAt.
	offset, measuredAt time.Duration
	isKnown            bool
}

func (c *remoteClock) recordFrame(remoteTime, now time.Duration) {
	if offset := now - remoteTime; !c.isKnown || offset <= c.getOffset(now) {
		*c = remoteClock{offset: offset, measuredAt: now, isKnown: true}
	}
}

func (c *remoteClock) getOffset(now time.Duration) time.Duration {
	return c.offset + (now-c.measuredAt)/clockDriftDivisor
}

func (c *remoteClock) convertDeadline(remoteDeadline, now time.Duration) time.Duration {
	if !c.isKnown {
		return now + maxCallTimeout
	}
	return remoteDeadline + c.getOffset(now)
}
