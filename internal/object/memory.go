package object

import "time"

// MemoryHolder is a Client whose request has a memory budget. Only the request's task may call it.
type MemoryHolder interface {
	// ReserveMemory reports whether byteCount was charged to the request within timeout. It stays charged until ReleaseMemory, or the end of the request.
	ReserveMemory(byteCount int64, timeout time.Duration) bool
	ReleaseMemory(byteCount int64)
	// ReleaseBody frees the bytes of the request's Body, which must not be used again.
	ReleaseBody()
}

// ListEntryBytes estimates the memory of one entry of a listing: its candidates from all owners, and its XML.
const ListEntryBytes = 4 << 10
