package reapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

const (
	// maxMessageBytes admits the largest batch with its framing.
	maxMessageBytes = bazel.MaxMessageBytes + 4<<20
	// partBytes is the most input that the transport collects for one read. The stream's window opens for all of it at once.
	partBytes = 1 << 20
	// maxShortInputBytes is the longest message or upload that a pause of its connection may interrupt.
	maxShortInputBytes = 2 * maxFrameBytes
	// includedOutputBytes is the response that admission.RequestBytes covers, so that a write which has been applied gets its answer.
	includedOutputBytes = buffer.Alignment
)

// messageSource is the stream of grpc-go's transport. Unlike RecvMsg, it reveals a message's length before it buffers the message.
type messageSource interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// encodedCodec sends a mem.Buffer as it is. Nothing is received through it.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (encodedCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{message.(mem.Buffer)}, nil
}

func (encodedCodec) Unmarshal(mem.BufferSlice, any) error { return errors.ErrUnsupported }

// transfer receives and sends the messages of one call, within its memory and the timeouts of HTTP.
type transfer struct {
	ctx       context.Context //nolint:containedctx // It is that of transport.
	transport grpc.ServerStream
	source    messageSource
	stream    *stream
	memory    *admission.Reservation
	// received is the latest message, for which memory has receivedBytes.
	received      *buffer.Buffer
	receivedBytes int64
	// windowBytes is what memory has for frames.
	windowBytes int64
	// sent is the latest response, for which memory has sentBytes.
	sent      *sentMessage
	sentBytes int64
}

func (t *transfer) startTransfer(transport grpc.ServerStream, memory *admission.Reservation) {
	t.ctx, t.transport, t.memory = transport.Context(), transport, memory
	t.source, t.stream = grpc.ServerTransportStreamFromContext(t.ctx).(messageSource), t.ctx.Value(streamKey{}).(*stream)
	t.stream.startCall()
}

func (t *transfer) endTransfer() {
	t.releaseReceived()
	t.stream.finishCall(t.memory, t.sentBytes)
}

func (t *transfer) releaseReceived() {
	t.received.Release()
	t.memory.ReleaseMemory(t.receivedBytes)
	t.received, t.receivedBytes = nil, 0
}

// beginLongInput waits for byteCount, and for the memory of frames with unreadBytes of data.
// The sender's waiting calls then neither pause nor end the input. After a success, endLongInput must follow its last frame.
func (t *transfer) beginLongInput(byteCount, unreadBytes int64) error {
	addedBytes := max(0, unreadBytes+unreadBytes/8-t.windowBytes) // The eighth is for framing, and for frames that are not full.
	if err := t.memory.GrowAfterWait(byteCount + addedBytes); err != nil {
		return err
	}
	t.windowBytes += addedBytes
	t.stream.addWindowMemory(addedBytes)
	t.stream.monitor.longInputCount.Add(1)
	return nil
}

func (t *transfer) endLongInput() { t.stream.monitor.longInputCount.Add(-1) }

// finishWait follows a read or write that has returned err.
func (t *transfer) finishWait(err error) error {
	switch t.stream.endWait(); {
	case err == nil || errors.Is(err, io.EOF):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errTruncated
	}
	return fmt.Errorf("%w: %s", object.ErrClientGone, err.Error())
}

var errTruncated = bazel.NewInvalidError("the request has ended before its last message")

