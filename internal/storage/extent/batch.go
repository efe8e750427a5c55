package extent

import (
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// maxBatchBytes leaves room for one more small body in the largest append.
const maxBatchBytes = chunkPayloadBytes - smallBodyBytes

// batchedWrite is a small body that waits for its batch.
type batchedWrite struct {
	scratch [1]byte
	done    sched.Signal
	// offset counts payload bytes from address, the first record of the batch.
	address record.Address
	offset  int
	err     error
}

// batcher packs the small bodies of one event loop and one class into appends. A batch is
// sent when the loop has read all that is ready, unless it waits for the one in flight: see Options.OverlapDelay.
type batcher struct {
	appender *appender
	class    clustermap.VolumeClass

	mutex  sync.Mutex
	writes []*batchedWrite
	// records holds the payloads of writes. It is nil while there are none.
	records       *buffer.Buffer
	size          int
	inFlightCount int
	sentAt        time.Duration
	isScheduled   bool
}

// addWrite copies data at once, while it is in the processor's cache.
func (b *batcher) addWrite(write *batchedWrite, data []byte) {
	b.mutex.Lock()
	if b.records == nil {
		b.records = allocateRecords(chunkPayloadBytes)
	}
	record.PutPayload(b.records.Bytes, b.size, data)
	write.offset = b.size
	b.writes, b.size = append(b.writes, write), b.size+len(data)
	if b.size >= maxBatchBytes {
		b.sendAndUnlock()
		return
	}
	b.scheduleBatch()
	b.mutex.Unlock()
}

// isSendable and scheduleBatch require b.mutex.
func (b *batcher) isSendable() bool {
	options := b.appender.options
	return b.size > 0 && (b.inFlightCount == 0 || b.size >= options.TargetBatchBytes || b.appender.runtime.Now()-b.sentAt >= options.OverlapDelay)
}

func (b *batcher) scheduleBatch() {
	if b.isScheduled || !b.isSendable() {
		return
	}
	b.isScheduled = true
	b.appender.runtime.GoOnLoop(func() {
		b.mutex.Lock()
		if b.isScheduled = false; b.isSendable() {
			b.sendAndUnlock()
		} else {
			b.mutex.Unlock()
		}
	})
}

func (b *batcher) sendAndUnlock() {
	writes, records, size := b.writes, b.records, b.size
	b.writes, b.records, b.size = make([]*batchedWrite, 0, len(writes)), nil, 0
	b.inFlightCount, b.sentAt = b.inFlightCount+1, b.appender.runtime.Now()
	b.mutex.Unlock()

	records.Bytes = records.Bytes[:record.GetCount(int64(size))*record.Size]
	b.appender.startUpload(&upload{class: b.class, records: records, done: func(address record.Address, err error) {
		for _, write := range writes {
			write.address, write.err = address, err
			write.done.Notify()
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.inFlightCount--
		b.scheduleBatch()
	}}, len(writes), size)
}

func allocateRecords(payloadBytes int) *buffer.Buffer {
	return buffer.Allocate(int(record.GetCount(int64(payloadBytes))) * record.Size)
}
