package tcp

import (
	"errors"

	"tenure/internal/platform/rpc"
)

// GetLane implements rpc.Channel.
func (p *peer) GetLane() rpc.Lane { return p.lane }

// Send implements rpc.Channel.
func (p *peer) Send(call rpc.Call) {
	if err := p.queueCall(&call); err != nil {
		if errors.Is(err, rpc.ErrOverloaded) {
			p.transport.counters.overloadedCalls.Add(1)
		}
		go call.Done(nil, nil, err)
	}
}

// GetPhase implements rpc.Channel.
func (p *peer) GetPhase() rpc.ChannelPhase {
	c := p.current.Load()
	if c == nil {
		return rpc.ChannelClosed
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.closed:
		return rpc.ChannelClosed
	case c.destination != nil:
		return rpc.ChannelOpen
	case c.isDialQueued.Load():
		return rpc.ChannelQueued
	}
	return rpc.ChannelOpening
}

// TakeSample implements rpc.Channel.
func (p *peer) TakeSample() rpc.ChannelSample {
	c := p.current.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The reader closes the queue before it returns, so the descriptor is valid. An error counts as no acknowledgement.
	if c.closed || c.socket == nil {
		return rpc.ChannelSample{IsUnacknowledged: true}
	}
	state, err := c.socket.GetTransferState()
	previous := c.monitorSample
	if c.monitorSample = (progressSample{state, c.replyCount}); c.destination == nil {
		c.monitorSample.ReceivedBytes = 0 // The bytes of a handshake may come from another node.
	}
	// A closed receive window shows a process that does not read, and a link that works.
	waitsForLink := state.UnacknowledgedBytes > 0 && !state.IsWindowClosed
	return rpc.ChannelSample{
		IsUnacknowledged: err != nil || waitsForLink && state.AcknowledgedBytes == previous.AcknowledgedBytes,
		IsCongested:      waitsForLink && state.HasUnsentBytes,
		IsReceiving:      previous.ReceivedBytes > 0 && c.monitorSample.isReceivingSince(previous),
	}
}
