package gateway

import (
	"errors"
	"time"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/sched"
)

// These end commitWrite while mustNotWait is set: at the call to the key's owner, and before any other step that may wait.
var (
	errReadyToSend = errors.New("the write needs only the call to its owner")
	errMustWait    = errors.New("the write needs a step that may wait")
)

// putState is the part of a pendingWrite that only StartPut uses.
type putState struct {
	gateway  *Gateway
	input    *object.PutInput
	receiver sched.Receiver[object.WriteResult]
	// mustNotWait is set while startCommit runs commitWrite.
	mustNotWait bool
	// sentDeadline is that of the call which startCommit has made.
	sentDeadline time.Duration
	// hasFirstResult is set while reply and firstErr hold the result of that call, with which sendWrite continues.
	hasFirstResult bool
	firstErr       error
}

// PutObject stores an object from a request body.
func (g *Gateway) PutObject(input *object.PutInput) (object.WriteResult, error) {
	return sched.WaitForResult(g.endpoint.Runtime, func(receiver sched.Receiver[object.WriteResult]) { g.StartPut(input, receiver) })
}

// StartPut is PutObject, but returns as soon as a small body has joined an append. The put then has no task, and advances with its batches.
// The call waits only for admission, for a missing map, and for a put that is large, refused, pipelined or a replace.
func (g *Gateway) StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult]) {
	write, err := g.beginPut(input)
	if err != nil {
		receiver.HandleResult(object.WriteResult{}, err)
		return
	}
	write.putState, write.Object.Attributes.Headers = putState{gateway: g, input: input, receiver: receiver}, input.Headers
	if input.HasOpaqueETag {
		write.Object.ETag.Suffix = 1
	}
	switch {
	case !write.isRefused() && g.reserveReplaceBuffer(input):
		write.finishPut(g.putReplace(write, input))
	case !write.isRefused() && input.Size <= pacedBytes:
		write.hashing = g.startHashing(write, input.Body)
		g.startStoring(write, input.Body, input.Size, (*storingPut)(write))
	default:
		write.startCommit(g.storeBody(write, input.Body, input.Size))
	}
}

// storingPut is a put that waits for its append.
type storingPut pendingWrite

func (s *storingPut) LoadState(depth int) { prefetch.LoadLink(s, &s.receiver, depth) }

func (s *storingPut) HandleResult(piece object.Piece, err error) {
	write := (*pendingWrite)(s)
	g, input := write.gateway, write.input
	if err = g.acceptPieces(write, input.Body, input.Size, g.finishStoring(write, piece), err); err == nil {
		describeStoredBody(write, input.Body, input.Size)
	}
	write.startCommit(err)
}

// startCommit sends a put to its owner, unless storing its body has failed with storeErr. It never waits.
func (write *pendingWrite) startCommit(storeErr error) {
	if storeErr != nil {
		write.finishPut(metadatarpc.Outcome{}, storeErr)
		return
	}
	write.setPutFingerprint(write.input)
	g := write.gateway
	write.mustNotWait = true
	_, err := g.commitWrite(write)
	if write.mustNotWait = false; !errors.Is(err, errReadyToSend) {
		write.commitInTask()
		return
	}
	write.sentDeadline = write.getDeadline(g.endpoint.Runtime.Now())
	g.router.Start(write.getShard().shard, &write.request, write.sentDeadline, (*committingPut)(write))
}

// committingPut is a put that waits for its owner.
type committingPut pendingWrite

func (c *committingPut) LoadState(depth int) { prefetch.LoadLink(c, &c.receiver, depth) }

func (c *committingPut) HandleResult(reply *metadatarpc.Reply, err error) {
	write := (*pendingWrite)(c)
	if err == nil && reply.Status.IsFinal() {
		write.finishPut(reply.Outcome, reply.Status.GetError())
		return
	}
	if write.hasFirstResult, write.firstErr = true, err; err == nil {
		write.reply = *reply
	}
	write.commitInTask()
}

func (write *pendingWrite) commitInTask() {
	write.gateway.endpoint.Runtime.GoOnLoop(func() { write.finishPut(write.gateway.commitWrite(write)) })
}

func (write *pendingWrite) finishPut(outcome metadatarpc.Outcome, err error) {
	receiver := write.receiver
	write.gateway.recordPutTiming(write)
	write.gateway.recycleWrite(write)
	receiver.HandleResult(outcome.Result, err)
}
