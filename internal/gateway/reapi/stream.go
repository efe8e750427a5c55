package reapi

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
)

const (
	// streamBytes is the half of admission.RequestBytes that a call holds before its first message: a short stack, and the transport's state.
	streamBytes = admission.RequestBytes / 2
	// headerBytes is the memory of a decoded header beside its text.
	headerBytes = 96
)

// waitKind says for what a stream waits from its client.
type waitKind uint8

const (
	waitNone waitKind = iota
	waitInput
	waitOutput
)

// stream charges what the transport holds for one call, from its headers until the transport has freed all, and times the waits for its client.
// Any goroutine may use it. The methods that a frameMonitor calls accept nil.
type stream struct {
	monitor *frameMonitor
	id      uint32
	options *http1.Options
	// transportContext ends when the transport drops the stream. cancel ends the call's own context, and with it the call's reads and writes.
	transportContext context.Context //nolint:containedctx // It is that of the stream.
	cancel           context.CancelCauseFunc

	mutex sync.Mutex
	// memory has the stream's state, its headers and frames. outputMemory takes over the charge of output when the call ends.
	memory, outputMemory admission.Reservation
	// frames has the DATA frames that the call has not read, in order.
	frames []frameCharge
	// windowBytes is the part of the call's memory that frames use before that of the stream, and usedWindowBytes what they use now.
	windowBytes, usedWindowBytes int32
	// output is the message that the transport holds, or nil.
	output *sentMessage
	// isRunning is set during the call, and isClosed once the transport sends nothing more.
	isRunning, isClosed bool
	discardsInput       bool
	// isAuthorized is set while the stream keeps its connection from yielding.
	isAuthorized bool

	timer http1.TransferTimer
	stall *time.Timer
	wait  waitKind
	// progressBytes counts the data that has been transferred, and that timer has not been told of.
	progressBytes int
}

// frameCharge has a frame's parts of the stream's memory and of its windowBytes.
type frameCharge struct{ unreadBytes, memoryBytes, windowBytes int32 }

// streamKey has the *stream of a call's context.
type streamKey struct{}

// openStream is for the HEADERS frame that the transport is handling. It returns the context of the call, or admission.ErrExhausted.
func (m *frameMonitor) openStream(ctx context.Context, methodName string, headers metadata.MD, options *http1.Options) (context.Context, error) {
	s := &stream{monitor: m, id: m.input.getStreamID(), options: options, transportContext: ctx, memory: m.budget.NewReservation()}
	byteCount := streamBytes + len(methodName)
	for name, values := range headers {
		for _, value := range values {
			byteCount += headerBytes + len(name) + len(value)
		}
	}
	// The transport keeps some headers that it does not show. Huffman coding has at least 5 bits for a byte.
	if err := s.memory.Grow(int64(byteCount + m.encodedHeaderBytes*8/5)); err != nil {
		return nil, err
	}
	ctx, s.cancel = context.WithCancelCause(ctx)
	s.timer = http1.NewTransferTimer(s, options, time.Now())
	s.beginWait(waitOutput) // The transport answers some calls by itself.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streams[s.id] = s
	return context.WithValue(ctx, streamKey{}, s), nil
}

func (s *stream) startCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning, s.wait = true, waitNone
}

// identifySender is that of admission.Reservation.
func (s *stream) identifySender(sender string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memory.IdentifySender(sender, admission.KindStream, admission.KindStream)
}

// recordAuthorization keeps the connection open until the stream has ended.
func (s *stream) recordAuthorization() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAuthorized {
		s.isAuthorized = true
		s.monitor.socket.beginCall()
	}
}

// addWindowMemory takes byteCount that the call has reserved for its frames.
func (s *stream) addWindowMemory(byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.windowBytes += int32(byteCount)
}

