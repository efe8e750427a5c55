package client

import (
	"bytes"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// attempt is one copy of a request whose result has not been taken yet.
type attempt struct {
	// batched replaces call for a copy that was sent in a batch.
	call    rpc.PendingCall[metadatarpc.Request, metadatarpc.Reply]
	batched *batchedResult
	owner   clustermap.IncarnationID
	sentAt  time.Duration
}

// batchedResult passes one result of a batch to the task of its request.
type batchedResult struct {
	signal sched.Signal
	isDone atomic.Bool
	reply  metadatarpc.Reply
	err    error
}

func (b *batchedResult) setResult(reply *metadatarpc.Reply, err error) {
	b.reply, b.err = *reply, err
	b.reply.Object = bytes.Clone(reply.Object)
	b.isDone.Store(true)
	b.signal.Notify()
}

func (a *attempt) isDone() bool {
	if a.batched != nil {
		return a.batched.isDone.Load()
	}
	return a.call.IsDone()
}

// takeResult requires isDone. storage may be nil.
func (a *attempt) takeResult(storage *metadatarpc.Reply) (*metadatarpc.Reply, error) {
	if a.batched != nil {
		return &a.batched.reply, a.batched.err
	}
	if storage == nil {
		storage = new(metadatarpc.Reply)
	}
	*storage = metadatarpc.Reply{}
	return a.call.TakeResult(storage)
}

func (a *attempt) abandon() {
	if a.batched == nil {
		a.call.Abandon()
	}
}

// isAnswer reports whether reply needs no resend.
func isAnswer(reply *metadatarpc.Reply) bool {
	return reply.Status != metadatarpc.StatusRetry && reply.Status != metadatarpc.StatusOverloaded && reply.Status != metadatarpc.StatusDeferred
}
