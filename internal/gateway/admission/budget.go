// Package admission bounds the estimated memory of a gateway's requests in flight, whichever front end receives them, and divides it between their senders.
package admission

import (
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// ErrExhausted means that a request or a connection was refused for one of the gateway's own limits.
var ErrExhausted = errors.New("the gateway is at its limit of connections or memory")

// Estimates of the memory that a request holds, in its front end and in the store.
const (
	// RequestBytes covers the stack and the state of any request in progress.
	RequestBytes = 24 << 10
	// SmallBodyBytes is the size of the largest body that is received whole before the store is called.
	SmallBodyBytes = 256 << 10
	// InputBufferBytes is the size of a connection's read buffer.
	InputBufferBytes = 64 << 10
	// smallRequestBytes is the largest reservation of KindSmall.
	smallRequestBytes = SmallBodyBytes + InputBufferBytes + RequestBytes
)

// The ratios of a Budget's limit to these parts of it:
const (
	// unsharedDivisor is for the part in which small requests are not attributed to their senders, and so take no mutex.
	unsharedDivisor = 4
	// spareDivisor is for the part in which pipelined requests run concurrently.
	spareDivisor = 8
	// waiterShareDivisor is for one account's new requests that wait for more memory.
	waiterShareDivisor = 8
	// waitingDivisor is for all requests that wait. If they could fill the budget, none would ever get its memory.
	waitingDivisor = 2
)

// Kind selects one of a sender's shares. Neither its transfers, nor its listings, which one silent owner
// holds all together, nor the retries of its refused connections can take the memory of its other requests.
type Kind uint8

// The kinds.
const (
	KindSmall Kind = iota
	// KindRefused is for a request whose connection's previous request was refused.
	KindRefused
	// KindHandshake and KindHead are for input whose sender is unknown, and must not depend on the share of anonymous requests.
	KindHandshake
	KindHead
	// KindTokenExchange is for a request to STS, which has no sender yet either.
	KindTokenExchange
	// KindStream is for what gRPC's transport holds. A sender's unread frames must leave memory to the calls that read them.
	KindStream
	// KindLarge or KindListing replaces the kind of a reservation that exceeds smallRequestBytes.
	KindLarge
	KindListing
)

// Budget is the memory of all requests. Any goroutine may use it.
type Budget struct {
	limitBytes int64
	// waitingBytes is the part of usedBytes whose requests wait for more.
	usedBytes, waitingBytes atomic.Int64
	runtime                 sched.Runtime
	shares                  flow.MemoryShares
}

// NewBudget returns an unused Budget, whose reservations wait through runtime.
func NewBudget(runtime sched.Runtime, limitBytes int64) *Budget {
	return &Budget{runtime: runtime, limitBytes: limitBytes}
}

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// HasSpareMemory reports whether a request that could as well wait in its socket may start.
func (b *Budget) HasSpareMemory() bool { return b.usedBytes.Load() < b.limitBytes/spareDivisor }

// GetWaitingBytes returns the sum of the reservations that wait for more.
func (b *Budget) GetWaitingBytes() int64 { return b.waitingBytes.Load() }

// WaitForHeadroom waits as a burst does, until the share of sender and kind leaves twice the required memory free, and reports whether it does.
// It delays new work, so that the sender's requests in progress can grow without a wait.
func (b *Budget) WaitForHeadroom(sender string, kind Kind) bool {
	if b.usedBytes.Load() <= b.limitBytes/unsharedDivisor {
		return true
	}
	request := flow.MemoryRequest{Account: flow.MemoryAccount{AccessKey: sender, Kind: uint8(kind)}, Take: func(headroomBytes int64) bool {
		return b.usedBytes.Load() <= b.limitBytes-2*headroomBytes
	}}
	return b.shares.Reserve(b.runtime, request, b.getAdmissionTimeout(request.Account))
}

func (b *Budget) getAdmissionTimeout(account flow.MemoryAccount) time.Duration {
	return b.shares.GetAdmissionTimeout(account, int(b.limitBytes/waiterShareDivisor/RequestBytes))
}

func (b *Budget) takeMemory(byteCount, limitBytes int64) bool {
	if b.usedBytes.Add(byteCount) > limitBytes {
		b.usedBytes.Add(-byteCount)
		return false
	}
	return true
}

// Reservation is one request's part of a Budget. One task at a time may use it.
type Reservation struct {
	budget *Budget
	// sharedBytes is the part of byteCount that budget.shares attributes to account.
	byteCount, sharedBytes int64
	// account and largeKind are valid once isIdentified is set.
	account      flow.MemoryAccount
	largeKind    Kind
	isIdentified bool
}

// NewReservation returns an empty Reservation. Until IdentifySender, it counts toward no share, and never waits.
func (b *Budget) NewReservation() Reservation { return Reservation{budget: b} }

// GetByteCount returns the memory that r holds.
func (r *Reservation) GetByteCount() int64 { return r.byteCount }

// FitsIdleBudget reports whether r could take byteCount more, and still grow, if no other request held memory.
func (r *Reservation) FitsIdleBudget(byteCount int64) bool {
	return r.byteCount+byteCount <= flow.GetLargestShare(r.budget.limitBytes)
}

// GetSender returns the argument of IdentifySender, or "".
func (r *Reservation) GetSender() string { return r.account.AccessKey }

// IdentifySender returns ErrExhausted if the memory that r already holds is beyond the share of sender, which is
// empty without verified credentials. smallKind applies up to the memory of a small request, and largeKind above it.
func (r *Reservation) IdentifySender(sender string, smallKind, largeKind Kind) error {
	r.isIdentified, r.account, r.largeKind = true, flow.MemoryAccount{AccessKey: sender, Kind: uint8(smallKind)}, largeKind
	if r.byteCount == 0 || r.budget.usedBytes.Load() <= r.budget.limitBytes/unsharedDivisor {
		return nil
	}
	return r.Grow(0)
}

// selectAccount returns the account of r once it has byteCount more.
func (r *Reservation) selectAccount(byteCount int64) flow.MemoryAccount {
	account := r.account
	if r.byteCount+byteCount > smallRequestBytes {
		account.Kind = uint8(r.largeKind)
	}
	return account
}

// Grow adds byteCount to r, or returns ErrExhausted. It waits for more than a small body's memory, so that a burst is not refused.
func (r *Reservation) Grow(byteCount int64) error {
	if byteCount > SmallBodyBytes {
		return r.GrowAfterWait(byteCount)
	} else if !r.ReserveMemory(byteCount, 0) {
		return ErrExhausted
	}
	return nil
}

// GrowAfterWait is Grow, but waits for any byteCount.
func (r *Reservation) GrowAfterWait(byteCount int64) error {
	var timeout time.Duration
	if r.isIdentified {
		timeout = r.budget.getAdmissionTimeout(r.selectAccount(byteCount))
	}
	if !r.ReserveMemory(byteCount, timeout) {
		return ErrExhausted
	}
	return nil
}

// ReserveMemory reports whether byteCount was added to r within timeout.
func (r *Reservation) ReserveMemory(byteCount int64, timeout time.Duration) (isReserved bool) {
	switch budget, account := r.budget, r.selectAccount(byteCount); {
	case !r.isIdentified:
		isReserved = budget.takeMemory(byteCount, budget.limitBytes)
	case Kind(account.Kind) < KindLarge && budget.takeMemory(byteCount, budget.limitBytes/unsharedDivisor):
		isReserved = true
	default:
		isReserved = r.reserveShare(account, byteCount, timeout)
	}
	if isReserved {
		r.byteCount += byteCount
	}
	return isReserved
}

// reserveShare also attributes to account what r already holds.
func (r *Reservation) reserveShare(account flow.MemoryAccount, byteCount int64, timeout time.Duration) bool {
	budget := r.budget
	request := flow.MemoryRequest{Account: account, ByteCount: r.byteCount + byteCount, Take: func(headroomBytes int64) bool {
		return budget.takeMemory(byteCount, budget.limitBytes-headroomBytes)
	}}
	if timeout > 0 {
		defer budget.waitingBytes.Add(-r.byteCount)
		if budget.waitingBytes.Add(r.byteCount) > budget.limitBytes/waitingDivisor {
			timeout = 0
		}
	}
	if !budget.shares.Reserve(budget.runtime, request, timeout) {
		return false
	}
	budget.shares.Release(r.account, r.sharedBytes)
	r.account, r.sharedBytes = account, request.ByteCount
	return true
}

// ReleaseMemory returns byteCount of r to its Budget.
func (r *Reservation) ReleaseMemory(byteCount int64) {
	if byteCount == 0 {
		return
	}
	r.budget.usedBytes.Add(-byteCount)
	if r.byteCount -= byteCount; r.sharedBytes > r.byteCount {
		r.budget.shares.Release(r.account, r.sharedBytes-r.byteCount)
		r.sharedBytes = r.byteCount
	}
}

// Release returns all of r to its Budget.
func (r *Reservation) Release() { r.ReleaseMemory(r.byteCount) }
