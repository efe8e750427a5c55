package tcp

import (
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
)

// maxRetainedBytes limits the encoding buffer that a connection keeps between writes.
const maxRetainedBytes = 2 << 20

// smallQueueBytes is the size below which a connection accepts calls beyond Options.MaxTotalQueuedBytes.
const smallQueueBytes = 64 << 10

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

// sendQueue collects the frames of one turn of a loop, and of any goroutine, for one write.
type sendQueue struct {
	transport *Transport
	// reader belongs to the connection's reader, and writing and segments to its writer.
	reader   frameReader
	writing  frameBatch
	segments [][]byte

	// mutex guards the fields below, and the state of the struct that embeds the queue.
	mutex sync.Mutex
	batch frameBatch
	// queuedBytes is the memory of batch and of the batch being written.
	queuedBytes int
	closed      bool
	// socket is nil until the connection is established, and destination until it is authenticated.
	socket      *eventloop.Connection
	destination *stream
	// isUrgent is set once the connection is known to carry an urgent lane.
	isUrgent bool
}

// isFullLocked reports whether the connection must refuse a new call. The total limit does not apply if isUrgent is set.
func (q *sendQueue) isFullLocked(isUrgent bool) bool {
	options := &q.transport.options
	return q.queuedBytes >= options.MaxQueuedBytes ||
		q.queuedBytes >= smallQueueBytes && !isUrgent && q.transport.queuedBytes.Load() >= options.MaxTotalQueuedBytes
}

// enqueueLocked encodes one frame. The queue must not be closed.
func (q *sendQueue) enqueueLocked(header frameHeader, message msgp.Marshaler, attachment *buffer.Buffer) error {
	start := len(q.batch.encoded)
	header.clusterVersion = q.transport.options.ClusterVersion.GetActive()
	encoded, err := appendFrame(q.batch.encoded, header, message, attachment)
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
	if q.batch.frameCount++; q.batch.memoryBytes < maxHeldBytes && (q.batch.frameCount == 1 || q.batch.memoryBytes+size >= maxHeldBytes) {
		q.requestWriteLocked()
	}
	q.batch.memoryBytes += size
	q.addQueuedBytes(size)
	return nil
}

func (q *sendQueue) requestWriteLocked() {
	if q.destination != nil {
		q.socket.RequestWrite()
	}
}

// closeLocked discards the unsent frames, and ends the reader and the writer.
func (q *sendQueue) closeLocked() {
	q.addQueuedBytes(-q.queuedBytes)
	q.closed = true
	q.batch.reset()
	if q.socket != nil {
		_ = q.socket.Close()
	}
}

func (q *sendQueue) addQueuedBytes(count int) {
	if !q.closed {
		q.queuedBytes += count
		q.transport.queuedBytes.Add(int64(count))
	}
}

// attachSocket makes closing the queue close socket too.
func (q *sendQueue) attachSocket(socket *eventloop.Connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.socket = socket; q.closed {
		_ = socket.Close()
	}
}

// connectionSide is what differs between the two ends of a connection.
type connectionSide interface {
	// openStream performs the handshakes, in the reader.
	openStream() (*stream, error)
	allocateAttachment(size int) *buffer.Buffer
	frameHandler
	// prepareWrite runs under the queue's mutex before each write. It returns the frames that precede the batch, or else a time for which the batch waits.
	prepareWrite() (prefix []byte, holdTime time.Duration)
	// fail closes the queue. It is called when the reader ends, and if a write fails.
	fail(cause error)
}

// startSocket exchanges frames on socket until it fails or the queue is closed, and then calls handleEnd.
func (q *sendQueue) startSocket(socket *eventloop.Connection, local connectionSide, handleEnd func()) {
	q.attachSocket(socket)
	socket.Start(func() bool {
		err := q.readInput(local)
		if err != nil {
			local.fail(err)
			handleEnd()
		}
		return err != nil
	}, func() bool { return q.writeBatch(local) })
}

// readInput returns nil once it has handled all input.
func (q *sendQueue) readInput(local connectionSide) error {
	if q.reader.source == nil {
		opened, err := local.openStream()
		if err != nil {
			q.transport.olderPeers.Delete(q.socket)
			return err
		}
		q.reader = frameReader{source: opened.frameSource, allocateAttachment: local.allocateAttachment, activateVersion: q.activateVersion}
		q.transport.counters.openConnections.Add(1)
		q.mutex.Lock()
		q.destination = opened
		q.requestWriteLocked()
		q.mutex.Unlock()
	}
	err := q.reader.readFrames(local)
	if err != nil {
		q.transport.counters.openConnections.Add(-1)
		q.transport.olderPeers.Delete(q.socket)
	}
	return err
}

// writeBatch sends the queued frames, unless local holds them back. It returns true once the queue is closed.
func (q *sendQueue) writeBatch(local connectionSide) (isDone bool) {
	q.mutex.Lock()
	destination, isClosed := q.destination, q.closed
	if destination == nil || q.batch.frameCount == 0 {
		q.mutex.Unlock()
		return isClosed
	}
	prefix, holdTime := local.prepareWrite()
	if holdTime > 0 {
		q.socket.RequestWriteAfter(holdTime)
		q.mutex.Unlock()
		return false
	}
	q.batch, q.writing = q.writing, q.batch
	q.mutex.Unlock()
	if q.segments = q.segments[:0]; prefix != nil {
		q.segments = append(q.segments, prefix)
	}
	q.segments = q.writing.appendSegments(q.segments)
	q.transport.counters.countWrite(q.writing.frameCount, q.segments)
	err := destination.writeSegments(q.segments)
	writtenBytes := q.writing.memoryBytes
	if q.writing.reset(); err != nil {
		local.fail(err)
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.addQueuedBytes(-writtenBytes); q.batch.frameCount == 0 {
		q.batch, q.writing = q.writing, q.batch // The buffer that was just written is in the processor's cache.
	}
	return q.closed
}
