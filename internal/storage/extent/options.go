package extent

import "time"

// Options holds the tunables of a Client.
type Options struct {
	// While a batch is in flight, bodies accumulate until it finishes, until they reach TargetBatchBytes,
	// or until one arrives more than OverlapDelay after it was sent. See journal/run-to-completion.md.
	OverlapDelay     time.Duration
	TargetBatchBytes int
	// MaxArrivingBytes limits the memory of bodies that are arriving quickly. See stagingArea.
	MaxArrivingBytes int64
	// MaxSlowBytes limits the memory of bodies that are arriving slowly. Each holds at most 1 MiB of it.
	MaxSlowBytes int64
	// MaxBatchedBytes limits the memory of small bodies that have arrived and are being written.
	MaxBatchedBytes int64
	// MaxStreamedBytes limits the memory of the chunks of large bodies that have arrived and are being written.
	MaxStreamedBytes int64
	// StreamWindowBytes limits the part of that memory that has been sent and not
	// acknowledged. It keeps disk queues short, so that overload causes no timeouts.
	StreamWindowBytes int64
	// MaxReadAheadBytes limits the read-ahead of large bodies.
	MaxReadAheadBytes int64
	// StreamDepth is the number of 1 MiB appends or reads that one large body keeps in flight.
	StreamDepth int
	// MaxPieceBytes is how much of a large body goes to one volume.
	MaxPieceBytes int64
	// AdmissionTimeout limits the wait for memory, after which a write fails with rpc.ErrOverloaded.
	AdmissionTimeout time.Duration
	// OperationTimeout limits one append or read, with its retries and the wait for an open volume.
	OperationTimeout time.Duration
	// CallTimeout limits one call to a storage server.
	CallTimeout time.Duration
	// An append or read is repeated elsewhere after a multiple of the recent mean
	// latency, but no sooner than its minimum and no later than MaxHedgeDelay.
	MinAppendHedgeDelay time.Duration
	MinReadHedgeDelay   time.Duration
	MaxHedgeDelay       time.Duration
	// CacheBytes limits the cache of small bodies. 0 disables it. See journal/body-cache.md.
	CacheBytes int64
	// MayUseHeadroom lets writes use the space that full servers keep for relocation. Only the
	// collector sets it, since a cluster whose clients use it up cannot free space. See journal/space-collection.md.
	MayUseHeadroom bool
}

// GetDefaultOptions returns the options for production.
func GetDefaultOptions() Options {
	return Options{
		OverlapDelay:        4 * time.Millisecond,
		TargetBatchBytes:    512 << 10,
		MaxArrivingBytes:    256 << 20,
		MaxSlowBytes:        1 << 30,
		MaxBatchedBytes:     256 << 20,
		MaxStreamedBytes:    512 << 20,
		StreamWindowBytes:   16 << 20,
		MaxReadAheadBytes:   128 << 20,
		StreamDepth:         6,
		MaxPieceBytes:       64 << 20,
		AdmissionTimeout:    2 * time.Second,
		OperationTimeout:    10 * time.Second,
		CallTimeout:         3 * time.Second,
		MinAppendHedgeDelay: 50 * time.Millisecond,
		MinReadHedgeDelay:   10 * time.Millisecond,
		MaxHedgeDelay:       400 * time.Millisecond,
		CacheBytes:          256 << 20,
	}
}

// Statistics is a snapshot of a Client's counters and gauges.
type Statistics struct {
	// Counters.
	WriteCount       uint64 // Bodies.
	WriteBytes       uint64
	AppendCount      uint64 // Batches and chunks, each sent to two servers.
	AppendBytes      uint64 // Includes checksums and padding.
	AppendRetryCount uint64
	ReadCount        uint64 // Calls to storage servers.
	ReadRetryCount   uint64
	CacheHitCount    uint64
	CacheMissCount   uint64

	// Gauges.
	CacheBytes     int64
	AvoidedServers int64
}
