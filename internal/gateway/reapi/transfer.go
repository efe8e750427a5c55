package reapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/http1"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

const (
	// maxMessageBytes admits the largest batch with its framing.
	maxMessageBytes = bazel.MaxMessageBytes + 4<<20
	// partBytes is the most input that is read under one deadline. The stream's window opens for all of it at once.
	partBytes = 1 << 20
	// smallMessageBytes is the largest output whose transmission is not awaited. A larger transfer gets extraTime.
	smallMessageBytes = 64 << 10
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
	ctx    context.Context //nolint:containedctx // It is that of stream.
	stream grpc.ServerStream
	source messageSource
	memory *admission.Reservation
	timer  http1.TransferTimer
	// stall cancels ctx at the deadline of the current read or write, which extraTime extends.
	stall     *time.Timer
	extraTime time.Duration
	// received is the latest message, for which memory has receivedBytes.
	received      *buffer.Buffer
	receivedBytes int64
}

func (t *transfer) startTransfer(stream grpc.ServerStream, memory *admission.Reservation, options *http1.Options, startedAt time.Time) {
	t.ctx, t.stream, t.memory, t.timer = stream.Context(), stream, memory, http1.NewTransferTimer(t, options, startedAt)
	t.source = grpc.ServerTransportStreamFromContext(t.ctx).(messageSource)
}

func (t *transfer) endTransfer() {
	t.received.Release()
	t.received = nil
}

// SetReadDeadline implements http1.DeadlineSetter.
func (t *transfer) SetReadDeadline(deadline time.Time) error {
	if timeout := time.Until(deadline) + t.extraTime; t.stall != nil {
		t.stall.Reset(timeout)
	} else {
		cancel := t.ctx.Value(cancelKey{}).(context.CancelCauseFunc)
		t.stall = time.AfterFunc(timeout, func() { cancel(errStalled) })
	}
	return nil
}

// SetWriteDeadline implements http1.DeadlineSetter.
func (t *transfer) SetWriteDeadline(deadline time.Time) error { return t.SetReadDeadline(deadline) }

// extendTimeout gives the next read or write the time that byteCount take at the lowest rate, since the transport reports no progress within it.
func (t *transfer) extendTimeout(byteCount int) {
	t.extraTime = time.Duration(max(0, byteCount-smallMessageBytes)) * time.Second / http1.MinBytesPerSecond
}

// finishStep follows a read or write of byteCount that has returned err.
func (t *transfer) finishStep(byteCount int, err error) error {
	t.stall.Stop()
	t.timer.EndTransfer(byteCount)
	switch t.extraTime = 0; {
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
	t.endTransfer()
	t.memory.ReleaseMemory(t.receivedBytes)
	t.receivedBytes = 0
	var header [5]byte // A flag for compression, and the length.
	_ = t.timer.BeginRead()
	if err := t.finishStep(0, t.source.ReadMessageHeader(header[:])); err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if header[0] != 0 || length > maxMessageBytes {
		return nil, bazel.NewInvalidError("a message has %d bytes and the compressed flag %d; the limit is %d bytes, uncompressed",
			length, header[0], maxMessageBytes)
	}
	capacity := int64(buffer.GetCapacity(length) + max(0, min(length, partBytes)-streamWindowBytes)) // The second term is for the frames of a part.
	if err := t.memory.Grow(capacity); err != nil {
		return nil, err
	}
	t.received, t.receivedBytes = buffer.Allocate(length), capacity
	for rest := t.received.Bytes; len(rest) > 0; {
		t.extendTimeout(min(len(rest), partBytes))
		_ = t.timer.BeginRead()
		part, err := t.source.Read(min(len(rest), partBytes))
		if err = t.finishStep(part.Len(), err); errors.Is(err, io.EOF) {
			return nil, errTruncated
		} else if err != nil {
			return nil, err
		}
		rest = rest[part.CopyTo(rest):]
		part.Free()
	}
	return t.received.Bytes, nil
}

// receiveOnlyMessage is receiveBytes for a method that takes one message.
func (t *transfer) receiveOnlyMessage() ([]byte, error) {
	encoded, err := t.receiveBytes()
	if t.memory.ReleaseMemory(streamWindowBytes); errors.Is(err, io.EOF) {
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
	data *buffer.Buffer
	// sent is nil unless the call waits.
	sent chan struct{}
}

func (*sentMessage) Get(length int) *[]byte { return new(make([]byte, length)) }

func (m *sentMessage) Put(*[]byte) {
	if m.data.Release(); m.sent != nil {
		close(m.sent)
	}
}

// sendMessage returns once message is queued. It waits until a large one is transmitted, so that it stays charged for that long.
func (t *transfer) sendMessage(message proto.Message) error {
	size := proto.Size(message)
	capacity := int64(buffer.GetCapacity(size))
	if size > smallMessageBytes {
		if err := t.memory.Grow(capacity); err != nil {
			return err
		}
		defer t.memory.ReleaseMemory(capacity)
	}
	output := &sentMessage{data: buffer.Allocate(size)}
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(output.data.Bytes[:0], message)
	if err != nil {
		return fmt.Errorf("encode a response: %w", err)
	}
	if size > smallMessageBytes {
		output.sent = make(chan struct{})
	}
	t.extendTimeout(size)
	_ = t.timer.BeginWrite()
	if err = t.stream.SendMsg(mem.NewBuffer(&encoded, output)); err == nil && output.sent != nil {
		select {
		case <-output.sent:
		case <-t.ctx.Done():
			err = t.ctx.Err()
		}
	}
	return t.finishStep(size, err)
}
