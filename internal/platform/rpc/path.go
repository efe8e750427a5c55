package rpc

import (
	"sync/atomic"
	"time"

	"tenure/internal/platform/buffer"
)

const (
	// paddingBytes fills a packet of any usual MTU, jumbo frames included.
	paddingBytes = 9000
	// A lane that owes a reply, and on which no call ends for stalledTick ticks, starts a check of the path.
	stalledTick = 20
	// failedPathProbeCount padded probes that fail in sequence start the search for a relay.
	// As many relayed calls that fail make the probes through relays padded.
	failedPathProbeCount = 2
	// A search with padded probes returns to small ones after paddedSearchTicks without an answer through a relay.
	paddedSearchTicks = 60
)

// paddedProbeMethod is large in both directions. It avoids LaneLiveness, since a lost packet stalls its whole connection.
var paddedProbeMethod = NewMethod[padding, padding]("rpc.padded_probe", LaneInteractive)

type padding struct{}

func (*padding) MarshalMsg(data []byte) ([]byte, error) {
	return append(data, make([]byte, paddingBytes)...), nil
}

func (*padding) UnmarshalMsg([]byte) ([]byte, error) { return nil, nil }

// pathCheck detects a link that drops only large packets, as one with a wrong MTU does. Small probes pass it, so the peer is never silent.
// The peer counts as responsive until a relay has carried a padded probe, so an overloaded one is not avoided.
type pathCheck struct {
	// isRequested asks the monitor for a padded probe.
	isRequested, isProbePending atomic.Bool
	failedCount                 atomic.Int32
	// isBypassed is set while the peer is relayed for this reason. Only a padded probe's answer then shows that the link works.
	isBypassed atomic.Bool

	// These fields belong to the monitor.
	endedCounts  [LaneCount]uint64
	stalledTicks [LaneCount]int
}

func (p *pathCheck) isFailing() bool { return p.failedCount.Load() >= failedPathProbeCount }

// checkPath is the monitor's tick for a responsive peer with relays. answeringRelay may be nil.
func (h *Health) checkPath(tiers relayTiers, answeringRelay *Peer) {
	path := &h.path
	if path.isFailing() && answeringRelay != nil {
		path.isBypassed.Store(true)
		h.hasReceived.Store(false)
		h.updateState(func() {
			h.directState = PeerSilent
			h.relay.Store(answeringRelay)
		})
		return
	}
	for lane := range h.lanes {
		endedCount := h.lanes[lane].endedCount.Load()
		if path.stalledTicks[lane]++; endedCount != path.endedCounts[lane] || endedCount == h.lanes[lane].startedCount.Load() {
			path.stalledTicks[lane], path.endedCounts[lane] = 0, endedCount
		} else if path.stalledTicks[lane]%stalledTick == 0 {
			path.isRequested.Store(true)
		}
	}
	if !path.isProbePending.Load() && path.isRequested.Swap(false) {
		if h.sendPaddedProbe(); path.isFailing() {
			round := max(0, int(path.failedCount.Load())-failedPathProbeCount)
			h.searchRelays(tiers, round, round > 0)
		}
	}
}

func (h *Health) sendPaddedProbe() {
	path := &h.path
	if path.isProbePending.Swap(true) {
		return
	}
	probe := h.newProbe(true)
	probe.Done = func(_ []byte, _ *buffer.Buffer, err error) {
		if err == nil {
			h.endPathCheck()
			h.RecordFrame()
		} else if path.isBypassed.Load() || PeerState(h.state.Load()) == PeerResponsive {
			path.failedCount.Add(1)
			path.isRequested.Store(true)
		}
		path.isProbePending.Store(false)
	}
	h.sendProbe(probe)
}

func (h *Health) endPathCheck() {
	h.path.failedCount.Store(0)
	h.path.isRequested.Store(false)
	h.path.isBypassed.Store(false)
}

// SendPathProbe sends peer a direct probe on lane, which is large in both directions if isPadded. done follows the rules of Call.Done.
func SendPathProbe(endpoint Endpoint, peer Peer, lane Lane, isPadded bool, timeout time.Duration, done func(error)) {
	if isPadded {
		paddedProbeMethod.WithLane(lane).Send(endpoint, peer, timeout, &padding{}, func(_ *padding, err error) { done(err) })
	} else {
		probeMethod.WithLane(lane).Send(endpoint, peer, timeout, &Empty{}, func(_ *Empty, err error) { done(err) })
	}
}

// CallPaddedProbe waits for the answer of peer to a probe that is large in both directions.
func CallPaddedProbe(endpoint Endpoint, peer Peer, timeout time.Duration) error {
	_, err := paddedProbeMethod.Call(endpoint, peer, timeout, &padding{})
	return err
}
