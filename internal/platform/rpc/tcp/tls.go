package tcp

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"

	"tenure/internal/platform/buffer"
)

// The sizes of TLS records (RFC 8446, section 5).
const (
	recordHeaderBytes  = 5
	recordPayloadBytes = 16 << 10
	maxRecordBytes     = recordHeaderBytes + recordPayloadBytes + 256
)

// maxRecordBatchBytes limits the records of one system call.
const maxRecordBatchBytes = 256 << 10

type drainableSocket interface {
	net.Conn
	frameSource
}

// tlsSession is a TLS connection that implements frameSource, and sends many records with one system call.
type tlsSession struct {
	connection *tls.Conn
	socket     *recordSocket
	// mayHavePlaintext is set if the last Read filled its argument, so that connection may hold the rest of a record.
	mayHavePlaintext bool
}

func startTLS(socket drainableSocket, config *tls.Config, local side) (*tlsSession, error) {
	session := &tlsSession{socket: &recordSocket{drainableSocket: socket, input: bufio.NewReaderSize(socket, readBufferBytes)}}
	session.connection = tls.Server(session.socket, config)
	if local == sideClient {
		session.connection = tls.Client(session.socket, config)
	}
	if err := session.connection.Handshake(); err != nil {
		if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && local == sideServer {
			_, _ = socket.Write(make([]byte, helloBytes)) // Without a hello to reject, the peer could not tell this from a node that stops.
		}
		return nil, classifyHandshakeError(err)
	}
	session.socket.isBatching = true
	return session, nil
}

func classifyHandshakeError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	if isSystemError || errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || (isNetworkError && networkErr.Timeout()) {
		return err
	}
	return fmt.Errorf("%w: TLS failed; both nodes need the same TLS settings and certificate authority: %w", ErrRejected, err)
}

// classifyAlert is for an error of the first exchange. Under TLS 1.3, a client learns only then that the server has refused its certificate.
func classifyAlert(err error) error {
	if failure, isOperationError := errors.AsType[*net.OpError](err); isOperationError && failure.Op == "remote error" {
		return classifyHandshakeError(err)
	}
	return err
}

func (s *tlsSession) Read(data []byte) (int, error) {
	count, err := s.connection.Read(data)
	s.mayHavePlaintext = count == len(data)
	return count, err
}

// IsDrained implements frameSource.
func (s *tlsSession) IsDrained() bool {
	return !s.mayHavePlaintext && s.socket.input.Buffered() == 0 && s.socket.IsDrained()
}

func (s *tlsSession) Write(data []byte) (int, error) {
	if err := s.writeSegments([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeSegments sends the concatenation of segments, and clears their elements.
func (s *tlsSession) writeSegments(segments [][]byte) error {
	defer clear(segments)
	for _, segment := range segments {
		for chunk := range slices.Chunk(segment, recordPayloadBytes) {
			_, err := s.connection.Write(chunk)
			if err == nil && len(s.socket.output.GetBytes()) > maxRecordBatchBytes-maxRecordBytes {
				err = s.socket.flushRecords()
			}
			if err != nil {
				return err
			}
		}
	}
	return s.socket.flushRecords()
}

// recordSocket lies between crypto/tls and a socket, and lets one system call carry many records. It also keeps the writer
// from waiting while it holds the mutex of crypto/tls, which the reader on the same loop takes to send an alert.
type recordSocket struct {
	drainableSocket
	input *bufio.Reader
	// unreadRecordBytes is the part of the current record that Read has not returned.
	unreadRecordBytes int
	// isBatching is set after the handshake. Only flushRecords then writes to the socket.
	isBatching bool
	// output is nil between writes. So the connections of a loop use the same buffer, which stays in the processor's cache.
	output *buffer.Buffer
}

// Read ends at the end of a record, so that crypto/tls holds no input that IsDrained cannot see.
func (s *recordSocket) Read(data []byte) (int, error) {
	if s.unreadRecordBytes == 0 {
		header, err := s.input.Peek(recordHeaderBytes)
		if err != nil {
			return 0, err
		}
		s.unreadRecordBytes = recordHeaderBytes + int(binary.BigEndian.Uint16(header[3:]))
	}
	count, err := s.input.Read(data[:min(len(data), s.unreadRecordBytes)])
	s.unreadRecordBytes -= count
	return count, err
}

func (s *recordSocket) Write(data []byte) (int, error) {
	if !s.isBatching {
		return s.drainableSocket.Write(data)
	}
	if s.output == nil {
		s.output = buffer.Allocate(maxRecordBatchBytes)
		s.output.Bytes = s.output.Bytes[:0]
	}
	s.output.Bytes = append(s.output.Bytes, data...)
	return len(data), nil
}

func (s *recordSocket) flushRecords() error {
	records := s.output
	s.output = nil
	defer records.Release()
	_, err := s.drainableSocket.Write(records.GetBytes())
	return err
}
