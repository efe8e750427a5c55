package reapi

import (
	"bufio"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
)

const (
	frameHeaderBytes = 9
	readBufferBytes  = 32 << 10
	// unusedStreamID is even, so no client can open it. The transport discards its DATA frames, and still returns their connection window.
	unusedStreamID = 1<<31 - 2
)

// frameHeader is the encoded header of an HTTP/2 frame (RFC 9113, 4.1).
type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) getLength() int                { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) getType() http2.FrameType      { return http2.FrameType(h[3]) }
func (h *frameHeader) hasFlag(flag http2.Flags) bool { return http2.Flags(h[4]).Has(flag) }
func (h *frameHeader) getStreamID() uint32           { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

// frameMonitor lies between TLS and grpc-go's transport, which tells nobody what it holds for a stream, or when the stream has ended.
// It reads that from the headers of the frames in both directions. It is also the credentials.AuthInfo of its connection.
type frameMonitor struct {
	net.Conn
	socket *connection
	budget *admission.Budget
	// sender is that of the latest authenticated call, or nil.
	sender atomic.Pointer[string]
	// longInputCount is the number of long messages and uploads that have their memory, and lack some of their data.
	longInputCount atomic.Int64

	// Only the transport's reader uses these. It has no buffer of its own, so input is the frame that it is handling.
	reader *bufio.Reader
	input  frameHeader
	// unreadHeader and unreadBytes are the rest of that frame.
	unreadHeader []byte
	unreadBytes  int
	// encodedHeaderBytes is the size of the latest HEADERS frame with its continuations.
	encodedHeaderBytes int
	// nextPauseAt is set after a pause that has not helped, since the memory may belong to calls that wait for later frames.
	nextPauseAt time.Time

	// Only the transport's writer uses these. writtenHeaderBytes of output have been written, and unwrittenBytes of its payload have not.
	output                             frameHeader
	writtenHeaderBytes, unwrittenBytes int

	mutex   sync.Mutex
	streams map[uint32]*stream
}

// monitoringCredentials gives each connection a frameMonitor.
type monitoringCredentials struct {
	credentials.TransportCredentials
	budget *admission.Budget
}

func (c monitoringCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, _, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	monitor := &frameMonitor{
		Conn: secured, socket: socket.(*connection), budget: c.budget, streams: map[uint32]*stream{},
		reader: bufio.NewReaderSize(secured, readBufferBytes), unreadBytes: len(http2.ClientPreface),
	}
	return monitor, monitor, nil
}

// AuthType implements credentials.AuthInfo.
func (*frameMonitor) AuthType() string { return "" }

func (m *frameMonitor) findStream(id uint32) *stream {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.streams[id]
}

// Read returns no bytes beyond the current frame.
func (m *frameMonitor) Read(destination []byte) (count int, err error) {
	if len(m.unreadHeader) == 0 && m.unreadBytes == 0 {
		if _, err := io.ReadFull(m.reader, m.input[:]); err != nil {
			return 0, err
		} else if err := m.observeInput(); err != nil {
			return 0, err
		}
		m.unreadHeader, m.unreadBytes = m.input[:], m.input.getLength()
	}
	if count = copy(destination, m.unreadHeader); count > 0 {
		m.unreadHeader = m.unreadHeader[count:]
		return count, nil
	}
	count, err = m.reader.Read(destination[:min(len(destination), m.unreadBytes)])
	m.unreadBytes -= count
	return count, err
}

// observeInput precedes the transport's handling of m.input. It has the transport discard data that got no memory, or that no call will read.
func (m *frameMonitor) observeInput() error {
	frame := &m.input
	kind, length, id := frame.getType(), frame.getLength(), frame.getStreamID()
	switch {
	case kind == http2.FrameHeaders:
		m.pauseInput()
		m.encodedHeaderBytes = length
	case kind == http2.FrameContinuation:
		m.encodedHeaderBytes += length
	case kind == http2.FrameRSTStream:
		m.findStream(id).recordClose(false)
	}
	if kind != http2.FrameData || length == 0 || id == 0 {
		return nil
	}
	m.pauseInput()
	dataBytes := length
	if frame.hasFlag(http2.FlagDataPadded) {
		padding, err := m.reader.Peek(1)
		if err != nil {
			return err
		}
		dataBytes -= 1 + int(padding[0])
	}
	if dataBytes > 0 && !m.findStream(id).chargeFrame(dataBytes, estimateFrameMemory(length)) {
		binary.BigEndian.PutUint32(frame[5:], unusedStreamID)
	}
	return nil
}

// pauseInput lets a burst wait in the socket while its sender is near its share. A long input prevents that, since it frees its memory only after later frames.
func (m *frameMonitor) pauseInput() {
	sender := m.sender.Load()
	if sender == nil || m.longInputCount.Load() > 0 {
		return
	}
	if !m.budget.HasSpareMemory() && time.Now().After(m.nextPauseAt) && !m.budget.WaitForHeadroom(*sender, admission.KindStream) {
		m.nextPauseAt = time.Now().Add(http1.MinIdleTime)
	}
}

func (m *frameMonitor) Write(data []byte) (int, error) {
	count, err := m.Conn.Write(data)
	for rest := data[:count]; len(rest) > 0; {
		skippedBytes := min(len(rest), m.unwrittenBytes)
		copiedBytes := copy(m.output[m.writtenHeaderBytes:], rest[skippedBytes:])
		rest, m.unwrittenBytes = rest[skippedBytes+copiedBytes:], m.unwrittenBytes-skippedBytes
		if m.writtenHeaderBytes += copiedBytes; m.writtenHeaderBytes == frameHeaderBytes {
			m.writtenHeaderBytes, m.unwrittenBytes = 0, m.output.getLength()
			m.observeOutput()
		}
	}
	return count, err
}

// observeOutput follows the transmission of the header m.output.
func (m *frameMonitor) observeOutput() {
	frame := &m.output
	if kind := frame.getType(); kind == http2.FrameData {
		m.findStream(frame.getStreamID()).recordOutput(frame.getLength())
	} else if kind == http2.FrameRSTStream || kind == http2.FrameHeaders && frame.hasFlag(http2.FlagHeadersEndStream) {
		m.findStream(frame.getStreamID()).recordClose(false)
	}
}

// Close is called by the transport, whose last call follows its last new stream.
func (m *frameMonitor) Close() error {
	err := m.Conn.Close()
	m.mutex.Lock()
	streams := slices.Collect(maps.Values(m.streams))
	m.mutex.Unlock()
	for _, open := range streams {
		open.recordClose(true)
	}
	return err
}
