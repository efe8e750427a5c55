package rpc

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// The monitor counts its own ticks instead of reading a clock, and runs on the event loop that receives
// the answers to its probes. So a pause or a stall of this process counts as one tick against its peers.
const (
	tickInterval = 50 * time.Millisecond
	// A peer that owes a reply is probed after firstProbeTick ticks without a frame, and then every ticksPerProbe.
	firstProbeTick = 2
	ticksPerProbe  = 4
	// silentTick is the number of ticks without a frame after which a peer is silent, or a relay is given up.
	silentTick = 10
	// After idleTick ticks without a call or a query, a peer is probed only every idleTick ticks, and through no relay.
	idleTick = 20
	// expiryTick is the number of ticks without a call or a query after which the evidence against a peer is dropped.
	expiryTick   = 200
	probeTimeout = time.Second
	// Every process searches for a relay to a dead peer at once, so the ticks between two rounds double up to maxSearchTicks.
	maxSearchTicks = 32
	// Beyond fullRatePeerCount unresponsive peers, the probes of all of them together do not increase, and the searches
	// for relays decrease. So many suggest an overload, which probes and the connections of relays would sustain.
	fullRatePeerCount = 8
	// A relayed peer shows a cut link instead. The others are then probed through its relay every knownRelayTicks, whatever their number.
	knownRelayTicks = 4 * ticksPerProbe
)

var probeMethod = NewMethod[Empty, Empty]("rpc.probe", LaneLiveness)

// HealthTable holds the Health of a process's peers, and probes those that owe a reply. Each Transport has one.
type HealthTable struct {
	runtime   sched.Runtime
	transport Transport
	// peers is replaced to add newPeers, so that a lookup takes no lock.
	peers        atomic.Pointer[map[Peer]*Health]
	isClosed     atomic.Bool
	relayedCount atomic.Uint64
	budget       repeatBudget
	// listFallbackRelays may be nil.
	listFallbackRelays atomic.Pointer[func() []Peer]
	// latestRelay is the relay that most recently answered for any peer. It belongs to the monitor.
	latestRelay Peer
	// unresponsiveCount is the number of peers that were silent or refused at the last tick. It belongs to the monitor.
	unresponsiveCount int
	// refusedCount is the number of those that were refused. It belongs to the monitor.
	refusedCount int
	// hasRelayedPeer is set if any peer had a relay at the last tick. It belongs to the monitor.
	hasRelayedPeer bool
	// nextBulkProbeDial enforces bulkProbeDialInterval. It belongs to the monitor.
	nextBulkProbeDial time.Duration

	mutex sync.Mutex
	// newPeers holds those that peers lacks. Copying peers for each would be quadratic, so that waits for as many lookups as it has.
	newPeers    map[Peer]*Health
	lookupCount int
	// added holds the peers that the monitor takes over at its next tick.
	added            []*Health
	isMonitorRunning bool
}

// NewHealthTable returns the table of transport, and registers the handlers of probes and of relayed calls.
func NewHealthTable(runtime sched.Runtime, transport Transport) *HealthTable {
	table := &HealthTable{runtime: runtime, transport: transport, newPeers: map[Peer]*Health{}}
	table.peers.Store(&map[Peer]*Health{})
	probeMethod.HandleInline(table.getEndpoint(), func(request *Empty, respond func(*Empty, error)) { respond(request, nil) })
	paddedProbeMethod.HandleInline(table.getEndpoint(), func(request *padding, respond func(*padding, error)) { respond(request, nil) })
	transport.Handle(relayCallID, table.forwardCall)
	transport.Handle(relayProbeID, table.forwardCall)
	return table
}

func (t *HealthTable) getEndpoint() Endpoint {
	return Endpoint{Runtime: t.runtime, Transport: t.transport}
}

// SetFallbackRelays adds relays that a search tries only after those of Endpoint.WithRelays have failed. listRelays follows the same rules.
func (t *HealthTable) SetFallbackRelays(listRelays func() []Peer) {
	t.listFallbackRelays.Store(&listRelays)
}

// Close ends the probes.
func (t *HealthTable) Close() { t.isClosed.Store(true) }

// GetRelayedCount returns the number of calls, other than probes, that this process has passed on for others.
func (t *HealthTable) GetRelayedCount() uint64 { return t.relayedCount.Load() }

