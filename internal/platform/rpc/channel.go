package rpc

import (
	"slices"
	"time"
)

// This file selects the connection of each probe. A new connection costs its server a handshake, so a peer that is
// merely late is probed on one that exists. Only evidence against the link itself opens another.

const (
	// A link is suspect once its data has been unacknowledged for suspectLinkTicks, which exceeds the delay of an acknowledgement.
	suspectLinkTicks = 3
	// A link is congested once data has waited for it for congestedLinkTicks. Delayed acknowledgements cause shorter waits.
	congestedLinkTicks = 4
	// After stalledLinkTicks, a probe has timed out without reaching the peer's kernel, and the next one gets a new connection.
	stalledLinkTicks = int(probeTimeout / tickInterval)
	// A proxy acknowledges data although the link behind it is cut. So an acknowledgement delays the search
	// for a relay only until proxiedSearchTick, and a new connection until proxiedDialTick.
	proxiedSearchTick = 40
	proxiedDialTick   = expiryTick
	// A probe may wait behind a large transfer in a proxy's buffer. So a peer that has only such connections gets
	// another if that probe is late, but a process opens at most one of those in each bulkProbeDialInterval.
	bulkProbeDialInterval = 500 * time.Millisecond
)

// probeLanes is in descending order of preference.
var probeLanes = [LaneCount]Lane{LaneLiveness, LaneInteractive, LaneBatched, LaneCommit, LaneData, LaneBackground}

// ChannelPhase is the stage of a Channel's current connection.
type ChannelPhase uint8

// The phases of a Channel.
const (
	ChannelClosed  ChannelPhase = iota
	ChannelQueued               // Waits for this process's limit on dials, which says nothing about the peer.
	ChannelOpening              // Dials, or exchanges handshakes.
	ChannelOpen
)

// ChannelSample describes a connection since its previous sample.
type ChannelSample struct {
	// IsUnacknowledged is set if the peer's kernel owes an acknowledgement and has sent none. A paused or starved process does not cause that.
	IsUnacknowledged bool
	// IsCongested is set if data waits for the link, although the peer's kernel would accept it.
	IsCongested bool
	// IsReceiving is set if bytes have arrived that have yet to complete a frame.
	IsReceiving bool
}

// Channel is a Transport's sequence of connections to one peer on one lane. No method blocks.
type Channel interface {
	GetLane() Lane
	GetPhase() ChannelPhase
	// TakeSample is called only by the monitor.
	TakeSample() ChannelSample
	// Send is Transport.Send on this channel. call has its peer and lane.
	Send(call Call)
}

// AddChannel is called by a Transport once for each of its channels to the peer.
func (h *Health) AddChannel(channel Channel) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	channels := append(slices.Clone(h.listChannels()), channel)
	slices.SortStableFunc(channels, func(left, right Channel) int {
		return slices.Index(probeLanes[:], left.GetLane()) - slices.Index(probeLanes[:], right.GetLane())
	})
	h.channels.Store(&channels)
}

// listChannels returns a constant slice in the order of probeLanes.
func (h *Health) listChannels() []Channel {
	if channels := h.channels.Load(); channels != nil {
		return *channels
	}
	return nil
}

// findChannel returns the first accepted channel that is open, else the first that is opening, else nil.
func (h *Health) findChannel(isAccepted func(Lane) bool) (found Channel) {
	for _, channel := range h.listChannels() {
		switch phase := channel.GetPhase(); {
		case !isAccepted(channel.GetLane()):
		case phase == ChannelOpen:
			return channel
		case phase == ChannelOpening && found == nil:
			found = channel
		}
	}
	return found
}

func isAnyLane(Lane) bool           { return true }
func isLivenessLane(lane Lane) bool { return lane == LaneLiveness }
func isSmallLane(lane Lane) bool    { return !lane.IsBulk() }

// isPaddedLane excludes the urgent lanes, since a lost packet stalls its whole connection.
func isPaddedLane(lane Lane) bool { return !lane.IsBulk() && !lane.IsUrgent() }

// IsConnected reports whether a connection to the peer on lane is open or opening.
func (h *Health) IsConnected(lane Lane) bool {
	return h.findChannel(func(other Lane) bool { return other == lane }) != nil
}

// sendProbe sends probe on an existing connection of a suitable lane, or else on its own lane.
func (h *Health) sendProbe(probe Call) {
	isSuitable := isSmallLane
	if probe.Lane == paddedProbeMethod.lane {
		isSuitable = isPaddedLane
	}
	h.sendOnChannel(h.findChannel(isSuitable), probe)
}

// sendOnChannel takes nil for the transport's choice of a channel of call.Lane.
func (h *Health) sendOnChannel(channel Channel, call Call) {
	if channel == nil {
		h.table.transport.Send(call)
		return
	}
	call.Lane = channel.GetLane()
	channel.Send(call)
}

// The remaining methods belong to the monitor.

// sampleChannels updates what h.ticks says of the link. It reports whether all calls still wait for this process's limit on dials.
func (h *Health) sampleChannels() (isQueued bool) {
	var merged ChannelSample
	isConnected := false
	for _, channel := range h.listChannels() {
		if phase := channel.GetPhase(); phase < ChannelOpening {
			isQueued = isQueued || phase == ChannelQueued
			continue
		}
		sample := channel.TakeSample()
		isConnected, merged.IsUnacknowledged = true, merged.IsUnacknowledged || sample.IsUnacknowledged
		merged.IsCongested = merged.IsCongested || sample.IsCongested
		if sample.IsReceiving {
			h.RecordFrame()
		}
	}
	if isConnected && !merged.IsUnacknowledged {
		h.ticks.unacknowledged = 0
	} else if isConnected || !isQueued {
		h.ticks.unacknowledged++
	}
	if h.ticks.congested++; !merged.IsCongested {
		h.ticks.congested = 0
	}
	h.isLinkSuspect.Store(h.ticks.unacknowledged >= suspectLinkTicks)
	return isQueued && !isConnected
}

// selectProbeChannel returns the channel of the next direct probe, or nil for a new connection of LaneLiveness.
func (h *Health) selectProbeChannel() Channel {
	ticks, liveness, best := &h.ticks, h.findChannel(isLivenessLane), h.findChannel(isSmallLane)
	if ticks.congested >= congestedLinkTicks || ticks.unacknowledged >= stalledLinkTicks || h.relay.Load() != nil || ticks.quiet >= proxiedDialTick {
		return liveness
	}
	if best != nil {
		return best
	}
	bulk, now := h.findChannel(isAnyLane), h.table.runtime.Now()
	if bulk != nil && bulk.GetPhase() == ChannelOpen && ticks.directProbe != 0 && now >= h.table.nextBulkProbeDial {
		h.table.nextBulkProbeDial = now + bulkProbeDialInterval
		return nil
	}
	return bulk
}

// mayNeedRelay reports whether the peer's silence may be the link's fault. A relay's probe can overtake the
// direct ones of a late peer unless those are urgent too, and the relay would then repeat that peer's calls.
func (h *Health) mayNeedRelay() bool {
	return h.isLinkSuspect.Load() || h.ticks.quiet >= proxiedSearchTick || PeerState(h.state.Load()) == PeerRefused || h.findChannel(isLivenessLane) != nil
}
