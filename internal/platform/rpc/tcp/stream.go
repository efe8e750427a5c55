package tcp

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// keepAliveIdleTime lets the kernel close a connection whose peer's machine has vanished.
const keepAliveIdleTime = 2 * time.Minute

// stream is an authenticated connection.
type stream struct {
	net.Conn
	socket *rawSocket
	// buffered lies between the TLS layer and socket, and is nil without TLS.
	buffered *bufferedSocket
}

// openStream configures socket and performs the handshakes. Both ends must pass the same serverName.
func (t *Transport) openStream(socket *net.TCPConn, local side, serverName string) (*stream, error) {
	raw, err := newRawSocket(socket)
	connection := &stream{Conn: raw, socket: raw}
	if err == nil {
		err = configureSocket(socket, t.options.AcknowledgementTimeout)
	}
	if err == nil {
		err = socket.SetDeadline(time.Now().Add(t.options.HandshakeTimeout))
	}
	if err == nil && t.options.TLS != nil {
		err = connection.startTLS(t.options.TLS, local)
	}
	if err == nil {
		err = authenticate(connection, t.options.Secret, local, destination{clusterID: t.options.ClusterID, nodeName: serverName})
	}
	if err != nil {
		if errors.Is(err, ErrRejected) {
			t.counters.rejectedHandshakes.Add(1)
			t.logWarning("handshake failed", socket.RemoteAddr().String(), err)
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return connection, socket.SetDeadline(time.Time{})
}

func configureSocket(socket *net.TCPConn, acknowledgementTimeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr, socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}))
}

func (s *stream) startTLS(config *tls.Config, local side) error {
	s.buffered = &bufferedSocket{rawSocket: s.socket, reader: bufio.NewReaderSize(s.Conn, readBufferBytes)}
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

// writeSegments sends segments with as few system calls as possible. Unless
// mayWait is set, it never blocks, and returns what the kernel did not accept.
// The caller passes that to socket.writeSegments before it sends anything else.
func (s *stream) writeSegments(segments [][]byte, mayWait bool) (unwritten [][]byte, err error) {
	if s.buffered == nil {
		return s.socket.writeSegments(segments, mayWait)
	}
	s.buffered.startBatch()
	for index := 0; index < len(segments) && err == nil; index++ {
		_, err = s.Conn.Write(segments[index])
	}
	clear(segments)
	unwritten, flushErr := s.buffered.finishBatch(mayWait)
	return unwritten, errors.Join(err, flushErr)
}

// maxRecordBatchBytes limits the TLS records that are collected for one system call. It is well above maxInlineBytes.
const maxRecordBatchBytes = 256 << 10

// bufferedSocket lets one system call carry many TLS records.
type bufferedSocket struct {
	*rawSocket
	reader *bufio.Reader
	// mutex is needed because the reading goroutine may write a TLS alert.
	mutex    sync.Mutex
	batching bool
	records  []byte
	segment  [1][]byte
}

func (b *bufferedSocket) Read(data []byte) (int, error) { return b.reader.Read(data) }

func (b *bufferedSocket) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.batching {
		return b.Conn.Write(data)
	}
	if b.records = append(b.records, data...); len(b.records) < maxRecordBatchBytes {
		return len(data), nil
	}
	_, err := b.flushLocked(true)
	return len(data), err
}

func (b *bufferedSocket) startBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batching = true
}

func (b *bufferedSocket) finishBatch(mayWait bool) (unwritten [][]byte, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batching = false
	return b.flushLocked(mayWait)
}

func (b *bufferedSocket) flushLocked(mayWait bool) (unwritten [][]byte, err error) {
	b.segment[0], b.records = b.records, b.records[:0]
	return b.writeSegments(b.segment[:], mayWait)
}
