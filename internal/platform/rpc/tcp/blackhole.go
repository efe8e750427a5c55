package tcp

import (
	"errors"
	"time"
)

const (
	// checksPerTimeout is the number of checks for a black hole in each Options.AcknowledgementTimeout.
	checksPerTimeout = 8
	// From minRetransmissionCount on, each retransmission is followed by one test dial, so the dials back off as TCP does.
	minRetransmissionCount = 2
	// testDialTimeoutDivisor gives the share of Options.AcknowledgementTimeout in which a test dial must succeed.
	testDialTimeoutDivisor = 4
	// minTestDialCount consecutive successful dials enclose a retransmission that was lost while the path worked.
	minTestDialCount = 2
)

var errBlackHole = errors.New("retransmissions are not acknowledged, although the peer accepts new connections")

// detectBlackHole closes a bulk connection whose packets are dropped while new connections work, as after a firewall
// has lost its state. The kernel would take bulkTimeoutFactor times as long. A slow reader causes no retransmission,
// a paused peer is not responsive, and test dials fail on a link that is cut or has a long queue, so those connections stay open.
// It returns when the connection has neither a pending call nor a retransmission.
func (c *clientConnection) detectBlackHole() {
	transport, timeout := c.transport, c.transport.options.AcknowledgementTimeout
	stallStartTime, testedRetransmissionCount, successfulDialCount := transport.getTime(), 0, 0
	var previousBytes uint64
	for {
		time.Sleep(timeout / checksPerTimeout)
		retransmissionCount, acknowledgedBytes, isActive := c.pollRetransmissions()
		switch now := transport.getTime(); {
		case !isActive:
			return
		case retransmissionCount == 0 || acknowledgedBytes != previousBytes:
			stallStartTime, previousBytes, testedRetransmissionCount, successfulDialCount = now, acknowledgedBytes, 0, 0
		case !c.peer.health.IsResponsive():
			successfulDialCount = 0
		case successfulDialCount >= minTestDialCount && now-stallStartTime >= timeout:
			transport.logWarning("closing a connection that drops all packets", c.peer.target.Address, errBlackHole)
			c.fail(errBlackHole)
		case retransmissionCount >= minRetransmissionCount && retransmissionCount > testedRetransmissionCount && transport.dialLimiter.Allow():
			testedRetransmissionCount = retransmissionCount
			if dialed, err := c.transport.dialOnce(c.peer.target.Address, timeout/testDialTimeoutDivisor); err == nil {
				_ = dialed.Close()
				successfulDialCount++
			} else {
				successfulDialCount = 0
			}
		}
	}
}

// pollRetransmissions updates isDetectorRunning, and returns it as isActive.
func (c *clientConnection) pollRetransmissions() (retransmissionCount int, acknowledgedBytes uint64, isActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The reader closes the queue before it returns, so the descriptor is valid. An error counts as no retransmission.
	if !c.closed && c.socket != nil {
		retransmissionCount, acknowledgedBytes, _ = c.socket.GetRetransmissionState()
	}
	c.isDetectorRunning = c.pending.getCount() > 0 || retransmissionCount > 0
	return retransmissionCount, acknowledgedBytes, c.isDetectorRunning
}
