package rpc

import (
	"errors"
	"sync/atomic"
)

// This file limits the probes of peers that refuse connections. When several processes exit, every other one probes them, directly
// and through relays. Each probe costs a dial, and on starved cores those dials would delay the election and the takeover.

// exitedSearchTicks separates the searches for a relay to a peer that has refused relayProbeCount probes of relays.
const exitedSearchTicks = 2 * maxSearchTicks

// errRefusedAtRelay is a relay's answer to a probe whose peer has refused the relay's connection.
var errRefusedAtRelay = NewError("rpc.refused_at_relay", "the peer has refused the relay's connection")

// refusalCheck tells a peer that has exited from one behind a firewall that refuses connections.
type refusalCheck struct {
	// pendingCount is the number of probes through relays that have no result yet.
	pendingCount atomic.Int32
	// confirmedCount is the number of results that were errRefusedAtRelay, since the peer last answered or the search was postponed.
	confirmedCount atomic.Int32
}

// recordResult ends a probe through a relay.
func (r *refusalCheck) recordResult(err error) {
	if err == nil {
		r.confirmedCount.Store(0)
	} else if errors.Is(err, errRefusedAtRelay) {
		r.confirmedCount.Add(1)
	}
	r.pendingCount.Add(-1)
}

// isDirectProbeDue lets the refused peers take turns, until each is probed once in idleTick ticks.
func (h *Health) isDirectProbeDue() bool {
	if PeerState(h.state.Load()) != PeerRefused || h.table.unresponsiveCount > fullRatePeerCount {
		return true // drawProbe rations that many.
	}
	return h.ticks.directProbe == 0 || h.ticks.quiet-h.ticks.directProbe >= min(h.table.refusedCount*ticksPerProbe, idleTick)
}

// postponeSearch reports whether the search for a relay must skip this round, because the peer has probably exited.
func (h *Health) postponeSearch() bool {
	if PeerState(h.state.Load()) != PeerRefused {
		return false
	}
	if h.refusal.confirmedCount.Load() < relayProbeCount {
		return h.refusal.pendingCount.Load() > 0
	}
	h.refusal.confirmedCount.Store(0)
	h.ticks.searchInterval, h.ticks.nextSearch = maxSearchTicks, h.ticks.quiet+exitedSearchTicks
	return true
}
