package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// PeerState is what this process has observed of a peer. It is a hint for routing, and no promise depends on it.
type PeerState uint32

// The states of a peer.
const (
	// PeerResponsive means that there is no evidence against the peer. It may be slow.
	PeerResponsive PeerState = iota
	// PeerRelayed means that the peer answers probes only through a relay. See Endpoint.WithRelays.
	PeerRelayed
	// PeerSilent means that the peer has sent no frame for half a second, although it was probed.
	PeerSilent
	// PeerRefused means that the peer has refused a connection, and has sent no frame since.
	PeerRefused
)

// Health is the state of one peer, shared by all lanes and event loops. Any goroutine may call its methods.
type Health struct {
	table *HealthTable
	peer  Peer

	state atomic.Uint32
	// relay is set while state is PeerRelayed.
	relay atomic.Pointer[Peer]
	// relayTiers is that of the latest Endpoint with relays that has used the peer.
	relayTiers atomic.Pointer[relayTiers]
	// channels is replaced under mutex.
	channels atomic.Pointer[[]Channel]
	// hasDeferredCopies asks the monitor to notify the subscribers again, since a call has lacked the budget for a new route.
	hasDeferredCopies atomic.Bool
	// isLinkSuspect is set while the peer's kernel acknowledges nothing, so the peer is not merely late.
	isLinkSuspect atomic.Bool
	// lanes counts the calls other than probes.
	lanes   [LaneCount]struct{ startedCount, endedCount atomic.Uint64 }
	path    pathCheck
	refusal refusalCheck
	// usesOtherLanes is set by a call outside LaneLiveness, until the peer owes no reply.
	usesOtherLanes atomic.Bool
	// hasReceived, isQueried and answeringRelay report events to the next tick of the monitor.
	hasReceived, isQueried atomic.Bool
	answeringRelay         atomic.Pointer[Peer]
	isMonitored            atomic.Bool
	isProbePending         [LaneCount]atomic.Bool
	ticks                  tickCounts

	mutex         sync.Mutex
	subscriptions *Subscription
	// directState is state without regard to relays. It left PeerResponsive at failingSince.
	directState  PeerState
	failingSince time.Duration
	// recoveredAt is when the peer last became reachable, or 0.
	recoveredAt time.Duration
	// lastFailureTime is that of the latest failed call, if hasFailed is set.
	lastFailureTime time.Duration
	hasFailed       bool
	// hedgeBudget was computed at hedgeTime, when startedCount was hedgeStartedCount.
	hedgeBudget       float64
	hedgeTime         time.Duration
	hedgeStartedCount uint64
}

// GetState returns the current state. An unresponsive peer is probed for as long as some caller keeps asking.
func (h *Health) GetState() PeerState {
	state := PeerState(h.state.Load())
	if state != PeerResponsive {
		h.isQueried.Store(true)
	}
	return state
}

// IsResponsive reports whether the peer is expected to answer a direct call.
func (h *Health) IsResponsive() bool { return h.GetState() == PeerResponsive }

// IsReachable reports whether the peer is expected to answer a call of an Endpoint with relays.
func (h *Health) IsReachable() bool { return h.GetState() <= PeerRelayed }

// GetFailureDuration returns the time since the peer left PeerResponsive, or 0 if it is responsive.
func (h *Health) GetFailureDuration() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.directState == PeerResponsive {
		return 0
	}
	return h.table.runtime.Now() - h.failingSince
}

// HasBeenReachable reports whether the peer has been reachable for all of the last duration.
func (h *Health) HasBeenReachable(duration time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.IsReachable() && (h.recoveredAt == 0 || h.table.runtime.Now()-h.recoveredAt >= duration)
}

// countCalls sums the lanes.
func (h *Health) countCalls() (startedCount, endedCount uint64) {
	for lane := range h.lanes {
		startedCount, endedCount = startedCount+h.lanes[lane].startedCount.Load(), endedCount+h.lanes[lane].endedCount.Load()
	}
	return startedCount, endedCount
}

