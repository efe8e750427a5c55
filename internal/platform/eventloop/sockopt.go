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