// GetHealth implements Transport.GetHealth.
func (t *HealthTable) GetHealth(peer Peer) *Health {
	if health := (*t.peers.Load())[peer]; health != nil {
		return health
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	health := cmp.Or((*t.peers.Load())[peer], t.newPeers[peer])
	if health == nil {
		health = &Health{table: t, peer: peer, hedgeBudget: maxHedgeBudget}
		t.newPeers[peer] = health
	}
	if t.lookupCount++; t.lookupCount >= len(*t.peers.Load()) {
		t.mergeNewPeers()
	}
	return health
}

// mergeNewPeers requires t.mutex.
func (t *HealthTable) mergeNewPeers() {
	if t.lookupCount = 0; len(t.newPeers) > 0 {
		merged := maps.Clone(*t.peers.Load())
		maps.Copy(merged, t.newPeers)
		clear(t.newPeers)
		t.peers.Store(&merged)
	}
}

// ListFailedPeers returns, in no order, the peers to which a call has timed out or lost its connection within maxAge.
func (t *HealthTable) ListFailedPeers(maxAge time.Duration) (peers []Peer) {
	t.mutex.Lock()
	t.mergeNewPeers()
	t.mutex.Unlock()
	for peer, health := range *t.peers.Load() {
		health.mutex.Lock()
		if health.hasFailed && t.runtime.Now()-health.lastFailureTime <= maxAge || health.directState != PeerResponsive {
			peers = append(peers, peer)
		}
		health.mutex.Unlock()
	}
	return peers
}

func (t *HealthTable) startMonitoring(health *Health) {
	if health.isMonitored.Load() || health.isMonitored.Swap(true) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.added = append(t.added, health); !t.isMonitorRunning {
		t.isMonitorRunning = true
		// GoOnLoop selects the first loop for a goroutine, so the probes that need a new connection share one for each peer.
		t.runtime.Go(func() { t.runtime.GoOnLoop(t.runMonitor) })
	}
}

// runMonitor returns when no peer owes a reply, so an idle process has no timer.
func (t *HealthTable) runMonitor() {
	var monitored []*Health
	for timer := t.runtime.NewSignal(); !t.isClosed.Load(); {
		t.mutex.Lock()
		t.mergeNewPeers()
		monitored, t.added = append(monitored, t.added...), t.added[:0]
		t.isMonitorRunning = len(monitored) > 0
		t.mutex.Unlock()
		if len(monitored) == 0 {
			return
		}
		timer.Wait(tickInterval)
		t.unresponsiveCount, t.refusedCount, t.hasRelayedPeer = 0, 0, false
		for _, health := range monitored {
			if state := PeerState(health.state.Load()); state > PeerRelayed {
				if t.unresponsiveCount++; state == PeerRefused {
					t.refusedCount++
				}
			} else if state == PeerRelayed {
				t.hasRelayedPeer = true
			}
		}
		monitored = slices.DeleteFunc(monitored, func(health *Health) bool { return !health.advanceTick() })
	}
}

// tickCounts belongs to the monitor.
type tickCounts struct {
	// quiet counts the ticks since the last frame, relayQuiet since the last answer through the relay, and unused since the last call or query.
	quiet, relayQuiet, unused int
	// The next round of the search for a relay is when quiet reaches nextSearch, searchInterval after the previous one.
	nextSearch, searchInterval, searchRound int
	// unacknowledged counts the latest ticks without a connection or with ChannelSample.IsUnacknowledged, and congested those with IsCongested.
	unacknowledged, congested int
	// directProbe is the value of quiet at the latest direct probe, or 0.
	directProbe int
	// startedCount is the number of started calls at the previous tick.
	startedCount uint64
}

// advanceTick reports whether the peer needs another tick.
func (h *Health) advanceTick() bool {
	startedCount, endedCount := h.countCalls()
	ticks, isPending := &h.ticks, startedCount != endedCount
	if ticks.unused++; h.isQueried.Swap(false) || isPending || startedCount != ticks.startedCount {
		ticks.unused = 0
	}
	if startedCount != ticks.startedCount {
		h.table.budget.recordCalls(startedCount-ticks.startedCount, h.table.runtime.Now())
	}
	if ticks.startedCount = startedCount; h.hasDeferredCopies.Load() {
		h.updateState(func() {})
	}
	if ticks.unused >= expiryTick {
		h.endPathCheck()
		h.RecordFrame()
	}
	answeringRelay := h.answeringRelay.Swap(nil)
	if tiers := h.relayTiers.Load(); tiers != nil && PeerState(h.state.Load()) == PeerResponsive {
		h.checkPath(*tiers, answeringRelay)
	} else if h.relay.Load() == nil {
		// Without a relay for large packets, a route that carries small ones is the best.
		if h.path.isBypassed.Store(false); ticks.relayQuiet >= paddedSearchTicks {
			h.endPathCheck()
		}
	}
	if !h.hasReceived.Load() && h.sampleChannels() && isPending && PeerState(h.state.Load()) == PeerResponsive {
		return true // The peer has been sent nothing yet.
	}
	if h.hasReceived.Swap(false) {
		*ticks = tickCounts{startedCount: startedCount}
		h.isLinkSuspect.Store(false)
		h.refusal.confirmedCount.Store(0)
		return isPending || h.stopMonitoring()
	}
	ticks.quiet++
	h.updateRoute(answeringRelay)
	// A probe would queue behind the calls of its own lane, and double the messages of a congested peer. So those get one more round.
	isEarly := ticks.quiet == firstProbeTick && !h.usesOtherLanes.Load() && PeerState(h.state.Load()) == PeerResponsive
	if ticks.quiet%ticksPerProbe == firstProbeTick && !isEarly && (ticks.unused < idleTick || ticks.quiet%idleTick == firstProbeTick) {
		h.sendProbes()
	}
	return true
}

// updateRoute adopts a relay only at a tick, so the direct answer of a peer that wakes from a pause usually comes first.
func (h *Health) updateRoute(answeringRelay *Peer) {
	ticks := &h.ticks
	h.updateState(func() {
		if ticks.quiet >= silentTick && h.directState == PeerResponsive && !h.hasReceived.Load() {
			h.directState = PeerSilent
		}
		switch relay := h.relay.Load(); {
		case answeringRelay != nil && (relay == nil || *relay == *answeringRelay):
			ticks.relayQuiet, ticks.nextSearch, ticks.searchInterval = 0, 0, 0
			h.relay.CompareAndSwap(nil, answeringRelay)
			h.table.latestRelay = *answeringRelay
		case ticks.unused < idleTick:
			if ticks.relayQuiet++; ticks.relayQuiet >= silentTick {
				h.relay.Store(nil)
			}
		}
	})
}

// stopMonitoring reports whether a concurrent call or failure keeps the peer monitored after all.
func (h *Health) stopMonitoring() bool {
	h.usesOtherLanes.Store(false)
	h.isMonitored.Store(false)
	startedCount, _ := h.countCalls()
	isChanged := startedCount != h.ticks.startedCount || PeerState(h.state.Load()) != PeerResponsive
	return isChanged && !h.isMonitored.Swap(true)
}

// drawProbe returns true for about fullRatePeerCount of the unresponsive peers.
func (t *HealthTable) drawProbe() bool {
	return t.unresponsiveCount <= fullRatePeerCount || t.runtime.Random()%uint64(t.unresponsiveCount) < fullRatePeerCount
}

// sendProbes probes the peer directly. If it is not responsive, it also checks its relay, or looks for one.
func (h *Health) sendProbes() {
	if PeerState(h.state.Load()) > PeerRelayed && !h.table.drawProbe() {
		if h.table.hasRelayedPeer && h.mayNeedRelay() && h.relayTiers.Load() != nil && h.ticks.unused < idleTick && h.ticks.quiet%knownRelayTicks == firstProbeTick {
			h.probeThrough(h.table.latestRelay)
		}
		return
	}
	if h.path.isBypassed.Load() {
		h.sendPaddedProbe()
	} else if h.isDirectProbeDue() {
		h.sendDirectProbe()
	}
	tiers := h.relayTiers.Load()
	if tiers == nil || h.ticks.unused >= idleTick || PeerState(h.state.Load()) == PeerResponsive {
		return
	}
	if relay := h.relay.Load(); relay != nil {
		h.probeThrough(*relay)
		return
	}
	if !h.mayNeedRelay() || h.postponeSearch() || h.ticks.quiet < h.ticks.nextSearch {
		return
	}
	h.ticks.searchInterval = min(max(2*h.ticks.searchInterval, ticksPerProbe), maxSearchTicks)
	h.ticks.nextSearch = h.ticks.quiet + h.ticks.searchInterval
	if !h.table.drawProbe() {
		return
	}
	h.searchRelays(*tiers, h.ticks.searchRound, h.ticks.searchInterval >= allTiersSearchTicks)
	h.ticks.searchRound++
}

func (h *Health) sendDirectProbe() {
	channel, probe := h.selectProbeChannel(), h.newProbe(false)
	if channel != nil {
		probe.Lane = channel.GetLane()
	}
	// A second probe would wait behind the first. With hundreds of peers, such copies keep a slow link saturated.
	if isPending := &h.isProbePending[probe.Lane]; !isPending.Swap(true) {
		h.ticks.directProbe = h.ticks.quiet
		probe.Done = func([]byte, *buffer.Buffer, error) { isPending.Store(false) }
		h.sendOnChannel(channel, probe)
	}
}

// newProbe returns a call that lacks only Done.
func (h *Health) newProbe(isPadded bool) Call {
	if isPadded {
		return Call{Peer: h.peer, Method: paddedProbeMethod.id, Lane: paddedProbeMethod.lane, Timeout: probeTimeout, Message: &padding{}}
	}
	return Call{Peer: h.peer, Method: probeMethod.id, Lane: probeMethod.lane, Timeout: probeTimeout, Message: &Empty{}}
}