// Notifier receives the changes of a Health. Notify must not block. It may be called spuriously, even after Unsubscribe.
type Notifier interface{ Notify() }

// Subscription is an element of a Health's list of notifiers. The subscriber provides it, so subscribing allocates nothing.
type Subscription struct {
	previous, next *Subscription
	notifier       Notifier
}

// Subscribe notifies notifier after each change of the state or of the relay. subscription must not be in use.
func (h *Health) Subscribe(subscription *Subscription, notifier Notifier) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*subscription = Subscription{next: h.subscriptions, notifier: notifier}
	if h.subscriptions != nil {
		h.subscriptions.previous = subscription
	}
	h.subscriptions = subscription
}

// Unsubscribe undoes Subscribe.
func (h *Health) Unsubscribe(subscription *Subscription) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if subscription.previous != nil {
		subscription.previous.next = subscription.next
	} else {
		h.subscriptions = subscription.next
	}
	if subscription.next != nil {
		subscription.next.previous = subscription.previous
	}
	*subscription = Subscription{}
}

// RecordStart is called by a Transport for each call that it accepts. It notifies no subscriber.
func (h *Health) RecordStart(method MethodID, lane Lane) {
	if !isProbe(method) {
		if lane != LaneLiveness && !h.usesOtherLanes.Load() {
			h.usesOtherLanes.Store(true)
		}
		h.lanes[lane].startedCount.Add(1)
		h.table.startMonitoring(h)
	}
}

// RecordFrame is called by a Transport, with no lock held, for each reply. One that comes too late for its call counts too.
func (h *Health) RecordFrame() {
	if h.path.isBypassed.Load() {
		return
	}
	if !h.hasReceived.Load() {
		h.hasReceived.Store(true)
	}
	if PeerState(h.state.Load()) != PeerResponsive {
		h.updateState(func() { h.directState = PeerResponsive })
	}
}

// RecordEnd is called by a Transport, with no lock held, once for each RecordStart and before Call.Done. err is nil if the peer replied.
func (h *Health) RecordEnd(method MethodID, lane Lane, err error) {
	if err != nil {
		h.updateState(func() {
			if !isProbe(method) {
				h.hasReceived.Store(false)
				h.path.isRequested.Store(true)
				h.hasFailed, h.lastFailureTime = true, h.table.runtime.Now()
			}
			if errors.Is(err, ErrRefused) {
				h.directState = PeerRefused
			}
		})
	}
	if !isProbe(method) {
		h.lanes[lane].endedCount.Add(1)
	}
}

// updateState runs change, which may set directState and relay, and notifies the subscribers if the result differs.
func (h *Health) updateState(change func()) {
	var notifiers []Notifier
	h.mutex.Lock()
	wasResponsive, previousRelay := h.directState == PeerResponsive, h.relay.Load()
	change()
	state := h.directState
	if state == PeerResponsive {
		h.relay.Store(nil)
	} else if wasResponsive {
		h.failingSince = h.table.runtime.Now()
	}
	if h.relay.Load() != nil {
		state = PeerRelayed
	}
	if state <= PeerRelayed && PeerState(h.state.Load()) > PeerRelayed {
		h.recoveredAt = h.table.runtime.Now()
	}
	if PeerState(h.state.Swap(uint32(state))) != state || h.relay.Load() != previousRelay || h.hasDeferredCopies.Load() {
		h.hasDeferredCopies.Store(false)
		for subscription := h.subscriptions; subscription != nil; subscription = subscription.next {
			notifiers = append(notifiers, subscription.notifier)
		}
	}
	h.mutex.Unlock()
	if state != PeerResponsive {
		h.table.startMonitoring(h)
	}
	for index := len(notifiers) - 1; index >= 0; index-- { // The oldest subscriber is last.
		notifiers[index].Notify()
	}
}
