package s3

import "sync/atomic"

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
	// listEntryBytes covers one entry's candidates from all owners, and its XML.
	listEntryBytes = 4 << 10
	// deletionBytes covers the stack and the messages of one key's deletion in progress.
	deletionBytes = 16 << 10
	// smallRequestBytes is the largest reservation that may use the last quarter of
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
}

// reservation is one request's share of a memoryBudget.
type reservation struct {
	budget    *memoryBudget
	byteCount int64
	// followsRefusal keeps the request out of the last quarter too, so that the waiting requests of a flood cannot starve other clients.
	followsRefusal bool
}

// grow charges byteCount to the budget until release.
func (r *reservation) grow(byteCount int64) error {
	limit := r.budget.limitBytes
	if r.byteCount+byteCount > smallRequestBytes || r.followsRefusal {
		limit -= limit / 4
	}
	if r.budget.usedBytes.Add(byteCount) > limit {
		r.budget.usedBytes.Add(-byteCount)
		return errOverloaded
	}
	r.byteCount += byteCount
	return nil
}

func (r *reservation) shrink(byteCount int64) {
	if byteCount != 0 {
		r.budget.usedBytes.Add(-byteCount)
		r.byteCount -= byteCount
	}
}

func (r *reservation) release() { r.shrink(r.byteCount) }
