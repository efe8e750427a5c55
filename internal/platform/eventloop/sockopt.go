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

// DelayAcknowledgements clears TCP_QUICKACK, until the kernel's timer next has to send an ACK. Only the connection's tasks may call it.
func (c *Connection) DelayAcknowledgements() error {
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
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

// TransferState holds the kernel's byte counts of a connection. UnacknowledgedBytes includes those that it has yet to send.
type TransferState struct {
	AcknowledgedBytes, UnacknowledgedBytes, ReceivedBytes uint64
	HasUnsentBytes                                        bool
	// IsWindowClosed is set if the peer's kernel has acknowledged every packet, and accepts no further one.
	IsWindowClosed bool
}

// GetTransferState may be called whenever GetRetransmissionState may.
func (c *Connection) GetTransferState() (TransferState, error) {
	// In this order, an acknowledgement between the two calls can only raise the sum of the sent bytes.
	unacknowledgedBytes, err := unix.IoctlGetInt(c.descriptor, unix.SIOCOUTQ)
	if err != nil {
		return TransferState{}, os.NewSyscallError("ioctl", err)
	}
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TransferState{}, os.NewSyscallError("getsockopt", err)
	}
	return TransferState{
		AcknowledgedBytes: info.Bytes_acked, UnacknowledgedBytes: uint64(unacknowledgedBytes), ReceivedBytes: info.Bytes_received,
		HasUnsentBytes: info.Notsent_bytes > 0, IsWindowClosed: info.Unacked == 0 && info.Snd_wnd < info.Snd_mss,
	}, nil
}
