package s3

import (
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// The ratios of MaxBufferedBytes to these parts of it:
const (
	// unsharedDivisor is for the part in which small requests are not attributed to their senders, and so take no mutex.
	unsharedDivisor = 4
	// waiterShareDivisor is for one account's new requests that wait for more memory.
	waiterShareDivisor = 8
	// waitingDivisor is for all requests that wait. If they could fill the budget, none would ever get its memory.
	waitingDivisor = 2
)

// The values of flow.MemoryAccount.Kind. Neither an access key's transfers, nor its listings, which one silent owner
// holds all together, nor the retries of its refused connections can take the memory of its other requests.
const (
	kindSmall uint8 = iota
	kindRefused
	// The sender of a handshake or of an unfinished head is unknown, and must not depend on the share of anonymous requests.
	kindHandshake
	kindHead
	kindLarge
	kindListing
)

// Estimates of the memory that a request holds, here and in the Store.
const (
	// requestBytes covers the stack and the state of any request in progress.
	requestBytes = 24 << 10
	// includedBufferBytes is the part of requestBytes for the buffers that a request keeps in its pool, and pairBytes is the size of a header in those.
	includedBufferBytes = 8 << 10
	pairBytes           = 48
	// maxReadBufferBytes is what the read of a large object holds, apart from the Store's bounded read-ahead.
	maxReadBufferBytes = 1 << 20
	// pieceBytes is the size of an object.Piece, and includedPieceCount is the number of those that requestBytes covers.
	pieceBytes         = 40
	includedPieceCount = 64
	// documentExpansionFactor is the ratio of an XML body's parsed size to its length.
	documentExpansionFactor = 8
	// deletionBytes covers the stack and the messages of one key's deletion in progress.
	deletionBytes = 16 << 10
	// smallRequestBytes is the largest reservation of kindSmall.
	smallRequestBytes = smallBodyBytes + readBufferBytes + requestBytes
)

// estimateMemory returns requestBytes, and more for a large head or response. The buffers of an earlier request count too, since r keeps them.
// The arena counts twice, because decoding the head makes copies.
func (r *request) estimateMemory() int64 {
	pairCount := cap(r.headers) + cap(r.query) + cap(r.userMetadata) + cap(r.signedHeaders)
	bufferBytes := 2*cap(r.arena) + pairBytes*pairCount + cap(r.response.values) + cap(r.response.document.text) + cap(r.logLine)
	return requestBytes + int64(max(0, bufferBytes-includedBufferBytes))
}

// memoryBudget bounds the estimated memory of the requests in flight.
type memoryBudget struct {
	limitBytes int64
	// waitingBytes is the part of usedBytes whose requests wait for more.
	usedBytes, waitingBytes atomic.Int64
	runtime                 sched.Runtime
	shares                  flow.MemoryShares
}

func (b *memoryBudget) takeMemory(byteCount, limitBytes int64) bool {
	if b.usedBytes.Add(byteCount) > limitBytes {
		b.usedBytes.Add(-byteCount)
		return false
	}
	return true
}

// reservation is one request's share of a memoryBudget.
type reservation struct {
	budget *memoryBudget
	// sharedBytes is the part of byteCount that budget.shares attributes to account.
	byteCount, sharedBytes int64
	// account is valid once isIdentified is set. All senders without verified credentials have the same access key.
	account                 flow.MemoryAccount
	isIdentified, isListing bool
	// followsRefusal is set if the connection's previous request was refused.
	followsRefusal bool
}

// identifySender returns errOverloaded if the memory that r already holds is beyond the share of key, which may be nil.
func (r *reservation) identifySender(key *clustermap.AccessKey, isListing bool) error {
	if r.isIdentified = true; key != nil {
		r.account.AccessKey = key.ID
	}
	if r.isListing = isListing; r.followsRefusal {
		r.account.Kind = kindRefused
	}
	if r.budget.usedBytes.Load() <= r.budget.limitBytes/unsharedDivisor {
		return nil
	}
	return r.grow(0)
}

// selectAccount returns the account of r once it has byteCount more.
func (r *reservation) selectAccount(byteCount int64) flow.MemoryAccount {
	account := r.account
	switch {
	case r.byteCount+byteCount <= smallRequestBytes:
	case r.isListing:
		account.Kind = kindListing
	default:
		account.Kind = kindLarge
	}
	return account
}

// grow charges byteCount to the budget until release. It waits for more than a small body's memory, so that a burst is not refused.
func (r *reservation) grow(byteCount int64) error {
	var timeout time.Duration
	if byteCount > smallBodyBytes && r.isIdentified {
		timeout = r.budget.shares.GetAdmissionTimeout(r.selectAccount(byteCount), int(r.budget.limitBytes/waiterShareDivisor/requestBytes))
	}
	if !r.reserveMemory(byteCount, timeout) {
		return errOverloaded
	}
	return nil
}

func (r *reservation) reserveMemory(byteCount int64, timeout time.Duration) (isReserved bool) {
	switch budget, account := r.budget, r.selectAccount(byteCount); {
	case !r.isIdentified:
		isReserved = budget.takeMemory(byteCount, budget.limitBytes)
	case account.Kind < kindLarge && budget.takeMemory(byteCount, budget.limitBytes/unsharedDivisor):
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
func (r *reservation) reserveShare(account flow.MemoryAccount, byteCount int64, timeout time.Duration) bool {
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

func (r *reservation) shrink(byteCount int64) {
	if byteCount == 0 {
		return
	}
	r.budget.usedBytes.Add(-byteCount)
	if r.byteCount -= byteCount; r.sharedBytes > r.byteCount {
		r.budget.shares.Release(r.account, r.sharedBytes-r.byteCount)
		r.sharedBytes = r.byteCount
	}
}

func (r *reservation) release() { r.shrink(r.byteCount) }

// requestMemory implements object.MemoryHolder.
type requestMemory request

func (m *requestMemory) ReserveMemory(byteCount int64, timeout time.Duration) bool {
	return m.memory.reserveMemory(byteCount, timeout)
}

func (m *requestMemory) ReleaseMemory(byteCount int64) { m.memory.shrink(byteCount) }

func (m *requestMemory) ReleaseBody() {
	m.payload.stopHashing()
	(*request)(m).releaseReceived()
}
