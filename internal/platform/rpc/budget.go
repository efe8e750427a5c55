package rpc

import (
	"math"
	"sync"
	"time"
)

// This file limits the calls that a process repeats because their replies are late: hedges, failovers, and copies through
// relays. When all servers are late, such repeats only add load. A call that has failed is repeated without a budget.

const (
	// Each budget grows by one for each callsPerRepeat calls.
	callsPerRepeat = 10
	// A peer's budget of hedges also grows by one for each hedgeInterval.
	hedgeInterval  = 100 * time.Millisecond
	maxHedgeBudget = 16
	// The process's budget converges to idleRepeatBudget with the time constant repeatBudgetDecay. So it holds
	// about a second of calls, which covers those that are pending when any one server stops.
	idleRepeatBudget  = 256
	repeatBudgetDecay = 10 * time.Second
	// failoverReserve is the part of the process's budget that hedges leave.
	failoverReserve = idleRepeatBudget / 2
)

// repeatBudget is shared by all peers of a process.
type repeatBudget struct {
	mutex sync.Mutex
	// surplus is the budget at updatedAt, less idleRepeatBudget.
	surplus   float64
	updatedAt time.Duration
}

// advance requires b.mutex.
func (b *repeatBudget) advance(now time.Duration) {
	if now > b.updatedAt {
		b.surplus, b.updatedAt = b.surplus*math.Exp(-float64(now-b.updatedAt)/float64(repeatBudgetDecay)), now
	}
}

func (b *repeatBudget) recordCalls(callCount uint64, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advance(now)
	b.surplus += float64(callCount) / callsPerRepeat
}

// tryRepeat takes one repeat from the budget, unless that would leave less than reserve.
func (b *repeatBudget) tryRepeat(reserve float64, now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.advance(now); idleRepeatBudget+b.surplus < reserve+1 {
		return false
	}
	b.surplus--
	return true
}

// TryHedge reports whether a slow call to this peer may be duplicated, and takes that from the budgets of the peer and of the process.
func (h *Health) TryHedge() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.table.runtime.Now()
	startedCount, _ := h.countCalls()
	growth := float64(startedCount-h.hedgeStartedCount)/callsPerRepeat + float64(now-h.hedgeTime)/float64(hedgeInterval)
	h.hedgeBudget, h.hedgeTime, h.hedgeStartedCount = min(h.hedgeBudget+growth, maxHedgeBudget), now, startedCount
	if h.hedgeBudget < 1 || !h.table.budget.tryRepeat(failoverReserve, now) {
		return false
	}
	h.hedgeBudget--
	return true
}

// IsCutOff reports whether calls cannot reach the peer directly, so that it is not merely late.
func (h *Health) IsCutOff() bool {
	state := PeerState(h.state.Load())
	return state == PeerRefused || state != PeerResponsive && (h.isLinkSuspect.Load() || h.path.isBypassed.Load())
}

// TryFailover reports whether a call that is stalled at this peer may be repeated on another
// server or route. Unless the peer is cut off, it takes that from the budget of the process.
func (h *Health) TryFailover() bool {
	return h.IsCutOff() || h.table.budget.tryRepeat(0, h.table.runtime.Now())
}
