package s3

import (
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// The ratios of MaxBufferedBytes to the part that only small requests may use, and to the part for one access key's requests that wait for more.
const (
	smallShareDivisor  = 8
	waiterShareDivisor = 8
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
	// documentExpansionFactor is the ratio of an XML body's parsed size to its length.
	documentExpansionFactor = 8
	// deletionBytes covers the stack and the messages of one key's deletion in progress.
	deletionBytes = 16 << 10
	// smallRequestBytes is the largest reservation that may use the last part of
	// MaxBufferedBytes, so that large transfers cannot starve small requests.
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
	usedBytes  atomic.Int64
	runtime    sched.Runtime
	// shares omits the small requests that find the budget at most half full, which thus take no mutex.
	shares flow.MemoryShares
}

func (b *memoryBudget) takeMemory(byteCount, limitBytes int64) bool {
	if b.usedBytes.Add(byteCount) > limitBytes {
		b.usedBytes.Add(-byteCount)
		return false
	}
	return true
}

// reservation is one request's share of a memoryBudget. It implements object.MemoryHolder.
type reservation struct {
	budget *memoryBudget
	// sharedBytes is the part of byteCount that budget.shares attributes to account.
	byteCount, sharedBytes int64
	// account is valid once isIdentified is set. All senders without verified credentials have the same one.
	account      flow.MemoryAccount
	isIdentified bool
	// followsRefusal gives the request the limit of a large one, so that the waiting requests of a flood cannot starve other clients.
	followsRefusal bool
}

// identifySender returns errOverloaded if the memory that r already holds is beyond the share of key, which may be nil.
func (r *reservation) identifySender(key *clustermap.AccessKey, isListing bool) error {
	if r.isIdentified = true; key != nil {
		r.account = flow.MemoryAccount{AccessKey: key.ID, IsListing: isListing}
	}
	if r.budget.usedBytes.Load() <= r.budget.limitBytes/2 {
		return nil
	}
	return r.grow(0)
}

// grow charges byteCount to the budget until release. It waits for more than a small body's memory, so that a burst is not refused.
func (r *reservation) grow(byteCount int64) error {
	var timeout time.Duration
	if byteCount > smallBodyBytes && r.isIdentified {
		timeout = r.budget.shares.GetAdmissionTimeout(r.account, int(r.budget.limitBytes/waiterShareDivisor/requestBytes))
	}
	if !r.ReserveMemory(byteCount, timeout) {
		return errOverloaded
	}
	return nil
}

func (r *reservation) ReserveMemory(byteCount int64, timeout time.Duration) (isReserved bool) {
	budget, limitBytes, isLarge := r.budget, r.budget.limitBytes, r.byteCount+byteCount > smallRequestBytes
	if isLarge || r.followsRefusal {
		limitBytes -= limitBytes / smallShareDivisor
	}
	switch {
	case !r.isIdentified:
		isReserved = budget.takeMemory(byteCount, limitBytes)
	case !isLarge && budget.takeMemory(byteCount, budget.limitBytes/2):
		isReserved = true
	default:
		isReserved = r.reserveShare(byteCount, limitBytes, timeout)
	}
	if isReserved {
		r.byteCount += byteCount
	}
	return isReserved
}

// reserveShare also attributes to the access key what r already holds.
func (r *reservation) reserveShare(byteCount, limitBytes int64, timeout time.Duration) bool {
	budget := r.budget
	request := flow.MemoryRequest{Account: r.account, ByteCount: r.byteCount - r.sharedBytes + byteCount, Take: func(headroomBytes int64) bool {
		return budget.takeMemory(byteCount, limitBytes-headroomBytes)
	}}
	if !budget.shares.Reserve(budget.runtime, request, timeout) {
		return false
	}
	r.sharedBytes += request.ByteCount
	return true
}

func (r *reservation) ReleaseMemory(byteCount int64) { r.shrink(byteCount) }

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
