package tcp

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxSegmentsPerWrite is Linux's IOV_MAX.
const maxSegmentsPerWrite = 1024

// rawSocket reads and writes a non-blocking socket. One goroutine may read while
// another writes. Its system calls cannot block, so they are not announced to Go's
// scheduler, whose monitor thread would wake for them. See journal/pacing.md.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn

	readCallback func(descriptor uintptr) bool
	readData     []byte
	readCount    int
	readErrno    syscall.Errno

	writeCallback func(descriptor uintptr) bool
	segments      [][]byte
	vectors       []syscall.Iovec
	mayWait       bool
	writeErrno    syscall.Errno
}

func newRawSocket(connection *net.TCPConn) (*rawSocket, error) {
	raw, err := connection.SyscallConn()
	socket := &rawSocket{Conn: connection, raw: raw}
	socket.readCallback, socket.writeCallback = socket.readDescriptor, socket.writeDescriptor
	return socket, err
}

func (s *rawSocket) Read(data []byte) (int, error) {
	s.readData = data
	err := s.raw.Read(s.readCallback)
	s.readData = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErrno != 0:
		return 0, os.NewSyscallError("read", s.readErrno)
	case s.readCount == 0 && len(data) > 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

func (s *rawSocket) readDescriptor(descriptor uintptr) (done bool) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(s.readData))), uintptr(len(s.readData)))
	s.readCount, s.readErrno = int(count), errno
	return errno != syscall.EAGAIN
}

// writeSegments writes segments, whose elements it modifies. Unless mayWait is
// set, it stops when the kernel's buffer is full, and returns the rest.
func (s *rawSocket) writeSegments(segments [][]byte, mayWait bool) (unwritten [][]byte, err error) {
	s.segments, s.mayWait, s.writeErrno = segments, mayWait, 0
	if err = s.raw.Write(s.writeCallback); err == nil && s.writeErrno != 0 {
		err = os.NewSyscallError("writev", s.writeErrno)
	}
	return s.segments, err
}

func (s *rawSocket) writeDescriptor(descriptor uintptr) (done bool) {
	for len(s.segments) > 0 {
		s.vectors = s.vectors[:0]
		for _, segment := range s.segments[:min(len(s.segments), maxSegmentsPerWrite)] {
			vector := syscall.Iovec{Base: unsafe.SliceData(segment)}
			vector.SetLen(len(segment))
			s.vectors = append(s.vectors, vector)
		}
		count, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&s.vectors[0])), uintptr(len(s.vectors)))
		clear(s.vectors)
		if errno == syscall.EAGAIN {
			return !s.mayWait
		} else if errno != 0 {
			s.writeErrno = errno
			return true
		}
		s.segments = skipBytes(s.segments, int(count))
	}
	return true
}

func skipBytes(segments [][]byte, count int) [][]byte {
	for len(segments) > 0 && len(segments[0]) <= count {
		count -= len(segments[0])
		segments[0], segments = nil, segments[1:]
	}
	if len(segments) > 0 {
		segments[0] = segments[0][count:]
	}
	return segments
}
