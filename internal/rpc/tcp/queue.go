package tcp

import (
	"net"
	"runtime"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/buffer"
)

const (
	// maxRetainedBytes limits the encoding buffer that a connection keeps between writes.
	maxRetainedBytes = 2 << 20
	// yieldBelowBytes is the batch size below which the writer lets runnable goroutines add frames first.
	yieldBelowBytes = 16 << 10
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
func (b *frameBatch) appendSegments(segments net.Buffers) net.Buffers {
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
	queuedBytes int
	closed      bool
	writerIdle  bool
	wakeWriter  chan struct{}
}

func (q *sendQueue) initialize() { q.wakeWriter = make(chan struct{}, 1) }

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
	q.batch.memoryBytes += size
	q.queuedBytes += size
	q.wakeWriterLocked()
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
	q.closed = true
	q.batch.reset()
	q.wakeWriterLocked()
}

// exchangeBatch accounts for the written batch, waits for frames and swaps them
// into it. It returns false once the queue is closed.
func (q *sendQueue) exchangeBatch(written *frameBatch) bool {
	writtenBytes := written.memoryBytes
	written.reset()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedBytes -= writtenBytes
	if q.batch.frameCount == 0 && !q.closed {
		q.writerIdle = true
		q.mutex.Unlock()
		<-q.wakeWriter
		q.mutex.Lock()
	}
	if q.batch.memoryBytes < yieldBelowBytes {
		q.mutex.Unlock()
		runtime.Gosched()
		q.mutex.Lock()
	}
	q.batch, *written = *written, q.batch
	return !q.closed
}

// writeFrames sends queued frames until the queue is closed or a write fails.
func (q *sendQueue) writeFrames(destination *stream, counters *counters) error {
	var batch frameBatch
	var segments, unwritten net.Buffers
	for q.exchangeBatch(&batch) {
		segments = batch.appendSegments(segments[:0])
		unwritten = segments
		byteCount, err := destination.writeSegments(&unwritten)
		if err != nil {
			return err
		}
		counters.writes.Add(1)
		counters.framesSent.Add(uint64(batch.frameCount))
		counters.bytesSent.Add(uint64(byteCount))
	}
	return nil
}
