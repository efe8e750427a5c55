package metadata

import "tenure/internal/platform/sched"

// The work of patches is counted in the bytes that they read or allocate.
const (
	// slotWorkBytes is the work after which a group lets the others use its computation slot.
	slotWorkBytes = 1 << 20
	// maxGroupWorkBytes is the work after which a group starts no further patch, since it holds its key and every answer until it ends.
	// The work of expanding the document once comes on top of it, or a large one would commit a single patch after each load.
	maxGroupWorkBytes = 32 << 20
	// parsingWorkFactor is the ratio of the work of parsing a patch to its length.
	parsingWorkFactor = 8
	// reservationStepDivisor is the ratio of a document's memory to what is reserved beyond it, so that few allocations take the cache's mutex.
	reservationStepDivisor = 32
)

// patchMeter implements jsonpatch.Meter for one group, which holds one of slots.
type patchMeter struct {
	document *cachedDocument
	slots    *sched.Semaphore
	// workBytes was yieldedBytes when the group last took its slot.
	workBytes, yieldedBytes int
	// expansionBytes is the document's memory before the group's first patch, which includes the estimate for expanding it.
	expansionBytes int64
}

func (m *patchMeter) ReserveMemory(totalBytes int64) bool {
	neededBytes := m.document.addOverhead(totalBytes)
	return neededBytes <= m.document.memoryBytes || m.document.cache.growDocument(m.document, neededBytes+neededBytes/reservationStepDivisor) == nil
}

// isGroupExhausted reports whether the group must leave its remaining patches to the next.
func (m *patchMeter) isGroupExhausted() bool {
	return int64(m.workBytes) >= maxGroupWorkBytes+m.expansionBytes
}

func (m *patchMeter) AddWork(byteCount int) {
	if m.workBytes += byteCount; m.workBytes-m.yieldedBytes >= slotWorkBytes {
		m.yieldedBytes = m.workBytes
		m.slots.Release(1)
		m.slots.Acquire(1, sched.Forever)
	}
}
