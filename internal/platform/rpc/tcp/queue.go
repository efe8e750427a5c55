package tcp

import (
	"cmp"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/sched"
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
	// writerSignal is notified when batch gets its first frame, when the handshake ends and when the queue closes.
	writerSignal sched.Signal

	// mutex guards the fields below, and the state of the struct that embeds the queue.
	mutex sync.Mutex
	batch frameBatch
	// queuedBytes is the memory of batch and of the batch being written.
	queuedBytes int
	closed      bool
	// socket is nil until the connection is established, and destination until it is authenticated.
	socket      *eventloop.Connection
	destination *stream
	// isUrgent is set once the connection is known to carry rpc.LaneLiveness.
	isUrgent bool
}

func (q *sendQueue) initialize(transport *Transport) {
	q.transport, q.writerSignal = transport, transport.loops.NewSignal()
}

// isFullLocked reports whether the connection must refuse a new call. The total limit does not apply if isLiveness is set.
func (q *sendQueue) isFullLocked(isLiveness bool) bool {
	options := &q.transport.options
	return q.queuedBytes >= options.MaxQueuedBytes ||
		q.queuedBytes >= smallQueueBytes && !isLiveness && q.transport.queuedBytes.Load() >= options.MaxTotalQueuedBytes
}

// enqueueLocked encodes one frame. The queue must not be closed.
func (q *sendQueue) enqueueLocked(header frameHeader, message msgp.Marshaler, attachment *buffer.Buffer) error {
	start := len(q.batch.encoded)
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
	if q.batch.frameCount++; q.batch.frameCount == 1 {
		q.writerSignal.Notify()
	}
	q.batch.memoryBytes += size
	q.addQueuedBytes(size)
	return nil
}

// closeLocked discards the unsent frames, and ends the reader and the writer.
func (q *sendQueue) closeLocked() {
	q.addQueuedBytes(-q.queuedBytes)
	q.closed = true
	q.batch.reset()
	q.writerSignal.Notify()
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

// exchangeFrames lets the writer start, and passes each received frame to deliver until the connection fails.
func (q *sendQueue) exchangeFrames(connection *stream, allocateAttachment func(size int) *buffer.Buffer, deliver func(frame) error) error {
	q.transport.counters.openConnections.Add(1)
	defer q.transport.counters.openConnections.Add(-1)
	q.mutex.Lock()
	q.destination = connection
	q.mutex.Unlock()
	q.writerSignal.Notify()
	return readFrames(connection.Reader, allocateAttachment, deliver)
}

// writePolicy runs under the queue's mutex before each write. It returns the frames that precede the batch, or else a time for which the batch waits.
type writePolicy func() (prefix []byte, holdTime time.Duration)

// writeFrames sends each batch until the queue is closed or a write fails.
func (q *sendQueue) writeFrames(prepareWrite writePolicy) error {
	var writing frameBatch
	var segments [][]byte
	for timeout := sched.Forever; ; {
		q.writerSignal.Wait(timeout)
		var prefix []byte
		var holdTime time.Duration
		q.mutex.Lock()
		destination, isClosed := q.destination, q.closed
		if destination != nil && q.batch.frameCount > 0 {
			if prefix, holdTime = prepareWrite(); holdTime == 0 {
				q.batch, writing = writing, q.batch
			}
		}
		if q.isUrgent {
			q.socket.SetUrgent()
		}
		q.mutex.Unlock()
		if isClosed {
			return nil
		}
		if timeout = cmp.Or(holdTime, sched.Forever); writing.frameCount == 0 {
			continue
		}
		segments = writing.appendSegments(append(segments[:0], prefix))
		q.transport.counters.countWrite(writing.frameCount, segments)
		if err := destination.writeSegments(segments); err != nil {
			return err
		}
		q.mutex.Lock()
		q.addQueuedBytes(-writing.memoryBytes)
		q.mutex.Unlock()
		writing.reset()
	}
}
