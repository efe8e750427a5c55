package extent

import (
	"slices"
	"sync"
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
	efficientBatchCount = 16
	minOverlapDelay     = 4 * time.Millisecond
	// The pacer counts a batch as at least one request for each pacedRequestBytes.
	pacedRequestBytes = 8 << 10
	// A smaller batch waits until the one in flight has taken overlapFactor times the mean latency.
	overlapFactor = 2
)

// batcher packs the small bodies of one class, from all event loops, into appends. A batch is sent once a loop has read all that
// is ready. A small one waits for the append in flight, so batches grow with the delay. See journal/extent-batching.md.
type batcher struct {
	client   *Client
	appender *appender
	class    clustermap.VolumeClass
	// flushTask is flushBatch, bound once.
	flushTask func()

	mutex sync.Mutex
	// groups is the open batch, which has writeCount bodies of size bytes together.
	groups           []*writeGroup
	writeCount, size int
	// queuedAt is when the last of them arrived.
	queuedAt time.Duration
	// sentCount numbers the batches. isInFlight and sentAt describe the last, so a batch that was overtaken holds nothing back.
	sentCount   uint64
	isInFlight  bool
	sentAt      time.Duration
	isScheduled bool
	pacer       sched.BatchPacer
}

// addWrite appends write to the open batch. It never waits.
func (b *batcher) addWrite(write *batchedWrite) {
	runtime := b.appender.runtime
	loopIndex := runtime.GetLoopIndex()
	b.mutex.Lock()
	group := b.selectGroup(loopIndex, write.deadline)
	if int64(write.deadline) < group.deadline.Load() {
		group.deadline.Store(int64(write.deadline))
		group.wake.Notify()
	}
	write.offset, b.queuedAt = b.size, runtime.Now()
	group.writes, b.writeCount, b.size = append(group.writes, *write), b.writeCount+1, b.size+len(write.data)
	if b.size >= maxBatchBytes {
		b.sendAndUnlock()
	} else {
		b.scheduleBatch(loopIndex, group)
		b.mutex.Unlock()
	}
}

// selectGroup returns the open batch's group for loopIndex, and starts one with deadline if there is none. It requires b.mutex.
func (b *batcher) selectGroup(loopIndex int, deadline time.Duration) *writeGroup {
	for _, group := range b.groups {
		if group.loopIndex == loopIndex {
			return group
		}
	}
	group := b.client.groupPool.Get().(*writeGroup)
	group.batcher, group.loopIndex, b.groups = b, loopIndex, append(b.groups, group)
	group.deadline.Store(int64(deadline))
	b.appender.runtime.GoOnLoop(group.task)
	return group
}

// detachGroup sends the batch of group if it is still open, and reports whether the group's bodies have been copied.
func (b *batcher) detachGroup(group *writeGroup) bool {
	b.mutex.Lock()
	if slices.Contains(b.groups, group) {
		b.sendAndUnlock()
	} else {
		b.mutex.Unlock()
	}
	return group.isCopied.Load()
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
	return b.size >= efficientBatchBytes || b.writeCount >= efficientBatchCount
}

// scheduleBatch has the batch sent if that is due: an efficient one by the event loop of sender, and another by the caller's, loopIndex. It requires b.mutex.
func (b *batcher) scheduleBatch(loopIndex int, sender *writeGroup) {
	if b.isScheduled || !b.isSendable() {
		return
	}
	if b.isScheduled = true; sender.loopIndex != loopIndex && !b.isEfficient() {
		b.appender.runtime.GoOnLoop(b.flushTask)
		return
	}
	sender.mustFlush.Store(true)
	sender.wake.Notify()
}

func (b *batcher) flushBatch() {
	b.mutex.Lock()
	if delay := b.pacer.GetDelay(b.appender.runtime.Now()); delay > 0 && b.size < smallBodyBytes {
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
	groups, writeCount, size, number := b.groups, b.writeCount, b.size, b.sentCount+1
	b.groups, b.writeCount, b.size = nil, 0, 0
	sentAt := b.appender.runtime.Now()
	b.sentCount, b.isInFlight, b.sentAt = number, true, sentAt
	b.pacer.RecordStart(sentAt, max(writeCount, size/pacedRequestBytes))
	b.mutex.Unlock()

	records := allocateRecords(size)
	for _, group := range groups {
		for index := range group.writes {
			record.PutPayload(records.Bytes, group.writes[index].offset, group.writes[index].data)
		}
		group.isCopied.Store(true)
	}
	b.appender.startUpload(&upload{class: b.class, records: records, bodyCount: writeCount, done: func(address record.Address, err error) {
		finishGroups(groups, address, err)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.pacer.RecordEnd(b.appender.runtime.Now()-sentAt, writeCount+b.writeCount)
		if outageErr := b.appender.checkOutage(b.queuedAt); outageErr != nil {
			finishGroups(b.groups, record.Address{}, outageErr)
			b.groups, b.writeCount, b.size = nil, 0, 0
		}
		if b.isInFlight = b.isInFlight && b.sentCount != number; len(b.groups) > 0 {
			b.scheduleBatch(b.appender.runtime.GetLoopIndex(), b.groups[0])
		}
	}}, size)
}

func finishGroups(groups []*writeGroup, address record.Address, err error) {
	for _, group := range groups {
		group.address, group.err = address, err
		group.isDone.Store(true)
		group.wake.Notify()
	}
}

func allocateRecords(payloadBytes int) *buffer.Buffer {
	return buffer.Allocate(int(record.GetCount(int64(payloadBytes))) * record.Size)
}