// chargeFrame reports whether the transport may keep a frame with dataBytes in memoryBytes. A frame that gets no memory ends its call.
func (s *stream) chargeFrame(dataBytes, memoryBytes int) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	charge := frameCharge{unreadBytes: int32(dataBytes), windowBytes: min(int32(memoryBytes), s.windowBytes-s.usedWindowBytes)}
	charge.memoryBytes = int32(memoryBytes) - charge.windowBytes
	if !s.discardsInput && charge.memoryBytes > 0 && !s.memory.ReserveMemory(int64(charge.memoryBytes), 0) {
		s.discardsInput = true
		s.cancel(admission.ErrExhausted)
	}
	if !s.discardsInput {
		s.frames, s.progressBytes = append(s.frames, charge), s.progressBytes+dataBytes
		s.usedWindowBytes += charge.windowBytes
	}
	return !s.discardsInput
}

// releaseFrames follows a read of byteCount, whose frames have been freed.
func (s *stream) releaseFrames(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var memoryBytes int64
	for ; len(s.frames) > 0; s.frames = s.frames[1:] {
		first := &s.frames[0]
		if byteCount -= int(first.unreadBytes); byteCount < 0 {
			first.unreadBytes = int32(-byteCount)
			break
		}
		memoryBytes += int64(first.memoryBytes)
		s.usedWindowBytes -= first.windowBytes
	}
	s.memory.ReleaseMemory(memoryBytes)
}

func (s *stream) recordOutput(dataBytes int) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.progressBytes += dataBytes
	}
}

// replaceOutput sets s.output, if that is expected.
func (s *stream) replaceOutput(expected, replacement *sentMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == expected {
		s.output = replacement
		s.releaseIfEndedLocked()
	}
}

// recordClose follows the last frame of the stream. A transport that closes its connection returns no message to its pool.
func (s *stream) recordClose(isConnectionClosed bool) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed, s.discardsInput = true, true; isConnectionClosed {
		s.output = nil
	}
	s.releaseIfEndedLocked()
}

// finishCall empties callMemory. The stream keeps outputBytes of it, and that of the unread frames, until the client has received the response.
func (s *stream) finishCall(callMemory *admission.Reservation, outputBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	callMemory.ReleaseMemory(callMemory.GetByteCount() - outputBytes - int64(s.usedWindowBytes))
	s.isRunning, s.discardsInput, s.outputMemory, *callMemory = false, true, *callMemory, admission.Reservation{}
	s.timer = http1.NewTransferTimer(s, s.options, time.Now()) // A call that has timed out still sends its status.
	s.beginWaitLocked(waitOutput)
	s.releaseIfEndedLocked()
}

func (s *stream) releaseIfEndedLocked() {
	if s.isRunning || !s.isClosed || s.output != nil {
		return
	}
	s.stall.Stop()
	s.memory.Release()
	s.outputMemory.Release()
	if s.isAuthorized {
		s.monitor.socket.endCall()
	}
	s.wait, s.frames, s.isAuthorized = waitNone, nil, false
	s.monitor.mutex.Lock()
	defer s.monitor.mutex.Unlock()
	delete(s.monitor.streams, s.id)
}

// beginWait starts the timeout of one read or write. endWait must follow it.
func (s *stream) beginWait(kind waitKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.beginWaitLocked(kind)
}

func (s *stream) beginWaitLocked(kind waitKind) {
	s.wait = kind
	_ = s.timer.BeginRead()
}

func (s *stream) endWait() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.EndTransfer(s.progressBytes)
	s.wait, s.progressBytes = waitNone, 0
}

// SetReadDeadline implements http1.DeadlineSetter. The caller holds s.mutex.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	if s.stall == nil {
		s.stall = time.AfterFunc(time.Until(deadline), s.checkProgress)
	} else {
		s.stall.Reset(time.Until(deadline))
	}
	return nil
}

// SetWriteDeadline implements http1.DeadlineSetter.
func (s *stream) SetWriteDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

// checkProgress ends a call that has stalled. Output that has stalled closes the connection, since the transport lets no server reset a stream.
func (s *stream) checkProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.wait == waitNone {
		return
	}
	deadline := s.timer.ExtendDeadline(s.progressBytes)
	if s.progressBytes = 0; time.Now().Before(deadline) {
		_ = s.SetReadDeadline(deadline)
	} else if s.cancel(errStalled); s.wait == waitOutput {
		_ = s.monitor.socket.Close()
	}
}
