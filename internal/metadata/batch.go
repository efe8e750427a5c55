package metadata

import (
	"fmt"
	"sync"
	"time"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// maxBlockedTime is how long a call that waits for a backend read, or for its key's turn, may delay the reply to its batch.
	maxBlockedTime = 30 * time.Millisecond
	// maxPooledCallCount limits the calls that a batch keeps for its next use.
	maxPooledCallCount = 256
)

// deferredReply is never modified.
var deferredReply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusDeferred}}

// batchSlot is the reused storage of one request in a batch.
type batchSlot struct {
	call    inboundCall
	request metadatarpc.Request
	write   metadatarpc.Write
	lookup  metadatarpc.Lookup
	// isBlocked is set while the call waits for anything but the log or a readQueue, since blockedAt. inboundBatch.mutex guards both.
	isBlocked bool
	blockedAt time.Duration
}

// reset keeps the slices that no decision retains, so that decoding reuses them.
func (s *batchSlot) reset() {
	content := &s.write.Object
	s.write = metadatarpc.Write{Object: object.Object{Pieces: content.Pieces[:0], Attributes: object.Attributes{
		Headers: content.Attributes.Headers[:0], Checksum: object.Checksum{Value: content.Attributes.Checksum.Value[:0]},
	}}}
	s.request = metadatarpc.Request{Write: &s.write, Lookup: &s.lookup}
	s.call, s.lookup, s.isBlocked = inboundCall{request: &s.request, waiter: s.call.waiter, indexKey: s.call.indexKey}, metadatarpc.Lookup{}, false
}

// inboundBatch is a metadatarpc.Batch that has not been answered. Its calls take the same path as single requests.
type inboundBatch struct {
	runtime   sched.Runtime
	responder rpc.Responder
	// message.Requests points into slots.
	message metadatarpc.Batch
	slots   []*batchSlot

	mutex sync.Mutex
	// reply.Replies has nil for each call without an answer.
	reply metadatarpc.BatchReply
	// pendingCount counts those calls, and handleBatch while it runs.
	pendingCount int
	// answered is set while deferBlockedCalls runs, and wakes it. Only that task releases the batch then.
	answered sched.Signal
	// hasDeferred is set if a call may outlast the reply, so that the batch cannot be reused.
	hasDeferred bool
}

var batchPool = sync.Pool{New: func() any { return new(inboundBatch) }}

// handleBatch runs on an event loop, and never blocks.
func (s *Server) handleBatch(message []byte, attachment *buffer.Buffer, responder rpc.Responder) {
	attachment.Release()
	b := batchPool.Get().(*inboundBatch)
	if err := b.decode(message); err != nil {
		responder.Respond(nil, nil, err)
		return
	}
	slots := b.slots[:len(b.message.Requests)]
	b.runtime, b.responder, b.pendingCount = s.Endpoint.Runtime, responder, len(slots)+1
	b.reply.Replies = append(b.reply.Replies[:0], make([]*metadatarpc.Reply, len(slots))...)
	for _, slot := range slots {
		s.startCall(&slot.call)
	}
	b.mutex.Lock()
	b.countAnswersAndUnlock(1)
}

func (b *inboundBatch) decode(message []byte) error {
	err := b.message.UnmarshalInto(message, func(index int) *metadatarpc.Request {
		if index == len(b.slots) {
			b.slots = append(b.slots, new(batchSlot))
		}
		slot := b.slots[index]
		slot.reset()
		slot.call.batch, slot.call.batchIndex = b, index
		return &slot.request
	})
	if err != nil {
		return fmt.Errorf("decode a batch: %w", err)
	}
	for _, request := range b.message.Requests {
		if !request.IsBatchable() || request.Write != nil && !isValidWrite(request.Write) {
			return errMalformedRequest
		}
	}
	return nil
}

// recordReply discards the reply of a call that has been deferred.
func (b *inboundBatch) recordReply(call *inboundCall) {
	b.mutex.Lock()
	if b.reply.Replies[call.batchIndex] != nil {
		b.mutex.Unlock()
		return
	}
	b.reply.Replies[call.batchIndex] = &call.reply
	b.countAnswersAndUnlock(1)
}

// countAnswersAndUnlock sends the reply once it is complete. b may be reused before it returns.
func (b *inboundBatch) countAnswersAndUnlock(count int) {
	b.pendingCount -= count
	isComplete, answered := count > 0 && b.pendingCount == 0, b.answered
	if b.mutex.Unlock(); !isComplete {
		return
	}
	b.responder.Respond(&b.reply, nil, nil)
	if answered != nil {
		answered.Notify()
	} else {
		b.release()
	}
}

// release drops the references to the owner, which the pool would otherwise keep in memory after its incarnation has ended.
func (b *inboundBatch) release() {
	if b.hasDeferred {
		return
	}
	for _, slot := range b.slots[:len(b.message.Requests)] {
		slot.call.owner = nil
	}
	if len(b.slots) > maxPooledCallCount {
		b.slots, b.message.Requests, b.reply.Replies = append([]*batchSlot(nil), b.slots[:maxPooledCallCount]...), nil, nil
	}
	b.runtime, b.responder, b.answered = nil, nil, nil
	batchPool.Put(b)
}

// setBlocked records that call begins or ends a wait. The shard's mutex may be held.
func (b *inboundBatch) setBlocked(call *inboundCall, isBlocked bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	slot := b.slots[call.batchIndex]
	if isBlocked && !slot.isBlocked {
		slot.blockedAt = b.runtime.Now()
	}
	if slot.isBlocked = isBlocked; isBlocked && b.answered == nil {
		b.answered = b.runtime.NewSignal()
		b.runtime.GoOnLoop(b.deferBlockedCalls)
	}
}

// deferBlockedCalls answers each call that has been blocked for maxBlockedTime, so that a slow read delays only its own key. It returns once none is blocked.
func (b *inboundBatch) deferBlockedCalls() {
	for answered, timeout := b.answered, maxBlockedTime; timeout != sched.Forever; {
		if answered.Wait(timeout) {
			b.release()
			return
		}
		b.mutex.Lock()
		deferredCount, now := 0, b.runtime.Now()
		timeout = sched.Forever
		for index, reply := range b.reply.Replies {
			switch slot := b.slots[index]; {
			case reply != nil || !slot.isBlocked:
			case now-slot.blockedAt < maxBlockedTime:
				timeout = min(timeout, slot.blockedAt+maxBlockedTime-now)
			default:
				b.reply.Replies[index], b.hasDeferred = &deferredReply, true
				deferredCount++
			}
		}
		if timeout == sched.Forever {
			b.answered = nil
		}
		b.countAnswersAndUnlock(deferredCount)
	}
}

// hasExpired reports whether the sender no longer waits for call.
func (b *inboundBatch) hasExpired(call *inboundCall) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reply.Replies[call.batchIndex] != nil || b.runtime.Now() > b.responder.GetDeadline()
}
