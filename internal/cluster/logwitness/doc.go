// Package logwitness keeps copies of an owner's latest log batches on storage servers (R35).
//
// The cluster witnesses of package witness can only be told of a put after it has succeeded, which is a third
// sync in series. A copy is synced beside the put instead. It lets a seal put the batch again if the backend
// was rolled back before the cluster witnesses had heard of it, and is dropped once they have.
//
// Client is the side of a metadata server: it selects the log witnesses of its log, sends them the copies, and reads
// those of a log that it seals. Package commitlog decides which batches are copied. Serve is the side of a storage server.
//
// # Threads
//
// An append stays on the storage server's event loop: the handler adds it to the next frame, and one task writes
// the frames in turn. Loading, reads and the release of idle logs run in goroutines. No mutex is held across a wait.
package logwitness

// Options sizes the journal of a log witness. All nodes of a cluster use the same.
type Options struct {
	// SegmentBytes is a power of two, and at least four blocks. It is part of the journal's format.
	SegmentBytes int
	// MaxSegmentCount limits the journal's file. A witness refuses copies while each segment has one that is not observed.
	MaxSegmentCount int
}

// GetDefaultOptions returns the production Options.
func GetDefaultOptions() Options { return Options{SegmentBytes: 1 << 20, MaxSegmentCount: 128} }

// GetMaxBatchBytes returns the size of the largest batch that is copied.
func (o Options) GetMaxBatchBytes() int { return o.SegmentBytes / 4 }

// GetMaxUnobservedBytes limits the copies that one log has on a witness, and so the reply to a seal.
func (o Options) GetMaxUnobservedBytes() int { return 8 * o.SegmentBytes }
