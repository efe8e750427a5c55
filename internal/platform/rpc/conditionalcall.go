package rpc

import (
	"fmt"
	"time"
)

// CallWhile is Call for a peer that may be slow, and whose reply is worth more than a second attempt. After each checkInterval
// it evaluates shouldWait, and fails with ErrTimeout once that is false.
func (m Method[Request, Reply]) CallWhile(endpoint Endpoint, peer Peer, timeout time.Duration, request *Request, checkInterval time.Duration, shouldWait func() bool) (*Reply, error) {
	signal := endpoint.Runtime.NewSignal()
	call := m.Start(endpoint, peer, timeout, request, signal)
	for !call.IsDone() {
		if !signal.Wait(checkInterval) && !call.IsDone() && !shouldWait() {
			call.Abandon()
			return nil, fmt.Errorf("call %s on %s: %w", m.name, peer, ErrTimeout)
		}
	}
	return call.TakeResult(new(Reply))
}
