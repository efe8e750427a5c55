package extent

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	// A batch of targetBatchBytes does not wait for the one in flight. maxBatchBytes leaves room for one more small body in the largest append.
	targetBatchBytes = 512 << 10
	maxBatchBytes    = chunkPayloadBytes - smallBodyBytes
	// A batch of efficientBatchBytes or efficientBatchCount bodies costs little for each body. It is worth waking another
	// event loop for, so that no loop sends the bodies of all others, and it waits at most minOverlapDelay for the one in flight.
	efficientBatchBytes = 64 << 10
	efficientBatchCount = sched.EfficientBatchCount
	minOverlapDelay     = 4 * time.Millisecond
	// A smaller batch waits until the one in flight has taken overlapFactor times the mean latency.
	overlapFactor = 2
	// copyPollInterval is how often a write that is past its deadline checks isCopied.
	copyPollInterval = time.Millisecond
)

// batchedWrite is a small body that waits for its batch.
type batchedWrite struct {
	data      []byte
	scratch   [1]byte
	loopIndex int
	// wake is notified after mustFlush or isDone is set, and may be notified spuriously.
	wake              sched.Signal
	mustFlush, isDone atomic.Bool
	// isCopied is set once the batch no longer reads data. mustFlush is not set afterwards.
	isCopied atomic.Bool
	// offset counts payload bytes from address, the first record of the batch.
	address record.Address
	offset  int
	err     error
}

// batcher packs the small bodies of one class, from all event loops, into appends. A batch is sent once a loop has read all that
// is ready. A small one waits for the append in flight, so batches grow with the delay. See journal/extent-batching.md.
type batcher struct {
	appender *appender
	class    clustermap.VolumeClass
	// flushTask is flushBatch, bound once.
	flushTask func()

	mutex  sync.Mutex
	writes []*batchedWrite
	size   int
	// queuedAt is when the last of writes arrived.
	queuedAt time.Duration
	// sentCount numbers the batches. isInFlight and sentAt describe the last, so a batch that was overtaken holds nothing back.
	sentCount   uint64
	isInFlight  bool
	sentAt      time.Duration
	isScheduled bool
	pacer       sched.BatchPacer
}

// storeWrite returns true once write.data is stored, or write.err is set. At deadline it returns false. The batch
// then continues for its other writes, and still refers to write, but no longer reads write.data.
func (b *batcher) storeWrite(write *batchedWrite, deadline time.Duration) bool {
	write.isDone.Store(false)
	write.isCopied.Store(false)
	b.mutex.Lock()
	write.offset, b.queuedAt = b.size, b.appender.runtime.Now()
	b.writes, b.size = append(b.writes, write), b.size+len(write.data)
	if b.size >= maxBatchBytes {
		b.sendAndUnlock()
	} else {
		b.scheduleBatch(write.loopIndex, write)
		b.mutex.Unlock()
	}
	for runtime := b.appender.runtime; ; {
		timeout := sched.Forever
		if deadline != sched.Forever {
			timeout = max(deadline-runtime.Now(), copyPollInterval)
		}
		isAbandoned := !write.wake.Wait(timeout) && b.detachWrite(write)
		isDone := write.isDone.Load()
		if write.mustFlush.Swap(false) {
			runtime.GoOnLoop(b.flushTask)
		}
		if isDone || isAbandoned {
			return isDone
		}
	}
}

// detachWrite sends the batch of write if it is still queued, and reports whether write.data has been copied.
func (b *batcher) detachWrite(write *batchedWrite) bool {
	b.mutex.Lock()
	if slices.Contains(b.writes, write) {
		b.sendAndUnlock()
	} else {
		b.mutex.Unlock()
	}
	return write.isCopied.Load()
}

// isSendable requires b.mutex.
func (b *batcher) isSendable() bool {
	if b.size == 0 || !b.isInFlight || b.size >= targetBatchBytes {
		return b.size > 0
	}
	delay := minOverlapDelay
	if !b.isEfficient() {
		delay = max(delay, overlapFactor*b.appender.latency.getMean())
	}
	return b.appender.runtime.Now()-b.sentAt >= delay
}

// isEfficient requires b.mutex.
func (b *batcher) isEfficient() bool {
	return b.size >= efficientBatchBytes || len(b.writes) >= efficientBatchCount
}

// scheduleBatch has the batch sent if that is due: an efficient one by the event loop of sender, and another by the caller's, loopIndex. It requires b.mutex.
func (b *batcher) scheduleBatch(loopIndex int, sender *batchedWrite) {
	if b.isScheduled || !b.isSendable() {
		return
	}
	if b.isScheduled = true; sender.loopIndex == loopIndex || !b.isEfficient() {
		b.appender.runtime.GoOnLoop(b.flushTask)
		return
	}
	sender.mustFlush.Store(true)
	sender.wake.Notify()
}

func (b *batcher) flushBatch() {
	b.mutex.Lock()
	if delay := b.pacer.GetDelay(b.appender.runtime.Now()); delay > 0 && !b.isEfficient() {
		b.mutex.Unlock()
		b.appender.runtime.Sleep(delay)
		b.mutex.Lock()
	}
	if b.isScheduled = false; b.isSendable() {
		b.sendAndUnlock()
	} else {
		b.mutex.Unlock()
	}
}

func (b *batcher) sendAndUnlock() {
	writes, size, number := b.writes, b.size, b.sentCount+1
	b.writes, b.size = make([]*batchedWrite, 0, len(writes)), 0
	sentAt := b.appender.runtime.Now()
	b.sentCount, b.isInFlight, b.sentAt = number, true, sentAt
	b.pacer.RecordStart(sentAt, len(writes))
	b.mutex.Unlock()

	records := allocateRecords(size)
	for _, write := range writes {
		record.PutPayload(records.Bytes, write.offset, write.data)
		write.isCopied.Store(true)
	}
	b.appender.startUpload(&upload{class: b.class, records: records, bodyCount: len(writes), done: func(address record.Address, err error) {
		finishWrites(writes, address, err)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.pacer.RecordEnd(b.appender.runtime.Now()-sentAt, len(writes)+len(b.writes))
		if outageErr := b.appender.checkOutage(b.queuedAt); outageErr != nil {
			finishWrites(b.writes, record.Address{}, outageErr)
			b.writes, b.size = nil, 0
		}
		if b.isInFlight = b.isInFlight && b.sentCount != number; len(b.writes) > 0 {
			b.scheduleBatch(b.appender.runtime.GetLoopIndex(), b.writes[0])
		}
	}}, size)
}

func finishWrites(writes []*batchedWrite, address record.Address, err error) {
	for _, write := range writes {
		write.address, write.err = address, err
		write.isDone.Store(true)
		write.wake.Notify()
	}
}

func allocateRecords(payloadBytes int) *buffer.Buffer {
	return buffer.Allocate(int(record.GetCount(int64(payloadBytes))) * record.Size)
}