// receiveBytes returns the next message, which is valid until the next call, or io.EOF.
func (t *transfer) receiveBytes() ([]byte, error) {
	t.releaseReceived()
	var header [5]byte // A flag for compression, and the length.
	t.stream.beginWait(waitInput)
	if err := t.finishWait(t.source.ReadMessageHeader(header[:])); err != nil {
		return nil, err
	}
	t.stream.releaseFrames(len(header))
	length := int(binary.BigEndian.Uint32(header[1:]))
	if header[0] != 0 || length > maxMessageBytes {
		return nil, bazel.NewInvalidError("a message has %d bytes and the compressed flag %d; the limit is %d bytes, uncompressed",
			length, header[0], maxMessageBytes)
	}
	if t.memory.GetByteCount() == 0 { // The call's work begins.
		t.stream.monitor.budget.WaitForHeadroom(t.memory.GetSender(), admission.KindSmall)
		if err := t.memory.Grow(admission.RequestBytes - streamBytes); err != nil {
			return nil, err
		}
	}
	capacity := int64(buffer.GetCapacity(length))
	if length > maxShortInputBytes {
		unreadBytes := length
		if length > streamWindowBytes { // The transport adds a part to the window, and later messages may fill the rest.
			unreadBytes = min(length, partBytes) + streamWindowBytes
		}
		if err := t.beginLongInput(capacity, int64(unreadBytes)); err != nil {
			return nil, err
		}
		defer t.endLongInput()
	} else if err := t.memory.Grow(capacity); err != nil {
		return nil, err
	}
	t.received, t.receivedBytes = buffer.Allocate(length), capacity
	for rest := t.received.Bytes; len(rest) > 0; {
		t.stream.beginWait(waitInput)
		part, err := t.source.Read(min(len(rest), partBytes))
		if err = t.finishWait(err); errors.Is(err, io.EOF) {
			return nil, errTruncated
		} else if err != nil {
			return nil, err
		}
		count := part.CopyTo(rest)
		part.Free()
		t.stream.releaseFrames(count)
		rest = rest[count:]
	}
	return t.received.Bytes, nil
}

// receiveOnlyMessage is receiveBytes for a method that takes one message.
func (t *transfer) receiveOnlyMessage() ([]byte, error) {
	encoded, err := t.receiveBytes()
	if errors.Is(err, io.EOF) {
		return nil, errTruncated
	}
	return encoded, err
}

// receiveRequest decodes the only message of a call.
func (t *transfer) receiveRequest(message proto.Message) error {
	encoded, err := t.receiveOnlyMessage()
	if err != nil {
		return err
	}
	return bazel.DecodeMessage(t.memory, encoded, message)
}

// sentMessage is the mem.BufferPool of one message, to which the transport returns it after its transmission.
type sentMessage struct {
	data   *buffer.Buffer
	stream *stream
	freed  chan struct{}
}

func (*sentMessage) Get(length int) *[]byte { return new(make([]byte, length)) }

func (m *sentMessage) Put(*[]byte) {
	m.data.Release()
	m.stream.replaceOutput(m, nil)
	close(m.freed)
}

// sendMessage returns once message is queued. It first waits until the transport has freed the previous one.
func (t *transfer) sendMessage(message proto.Message) error {
	if err := t.waitUntilSent(); err != nil {
		return err
	}
	size := proto.Size(message)
	capacity := int64(buffer.GetCapacity(size))
	if capacity > max(t.sentBytes, includedOutputBytes) { // A download keeps the memory of its first chunk.
		if err := t.memory.Grow(capacity - t.sentBytes); err != nil {
			return err
		}
		t.sentBytes = capacity
	}
	output := &sentMessage{data: buffer.Allocate(size), stream: t.stream, freed: make(chan struct{})}
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(output.data.Bytes[:0], message)
	if err != nil {
		return fmt.Errorf("encode a response: %w", err)
	}
	t.sent = output
	t.stream.replaceOutput(nil, output)
	t.stream.beginWait(waitOutput)
	err = t.transport.SendMsg(mem.NewBuffer(&encoded, output))
	if err != nil || t.stream.transportContext.Err() != nil { // The transport never frees a message that it gets after the end of its stream.
		t.stream.replaceOutput(output, nil)
	}
	return t.finishWait(err)
}

func (t *transfer) waitUntilSent() error {
	if t.sent == nil {
		return nil
	}
	t.stream.beginWait(waitOutput)
	select {
	case <-t.sent.freed:
		return t.finishWait(nil)
	case <-t.ctx.Done():
		return t.finishWait(t.ctx.Err())
	}
}
