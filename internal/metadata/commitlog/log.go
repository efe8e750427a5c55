package commitlog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/platform/sched"
)

// ErrFenced means that the incarnation has ended. A decision that was waiting may or may not be replayed.
var ErrFenced = errors.New("incarnation is fenced")

// ErrBatchFull means that the open batch has no room for a record. Nothing was appended.
var ErrBatchFull = errors.New("the open log batch is full")

const (
	// maxBatchRecordBytes leaves room in one backend value for a header with the checkpoints of 16,384 shards.
	maxBatchRecordBytes = backend.MaxValueBytes - 4<<20
	// maxPendingBytes bounds the records that the next renewal of the lease waits for (R4).
	maxPendingBytes = 4 << 20
	// maxWaiterCount bounds the memory of the requests that wait for a commit or a fence get.
	maxWaiterCount = 1 << 16
)

// Options tunes a Log.
type Options struct {
	// RenewalInterval is the longest time between batches, which renew the lease.
	RenewalInterval time.Duration
	// MaxConcurrentPuts limits the batches that are being put.
	MaxConcurrentPuts int
	// OverlapDelay is the age from which an uncommitted batch no longer holds back the next. No timer enforces it.
	OverlapDelay time.Duration
	// RecordCommit, if set, runs a round of the cluster witnesses of current (R35), which is nil without LogWitnesses. It blocks for a bounded time.
	RecordCommit func(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool)
	// ProtectCommit is set with RecordCommit, and replaces it for a round on which answers wait. After an error they wait for another call.
	ProtectCommit func(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool, err error)
	// LogWitnesses, if set, spares most batches that round. It requires RecordCommit.
	LogWitnesses *logwitness.Client
}

// GetDefaultOptions returns the options for a lease of 2 s.
func GetDefaultOptions() Options {
	return Options{
		RenewalInterval:   250 * time.Millisecond,
		MaxConcurrentPuts: 2,
		OverlapDelay:      4 * time.Millisecond,
	}
}

// Statistics is a snapshot of a Log's counters.
type Statistics struct {
	CommittedSequence uint64
	RecordCount       uint64
	AppendedBytes     uint64
	FenceCheckCount   uint64
	WaiterCount       int
	// UnprotectedCount counts the waiters of batches that were released without protection, and such seals and changes of the whole process (R35).
	// RoundCount counts the calls of RecordCommit and ProtectCommit.
	UnprotectedCount, RoundCount uint64
	// RoundErr is set while answers wait for another round after one that has failed.
	RoundErr error
	// CommitLatency is the recent mean time of a put plus a fence get.
	CommitLatency time.Duration
}

// Waiter receives nil once its answer may be sent, or ErrFenced. It must not block.
type Waiter func(error)

// pendingBatch is a batch that is open, or is not yet released.
type pendingBatch struct {
	records     []byte
	waiters     []Waiter
	replayStart uint64
	// required is set once the batch must be written, even if it has no records.
	required bool
	written  bool
	// needsProtection is false for a batch on which no answer and no copy depends. copyLateTime is set with written.
	needsProtection bool
	copyState       copyState
	copyLateTime    time.Duration
}

