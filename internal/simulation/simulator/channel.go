package simulator

import (
	"time"

	"tenure/internal/platform/rpc"
)

const (
	// idleTimeout and acknowledgementTimeout close a connection, as the defaults of package tcp do.
	idleTimeout            = time.Minute
	acknowledgementTimeout = 2 * time.Second
)

type channelKey struct {
	peer rpc.Peer
	lane rpc.Lane
}

// channel implements rpc.Channel. Its connection exists only for the monitor and for Degradation.ConnectionCost: it
// takes no round trip to open, orders no messages, and fails no call when it closes.
type channel struct {
	channelKey
	caller *Process
	health *rpc.Health
	// callee is the process that had the peer's address when the connection was opened, or nil.
	callee *Process
	// closesAt, acknowledgedAt, stalledUntil and congestedUntil are virtual times.
	closesAt time.Duration
	// acknowledgedAt is when the next acknowledgement arrives, or 0 if a sample has seen it.
	acknowledgedAt time.Duration
	// stalledUntil follows a request that was too large for the link, and congestedUntil one that waits for bandwidth.
	stalledUntil, congestedUntil time.Duration
}

func (p *Process) getChannel(peer rpc.Peer, lane rpc.Lane) *channel {
	key := channelKey{peer, lane}
	found := p.channels[key]
	if found == nil {
		found = &channel{channelKey: key, caller: p, health: p.GetHealth(peer)}
		p.channels[key] = found
		found.health.AddChannel(found)
	}
	return found
}

// GetLane implements rpc.Channel.
func (c *channel) GetLane() rpc.Lane { return c.lane }

// GetPhase implements rpc.Channel.
func (c *channel) GetPhase() rpc.ChannelPhase {
	s := c.caller.simulator
	hasExited := c.callee != nil && c.callee.isCrashed && (!c.callee.isPowerLost || s.network.listeners[c.peer.Address] != c.callee)
	if s.now >= c.closesAt || hasExited {
		return rpc.ChannelClosed
	}
	return rpc.ChannelOpen
}

// TakeSample implements rpc.Channel.
func (c *channel) TakeSample() rpc.ChannelSample {
	s := c.caller.simulator
	isUnacknowledged := c.caller.isHostSilent(c.peer) || s.now < max(c.acknowledgedAt, c.stalledUntil)
	if s.now >= c.acknowledgedAt {
		c.acknowledgedAt = 0
	}
	return rpc.ChannelSample{IsUnacknowledged: isUnacknowledged, IsCongested: s.now < c.congestedUntil}
}

// openConnection keeps the connection open for a new request, and reports whether it was closed.
func (c *channel) openConnection() (isNew bool) {
	s := c.caller.simulator
	if isNew = c.GetPhase() == rpc.ChannelClosed; isNew {
		if c.callee = s.network.listeners[c.peer.Address]; c.callee != nil && c.callee.isCrashed && !c.callee.isPowerLost {
			c.callee = nil
		}
	}
	c.closesAt = s.now + idleTimeout
	return isNew
}

// recordRequest follows the transmission of a request with messageBytes on route.
func (c *channel) recordRequest(route link, messageBytes int) {
	s := c.caller.simulator
	if len(s.network.degradations) == 0 {
		return
	}
	if c.acknowledgedAt == 0 {
		c.acknowledgedAt = s.now + s.getRoundTripDelay(route)
	}
	if s.isTooLarge(route, messageBytes) {
		c.stalledUntil = s.now + acknowledgementTimeout
	}
	if messageBytes > maxPacketBytes {
		c.congestedUntil = s.getTransmissionEnd(route)
	}
}
