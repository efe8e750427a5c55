package extent

import "time"

// Options holds the tunables of a Client.
type Options struct {
	// MemoryBytes limits the buffers of the bodies that are being written, and of read-ahead. See memoryBudgets.
	MemoryBytes int64
	// CacheBytes limits the cache of bodies. 0 disables it. See journal/body-cache.md.
	CacheBytes int64
	// StreamDepth is the number of 1 MiB appends or reads that one large body keeps in flight.
	StreamDepth int
	// MaxPieceBytes is how much of a large body goes to one volume.
	MaxPieceBytes int64
	// OperationTimeout limits one append or read with its retries and the wait for an open volume, and a wait for memory.
	// A chunk that keeps advancing on a slow link extends it.
	OperationTimeout time.Duration
	// MayUseHeadroom lets writes use the space that full servers keep for relocation. Only the
	// collector sets it, since a cluster whose clients use it up cannot free space. See journal/space-collection.md.
	MayUseHeadroom bool
	// LeaseHolderName is the node name of a gateway, and otherwise empty. It lets the read leases of downloads outlast a pause of the process.
	LeaseHolderName string
	// AlwaysForwards forwards batches of any size without congestion, so that tests reach that path. It is off
	// because it adds a round trip to each write, and no configuration sets it. See journal/forwarded-appends.md.
	AlwaysForwards bool
}

// GetDefaultOptions returns the options for production.
func GetDefaultOptions() Options {
	return Options{MemoryBytes: 2 << 30, CacheBytes: 256 << 20, StreamDepth: 6, MaxPieceBytes: 64 << 20, OperationTimeout: 10 * time.Second}
}

// Statistics is a snapshot of a Client's counters and gauges.
type Statistics struct {
	// Counters.
	WriteCount       uint64 // Bodies.
	WriteBytes       uint64
	AppendCount      uint64 // Batches and chunks, each sent to every replica of a volume.
	AppendBytes      uint64 // Includes checksums and padding.
	AppendRetryCount uint64
	ForwardedCount   uint64 // The part of AppendCount that was sent to one replica, for all.
	ReadCount        uint64 // Calls to storage servers.
	ReadRetryCount   uint64
	CacheHitCount    uint64
	CacheMissCount   uint64

	// Gauges.
	CacheBytes     int64
	AvoidedServers int64
}