// Log is the writer of one incarnation's log. It is safe for concurrent use.
type Log struct {
	runtime     sched.Runtime
	store       backend.Backend
	incarnation clustermap.IncarnationID
	partition   backend.Partition
	options     Options
	logger      *slog.Logger
	// ctx ends when the incarnation is fenced.
	ctx    context.Context
	cancel context.CancelFunc
	// These change under the mutex, and are read for every request without it.
	appendedBytes atomic.Uint64
	isOverloaded  atomic.Bool

	mutex sync.Mutex
	// writtenPrefix is the highest n such that batches 1..n have all been put.
	writtenPrefix uint64
	// released is the last batch whose waiters have moved to unchecked. It is at most writtenPrefix.
	released uint64
	// pending[i] is batch released+1+i. The last element is the open batch.
	pending []*pendingBatch
	// spare is the next open batch. It has the buffers of a written one, which are still in the processor's cache.
	spare *pendingBatch
	// unchecked holds the waiters that need only a fence get that has not yet started.
	unchecked []Waiter
	// hold, unless it is nil, keeps unchecked from the fence gets.
	hold *Hold
	// dueSequence is the last batch that the lease needs committed, although it may not be released.
	dueSequence uint64
	protection  protection
	sharing     checkSharing
	// writtenReplayStart and committedReplayStart are from the headers of batches writtenPrefix and committed.
	writtenReplayStart, committedReplayStart uint64
	committed                                uint64
	table                                    []Checkpoint // Sorted by Shard.
	tableSequence                            uint64
	pendingBytes, putCount                   int
	writerStarting, checkerRunning           bool
	lastPutTime, putLatency, checkLatency    time.Duration
	statistics                               Statistics
	pacer                                    sched.BatchPacer
	// awaitedSequence is the highest argument of WaitForCommit, and awaitedChanged wakes waitForPacer for it.
	awaitedSequence uint64
	awaitedChanged  sched.Signal
}

// Start returns the log of incarnation, and renews its lease until ctx ends or it is fenced.
func Start(ctx context.Context, runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, options Options, logger *slog.Logger) *Log {
	log := &Log{
		runtime: runtime, store: store, incarnation: incarnation, partition: getPartition(incarnation), options: options, logger: logger,
		pending: []*pendingBatch{{}}, spare: &pendingBatch{}, protection: protection{copyEnded: runtime.NewSignal()}, awaitedChanged: runtime.NewSignal(),
		sharing: checkSharing{released: runtime.NewSignal()},
	}
	log.ctx, log.cancel = context.WithCancel(ctx)
	log.startRenewal()
	log.startTruncation()
	runtime.Go(log.recordStart)
	return log
}

// GetContext returns a context that ends when the log is fenced or stopped.
func (l *Log) GetContext() context.Context { return l.ctx }

// Append adds a decision to the open batch and returns the batch's sequence. It
// calls waiter from another goroutine once the batch is committed (R4). If it
// returns an error, it never calls waiter.
func (l *Log) Append(shard clustermap.ShardID, payload []byte, waiter Waiter) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return 0, ErrFenced
	}
	open := l.getOpenBatch()
	previousSize := len(open.records)
	if previousSize+len(payload) > maxBatchRecordBytes {
		return 0, ErrBatchFull
	}
	open.records = appendRecord(open.records, shard, payload)
	open.waiters = append(open.waiters, waiter)
	l.pendingBytes += len(open.records) - previousSize
	l.appendedBytes.Add(uint64(len(open.records) - previousSize))
	l.statistics.RecordCount++
	l.addWaiters(1)
	l.requireOpenBatch()
	return l.getOpenSequence(), nil
}

// Confirm calls waiter once batch sequence is committed and protected, and a fence get that
// started after this call has returned absent (R5). sequence is 0, or a result
// of Append or SetCheckpoint.
func (l *Log) Confirm(sequence uint64, waiter Waiter) {
	l.mutex.Lock()
	if l.ctx.Err() != nil {
		l.mutex.Unlock()
		waiter(ErrFenced)
		return
	}
	defer l.mutex.Unlock()
	l.addWaiters(1)
	if sequence > l.released {
		target := l.pending[sequence-l.released-1]
		target.waiters = append(target.waiters, waiter)
		return
	}
	l.unchecked = append(l.unchecked, waiter)
	l.startChecker()
}

// WaitForCommit is the blocking form of Confirm. A handoff makes several such calls in series, so the pacer does not delay batch sequence.
func (l *Log) WaitForCommit(sequence uint64) (err error) {
	l.mutex.Lock()
	l.awaitedSequence = max(l.awaitedSequence, sequence)
	l.mutex.Unlock()
	l.awaitedChanged.Notify()
	done := l.runtime.NewSignal()
	l.Confirm(sequence, func(result error) {
		err = result
		done.Notify()
	})
	done.Wait(sched.Forever)
	return err
}

