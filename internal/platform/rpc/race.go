package rpc

import (
	"sync"

	"tenure/internal/platform/sched"
)

// Race collects the results of equivalent calls. It finishes with the first reply, or with the last error.
type Race[Reply any] struct {
	// Done is notified once. Reply and Err do not change afterwards.
	Done  sched.Signal
	Reply *Reply
	Err   error

	mutex        sync.Mutex
	pendingCount int
}

// NewRace returns a Race that expects callCount calls of ReceiveReply.
func NewRace[Reply any](runtime sched.Runtime, callCount int) *Race[Reply] {
	return &Race[Reply]{Done: runtime.NewSignal(), pendingCount: callCount}
}

// ReceiveReply records the result of one call. It does not block.
func (r *Race[Reply]) ReceiveReply(reply *Reply, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount--
	if r.Reply == nil && (err == nil || r.pendingCount == 0) {
		r.Reply, r.Err = reply, err
		r.Done.Notify()
	}
}
