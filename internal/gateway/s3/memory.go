package s3

import (
	"time"

	"tenure/internal/gateway/admission"
)

// Estimates of the memory that a request holds beside admission.RequestBytes.
const (
	// includedBufferBytes is the part of that for the buffers that a request keeps in its pool, and pairBytes is the size of a header in those.
	includedBufferBytes = 8 << 10
	pairBytes           = 48
	// maxReadBufferBytes is what the read of a large object holds, apart from the store's bounded read-ahead.
	maxReadBufferBytes = 1 << 20
	// pieceBytes is the size of an object.Piece, and includedPieceCount is the number of those that admission.RequestBytes covers.
	pieceBytes         = 40
	includedPieceCount = 64
	// documentExpansionFactor is the ratio of an XML body's parsed size to its length.
	documentExpansionFactor = 8
)

// estimateMemory returns admission.RequestBytes, and more for a large head or response. The buffers of an earlier request count too, since r keeps them.
// The arena counts twice, because decoding the head makes copies.
func (r *request) estimateMemory() int64 {
	pairCount := cap(r.headers) + cap(r.query) + cap(r.userMetadata) + cap(r.fieldValues)/2
	bufferBytes := 2*cap(r.arena) + pairBytes*pairCount + cap(r.response.values) + cap(r.response.document.text) + cap(r.logLine)
	return admission.RequestBytes + int64(max(0, bufferBytes-includedBufferBytes))
}

// admitMemory selects the sender's shares for r. followsRefusal is set if the connection's previous request was refused.
func (r *request) admitMemory(followsRefusal bool) error {
	smallKind, largeKind := admission.KindSmall, admission.KindLarge
	if followsRefusal {
		smallKind = admission.KindRefused
	}
	if r.operation.permission == permitList {
		largeKind = admission.KindListing
	} else if r.operation.isSTS() {
		smallKind, largeKind = admission.KindTokenExchange, admission.KindTokenExchange
		if budget := r.server.service.GetMemoryBudget(); r.server.tokenExchanges.AbortOverdue(budget) {
			budget.WaitForHeadroom("", smallKind)
		}
	}
	return r.api.AdmitMemory(smallKind, largeKind)
}

// requestMemory implements object.MemoryHolder.
type requestMemory request

func (m *requestMemory) ReserveMemory(byteCount int64, timeout time.Duration) bool {
	return m.api.Memory.ReserveMemory(byteCount, timeout)
}

func (m *requestMemory) ReleaseMemory(byteCount int64) { m.api.Memory.ReleaseMemory(byteCount) }

func (m *requestMemory) ReleaseBody() {
	m.payload.stopHashing()
	(*request)(m).releaseReceived()
}