// GetOpenSequence returns the lowest sequence that a later Append can return.
func (l *Log) GetOpenSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getOpenSequence()
}

// SetCheckpoint replaces a shard's checkpoint, and returns the batch that will record it.
// A shard needs a checkpoint before its first Append.
func (l *Log) SetCheckpoint(checkpoint Checkpoint) uint64 { return l.setCheckpoint(checkpoint, false) }

// setCheckpoint requires, if isObserved, that a round has started after the puts of the checkpoint's index, and has succeeded.
func (l *Log) setCheckpoint(checkpoint Checkpoint, isObserved bool) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, found := findCheckpoint(l.table, checkpoint.Shard); found {
		l.table[index] = checkpoint
	} else {
		// No earlier batch has a decision of this shard, and nothing has kept those batches from truncation (R7).
		checkpoint.ReplayStart = max(checkpoint.ReplayStart, l.getOpenSequence())
		l.table = slices.Insert(l.table, index, checkpoint)
	}
	if l.tableSequence = l.getOpenSequence(); !isObserved {
		l.protection.indexSequence = l.tableSequence
	}
	l.requireOpenBatch()
	return l.tableSequence
}

// RemoveCheckpoint forgets a shard that a published map has moved away.
func (l *Log) RemoveCheckpoint(shard clustermap.ShardID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, found := findCheckpoint(l.table, shard); found {
		l.table = slices.Delete(l.table, index, index+1)
		l.tableSequence, l.protection.indexSequence = l.getOpenSequence(), l.getOpenSequence()
	}
}

// IsOverloaded reports whether the caller must refuse new requests. Append and Confirm do not.
func (l *Log) IsOverloaded() bool { return l.isOverloaded.Load() }

func (l *Log) addWaiters(count int) {
	l.statistics.WaiterCount += count
	if isOverloaded := l.pendingBytes > maxPendingBytes || l.statistics.WaiterCount > maxWaiterCount; isOverloaded != l.isOverloaded.Load() {
		l.isOverloaded.Store(isOverloaded)
	}
}

// GetAppendedBytes returns the size of all records so far.
func (l *Log) GetAppendedBytes() uint64 { return l.appendedBytes.Load() }

// GetStatistics returns the log's counters.
func (l *Log) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := l.statistics
	statistics.CommittedSequence, statistics.AppendedBytes, statistics.CommitLatency = l.committed, l.appendedBytes.Load(), l.putLatency+l.checkLatency
	if witnesses := l.options.LogWitnesses; witnesses != nil {
		statistics.UnprotectedCount += witnesses.GetUnprotectedCount()
	}
	return statistics
}

// Stop ends the log, and gives every waiter ErrFenced (R6).
func (l *Log) Stop() {
	l.mutex.Lock()
	l.cancel()
	waiters := l.unchecked
	l.unchecked = nil
	for _, pending := range l.pending {
		waiters = append(waiters, pending.waiters...)
		pending.waiters = nil
	}
	l.mutex.Unlock()
	notifyWaiters(waiters, ErrFenced)
}

func notifyWaiters(waiters []Waiter, err error) {
	for _, waiter := range waiters {
		waiter(err)
	}
}

func (l *Log) getOpenBatch() *pendingBatch { return l.pending[len(l.pending)-1] }

func (l *Log) getOpenSequence() uint64 { return l.released + uint64(len(l.pending)) }

// findCheckpoint requires table to be sorted by Shard.
func findCheckpoint(table []Checkpoint, shard clustermap.ShardID) (int, bool) {
	return slices.BinarySearchFunc(table, shard, func(checkpoint Checkpoint, shard clustermap.ShardID) int {
		return cmp.Compare(checkpoint.Shard, shard)
	})
}
