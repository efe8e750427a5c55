package tcp

import (
	"errors"
	"net"
	"time"

	"tenure/internal/platform/rpc"
)

// ProbeHost implements rpc.Transport.
func (t *Transport) ProbeHost(peer rpc.Peer, timeout time.Duration, done func(isSilent bool)) {
	go func() {
		dialed, err := t.dialOnce(peer.Address, timeout)
		if err == nil {
			_ = dialed.Close()
		}
		failure, isDialError := errors.AsType[*net.OpError](err)
		done(isDialError && failure.Timeout())
	}()
}
