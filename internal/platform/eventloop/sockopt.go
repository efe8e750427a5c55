package eventloop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// SetAcknowledgementTimeout sets TCP_USER_TIMEOUT. Only the connection's tasks may call it.
func (c *Connection) SetAcknowledgementTimeout(timeout time.Duration) error {
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
}

// GetRetransmissionState returns the number of retransmission timeouts since the peer last acknowledged new data, and the
// total that it has acknowledged. Any goroutine may call it, while it keeps one of the connection's tasks from returning.
func (c *Connection) GetRetransmissionState() (timeoutCount int, acknowledgedBytes uint64, err error) {
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0, os.NewSyscallError("getsockopt", err)
	}
	return int(info.Retransmits), info.Bytes_acked, nil
}
