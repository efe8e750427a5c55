package tcp

import (
	"runtime"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

const (
	// maxRetainedBytes limits the encoding buffer that a connection keeps between writes.
	maxRetainedBytes = 2 << 20
	// yieldBelowBytes is the batch size below which the writer lets runnable goroutines add frames first.
	yieldBelowBytes = 16 << 10
	// maxInlineBytes limits the batch that a sender writes itself.
	maxInlineBytes = 64 << 10
	// A frame that follows the previous flush within burstGap is part of a burst.
	burstGap = 20 * time.Microsecond
	// burstScore rises by burstWeight for a frame in a burst, and falls by 1 for any other.
	burstWeight   = 3
	maxBurstScore = 16
)

// frameBatch holds the frames of one write.
type frameBatch struct {
	encoded     []byte
	attachments []queuedAttachment
	frameCount  int
	// memoryBytes is the memory that the frames keep allocated.
	memoryBytes int
}

type queuedAttachment struct {
	// offset is the index in frameBatch.encoded before which data is sent.
	offset int
	data   *buffer.Buffer
}

// appendSegments appends the batch's bytes in wire order.
func (b *frameBatch) appendSegments(segments [][]byte) [][]byte {
	start := 0
	for _, attachment := range b.attachments {
		segments = append(segments, b.encoded[start:attachment.offset], attachment.data.Bytes)
		start = attachment.offset
	}
	return append(segments, b.encoded[start:])
}

func (b *frameBatch) reset() {
	for _, attachment := range b.attachments {
		attachment.data.Release()
	}
	clear(b.attachments)
	if cap(b.encoded) > maxRetainedBytes {
		b.encoded = nil
	}
	*b = frameBatch{encoded: b.encoded[:0], attachments: b.attachments[:0]}
}

// sendQueue coalesces the frames of many goroutines into few writes.
type sendQueue struct {
	// mutex guards the fields below, and the state of the struct that embeds the queue.
	mutex sync.Mutex
	batch frameBatch
	// queuedBytes is the memory of batch and of the batch being written.
	queuedBytes   int
	closed        bool
	writerIdle    bool
	wakeWriter    chan struct{}
	lastFlushTime time.Duration
	burstScore    int
	// pacer spaces the writes of a connection that carries many small requests.
	pacer      sched.Pacer
	frameCount uint64

	transport *Transport
	// The remaining fields belong to the goroutine that last cleared writerIdle.
	destination         *stream
	writing             frameBatch
	segments, unwritten [][]byte
	writeErr            error
}

func (q *sendQueue) initialize(transport *Transport) {
	q.transport, q.wakeWriter = transport, make(chan struct{}, 1)
}

// enqueueLocked encodes one frame. The queue must not be closed.
func (q *sendQueue) enqueueLocked(callID uint64, tag uint32, message msgp.Marshaler, attachment *buffer.Buffer) error {
	start := len(q.batch.encoded)
	encoded, err := appendFrame(q.batch.encoded, callID, tag, message, attachment)
	if err != nil {
		return err
	}
	size := len(encoded) - start
	if attachment != nil {
		attachment.Retain()
		q.batch.attachments = append(q.batch.attachments, queuedAttachment{offset: start + headerBytes, data: attachment})
		size += max(len(attachment.Bytes), buffer.Alignment)
	}
	q.batch.encoded = encoded
	q.batch.frameCount++
	q.frameCount++
	q.batch.memoryBytes += size
	q.addQueuedBytes(size)
	return nil
}

func (q *sendQueue) wakeWriterLocked() {
	if q.writerIdle {
		q.writerIdle = false
		q.wakeWriter <- struct{}{}
	}
}

// closeLocked discards the unsent frames and stops the writer.
func (q *sendQueue) closeLocked() {
	q.addQueuedBytes(-q.queuedBytes)
	q.closed = true
	q.batch.reset()
	q.wakeWriterLocked()
}

// flushLocked makes sure that the queued frames get written. It never waits for
// the network, and it may release the mutex temporarily.
func (q *sendQueue) flushLocked(now time.Duration) {
	if now-q.lastFlushTime < burstGap {
		q.burstScore = min(q.burstScore+burstWeight, maxBurstScore)
	} else {
		q.burstScore = max(q.burstScore-1, 0)
	}
	q.lastFlushTime = now
	if !q.writerIdle {
		return
	}
	q.writerIdle = false
	if q.burstScore == 0 && q.pacer.GetInterval(now, q.frameCount) == 0 && q.batch.memoryBytes <= maxInlineBytes {
		q.writeBatchLocked(false)
		q.lastFlushTime = q.transport.getTime()
		if q.writing.frameCount == 0 && q.batch.frameCount == 0 && !q.closed {
			q.writerIdle = true
			return
		}
	}
	q.wakeWriter <- struct{}{}
}

// writeBatchLocked continues q.writing, or else starts on q.batch. It releases
// the mutex meanwhile. It leaves q.writing empty if everything was written.
func (q *sendQueue) writeBatchLocked(mayWait bool) {
	resuming := q.writing.frameCount > 0
	if !resuming {
		q.batch, q.writing = q.writing, q.batch
	}
	q.mutex.Unlock()
	if resuming {
		q.unwritten, q.writeErr = q.destination.socket.writeSegments(q.unwritten, mayWait)
	} else {
		q.segments = q.writing.appendSegments(q.segments[:0])
		q.countBatch()
		q.unwritten, q.writeErr = q.destination.writeSegments(q.segments, mayWait)
	}
	writtenBytes := 0
	if len(q.unwritten) == 0 && q.writeErr == nil {
		writtenBytes = q.writing.memoryBytes
		q.writing.reset()
	}
	q.mutex.Lock()
	q.addQueuedBytes(-writtenBytes)
}

func (q *sendQueue) addQueuedBytes(count int) {
	if !q.closed {
		q.queuedBytes += count
		q.transport.queuedBytes.Add(int64(count))
	}
}

func (q *sendQueue) countBatch() {
	byteCount := 0
	for _, segment := range q.segments {
		byteCount += len(segment)
	}
	counters := &q.transport.counters
	counters.writes.Add(1)
	counters.framesSent.Add(uint64(q.writing.frameCount))
	counters.bytesSent.Add(uint64(byteCount))
}

// runWriter sends the frames that their senders did not, until the queue is closed or a write fails.
func (q *sendQueue) runWriter(destination *stream) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.destination = destination
	for !q.closed && q.writeErr == nil {
		if q.writing.frameCount == 0 && q.batch.frameCount == 0 {
			q.writerIdle = true
			q.mutex.Unlock()
			<-q.wakeWriter
			q.mutex.Lock()
			continue
		}
		if q.batch.memoryBytes < yieldBelowBytes {
			delay := q.pacer.GetDelay(q.transport.getTime(), q.frameCount)
			q.mutex.Unlock()
			if delay > 0 {
				time.Sleep(delay)
			} else {
				runtime.Gosched()
			}
			q.mutex.Lock()
		}
		q.writeBatchLocked(true)
	}
	return q.writeErr
}
