package tcp

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
)

// keepAliveIdleTime lets the kernel close a connection whose peer's machine has vanished.
const keepAliveIdleTime = 2 * time.Minute

// bulkTimeoutFactor extends Options.AcknowledgementTimeout on the lanes of large transfers. The
// kernel also applies it to a closed receive window, which a slow reader opens only in large steps.
const bulkTimeoutFactor = 5

func isBulkLane(lane rpc.Lane) bool { return lane == rpc.LaneData || lane == rpc.LaneBackground }

const (
	// maxRecordBatchBytes limits the TLS records that are collected for one system call.
	maxRecordBatchBytes = 256 << 10
	// recordPayloadBytes is the most plaintext of one TLS record, and maxRecordBytes its size on the wire (RFC 8446, section 5.2).
	recordPayloadBytes = 16 << 10
	maxRecordBytes     = 5 + recordPayloadBytes + 256
)

// stream is an authenticated connection.
type stream struct {
	net.Conn
	socket *eventloop.Connection
	// buffered lies between the TLS layer and socket, and is nil without TLS.
	buffered *bufferedSocket
}

// adoptSocket configures socket and moves it to loop. It closes socket in any case.
func (t *Transport) adoptSocket(loop *eventloop.Loop, socket *net.TCPConn) (*eventloop.Connection, error) {
	if err := socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return loop.Adopt(socket)
}

// openStream performs the handshakes. Both ends must pass the same node name.
func (t *Transport) openStream(socket *eventloop.Connection, local side, expected destination) (*stream, error) {
	connection := &stream{Conn: socket, socket: socket}
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil && t.options.TLS != nil {
		err = connection.startTLS(t.options.TLS, local)
	}
	if err == nil {
		err = authenticate(connection, t.options.Secret, local, expected)
	}
	if err != nil {
		if errors.Is(err, ErrRejected) {
			t.counters.rejectedHandshakes.Add(1)
			t.logWarning("handshake failed", socket.RemoteAddr().String(), err)
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if connection.buffered != nil {
		connection.buffered.isBatching = true
	}
	return connection, socket.SetDeadline(time.Time{})
}

// configureLane runs in the connection's reader, after the handshakes.
func (q *sendQueue) configureLane(lane rpc.Lane) error {
	timeout := q.transport.options.AcknowledgementTimeout
	switch {
	case lane == rpc.LaneLiveness:
		q.socket.SetUrgent()
	case isBulkLane(lane):
		timeout *= bulkTimeoutFactor
	}
	q.mutex.Lock()
	q.isUrgent = lane == rpc.LaneLiveness
	q.mutex.Unlock()
	return q.socket.SetAcknowledgementTimeout(timeout)
}

func (s *stream) startTLS(config *tls.Config, local side) error {
	s.buffered = &bufferedSocket{Conn: s.socket, reader: bufio.NewReaderSize(s.Conn, readBufferBytes)}
	encrypted := tls.Server(s.buffered, config)
	if local == sideClient {
		encrypted = tls.Client(s.buffered, config)
	}
	s.Conn = encrypted
	err := encrypted.Handshake()
	_, isSystemError := errors.AsType[syscall.Errno](err)
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	if err == nil || isSystemError || errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || (isNetworkError && networkErr.Timeout()) {
		return err
	}
	return fmt.Errorf("%w: TLS failed; both nodes need the same TLS settings and certificate authority: %w", ErrRejected, err)
}

// writeSegments sends segments with as few system calls as possible. It modifies their elements.
func (s *stream) writeSegments(segments [][]byte) error {
	if s.buffered == nil {
		return s.socket.WriteSegments(segments)
	}
	defer clear(segments)
	for _, segment := range segments {
		for chunk := range slices.Chunk(segment, recordPayloadBytes) {
			_, err := s.Write(chunk)
			if err == nil && len(s.buffered.records.GetBytes()) > maxRecordBatchBytes-maxRecordBytes {
				err = s.buffered.flushRecords()
			}
			if err != nil {
				return err
			}
		}
	}
	return s.buffered.flushRecords()
}

// bufferedSocket lets one system call carry many TLS records. It also keeps the writer from waiting
// while it holds the TLS layer's mutex, which the reader on the same loop takes to send an alert.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// isBatching is set after the handshakes. Only flushRecords then writes to the socket.
	isBatching bool
	// records is nil between writes. So the connections of a loop use the same buffer, which stays in the processor's cache.
	records *buffer.Buffer
}

func (b *bufferedSocket) Read(data []byte) (int, error) { return b.reader.Read(data) }

func (b *bufferedSocket) Write(data []byte) (int, error) {
	if !b.isBatching {
		return b.Conn.Write(data)
	}
	if b.records == nil {
		b.records = buffer.Allocate(maxRecordBatchBytes)
		b.records.Bytes = b.records.Bytes[:0]
	}
	b.records.Bytes = append(b.records.Bytes, data...)
	return len(data), nil
}

func (b *bufferedSocket) flushRecords() error {
	records := b.records
	b.records = nil
	defer records.Release()
	_, err := b.Conn.Write(records.GetBytes())
	return err
}
