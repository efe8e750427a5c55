package extent

import (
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
	// A batch of minHandoverBytes is worth waking another event loop for, so that no loop sends the bodies of all others.
	minHandoverBytes = 64 << 10
	// A batch in flight holds back the next for at most overlapFactor times the mean latency, or minOverlapDelay.
	overlapFactor   = 2
	minOverlapDelay = 4 * time.Millisecond
)

// batchedWrite is a small body that waits for its batch.
type batchedWrite struct {
	data      []byte
	scratch   [1]byte
	loopIndex int
	// wake is notified after mustFlush or isDone is set, and may be notified spuriously.
	wake              sched.Signal
	mustFlush, isDone atomic.Bool
	// offset counts payload bytes from address, the first record of the batch.
	address record.Address
	offset  int
	err     error
}

// batcher packs the small bodies of one class into appends. It keeps one append in flight, so batches
// grow with the delay of the storage servers. A batch is sent from the event loop of its first
// body, once that loop has read all that is ready. See journal/extent-batching.md.
type batcher struct {
	appender *appender
	class    clustermap.VolumeClass
	// flushTask is flushBatch, bound once.
	flushTask func()
	holdEnded sched.Signal

	mutex  sync.Mutex
	writes []*batchedWrite
	size   int
	// sentCount numbers the batches. isInFlight and sentAt describe the last, so a batch that was overtaken holds nothing back.
	sentCount   uint64
	isInFlight  bool
	sentAt      time.Duration
	isScheduled bool
	// expectedCount is the number of bodies that were in progress when the last batch ended, up to maxExpectedCount. isHeld is set while flushBatch waits for as many.
	expectedCount int
	isHeld        bool
}

// storeWrite returns once write.data is stored, or write.err is set.
func (b *batcher) storeWrite(write *batchedWrite) {
	write.isDone.Store(false)
	b.mutex.Lock()
	write.offset = b.size
	b.writes, b.size = append(b.writes, write), b.size+len(write.data)
	if b.isHeld && !b.expectsWrites() {
		b.isHeld = false
		b.holdEnded.Notify()
	}
	if b.size >= maxBatchBytes {
		b.sendAndUnlock()
	} else {
		b.scheduleBatch(write.loopIndex, write)
		b.mutex.Unlock()
	}
	for isDone := false; !isDone; {
		write.wake.Wait(sched.Forever)
		if isDone = write.isDone.Load(); write.mustFlush.Swap(false) {
			b.appender.runtime.GoOnLoop(b.flushTask)
		}
	}
}

// isSendable requires b.mutex.
func (b *batcher) isSendable() bool {
	if b.size == 0 || !b.isInFlight || b.size >= targetBatchBytes {
		return b.size > 0
	}
	if experimentFixedOverlap {
		return b.appender.runtime.Now()-b.sentAt >= minOverlapDelay
	}
	return b.appender.runtime.Now()-b.sentAt >= max(minOverlapDelay, overlapFactor*b.appender.latency.getMean())
}

// scheduleBatch has the event loop of sender send the batch, if that is due. It requires b.mutex, and runs on the loop loopIndex.
func (b *batcher) scheduleBatch(loopIndex int, sender *batchedWrite) {
	if b.isScheduled || !b.isSendable() {
		return
	}
	if b.isScheduled = true; sender.loopIndex == loopIndex || b.size < minHandoverBytes {
		b.appender.runtime.GoOnLoop(b.flushTask)
		return
	}
	sender.mustFlush.Store(true)
	sender.wake.Notify()
}

// expectsWrites requires b.mutex. The writes of a replaced key follow one another, so waiting would only slow them.
func (b *batcher) expectsWrites() bool {
	return b.class != clustermap.ClassVolatile && len(b.writes) < b.expectedCount && b.size < smallBodyBytes
}

func (b *batcher) flushBatch() {
	b.mutex.Lock()
	if remaining := b.sentAt + experimentHold - b.appender.runtime.Now(); remaining > 0 && b.expectsWrites() {
		b.isHeld = true
		b.mutex.Unlock()
		b.holdEnded.Wait(remaining)
		b.mutex.Lock()
		b.isHeld = false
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
	b.sentCount, b.isInFlight, b.sentAt = number, true, b.appender.runtime.Now()
	b.mutex.Unlock()

	records := allocateRecords(size)
	for _, write := range writes {
		record.PutPayload(records.Bytes, write.offset, write.data)
	}
	b.appender.startUpload(&upload{class: b.class, records: records, bodyCount: len(writes), done: func(address record.Address, err error) {
		for _, write := range writes {
			write.address, write.err = address, err
			write.isDone.Store(true)
			write.wake.Notify()
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.expectedCount = min(len(writes)+len(b.writes), experimentExpectedCount)
		if b.isInFlight = b.isInFlight && b.sentCount != number; len(b.writes) > 0 {
			b.scheduleBatch(b.appender.runtime.GetLoopIndex(), b.writes[0])
		}
	}}, size)
}

func allocateRecords(payloadBytes int) *buffer.Buffer {
	return buffer.Allocate(int(record.GetCount(int64(payloadBytes))) * record.Size)
}
