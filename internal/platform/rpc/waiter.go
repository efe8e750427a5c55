package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// maxRetainedMessageBytes limits the buffer that a pooled call keeps.
const maxRetainedMessageBytes = 16 << 10

// PendingCall is a call whose caller waits for other events too. The caller ends it with TakeResult or Abandon.
type PendingCall[Request, Reply any] struct {
	method Method[Request, Reply]
	peer   Peer
	waiter *replyWaiter
}

// Start sends request without blocking, and notifies notifier once the call is done.
func (m Method[Request, Reply]) Start(endpoint Endpoint, peer Peer, timeout time.Duration, request *Request, notifier Notifier) PendingCall[Request, Reply] {
	waiter := acquireWaiter()
	waiter.notifier = notifier
	m.startCall(endpoint, peer, timeout, request, waiter.receive)
	return PendingCall[Request, Reply]{method: m, peer: peer, waiter: waiter}
}

// Call sends request and waits for the reply.
func (m Method[Request, Reply]) Call(endpoint Endpoint, peer Peer, timeout time.Duration, request *Request) (*Reply, error) {
	waiter := acquireWaiter()
	if waiter.runtime != endpoint.Runtime { // Only tests have several runtimes in one process.
		waiter.runtime, waiter.signal = endpoint.Runtime, endpoint.Runtime.NewSignal()
	}
	waiter.notifier = waiter.signal
	m.startCall(endpoint, peer, timeout, request, waiter.receive)
	waiter.signal.Wait(sched.Forever)
	return PendingCall[Request, Reply]{method: m, peer: peer, waiter: waiter}.TakeResult(new(Reply))
}

// IsDone reports whether the call has a reply or an error.
func (p PendingCall[Request, Reply]) IsDone() bool { return p.waiter.hasEnded.Load() }

// TakeResult requires IsDone. It decodes into reply, which must be zero, and in the caller, so a large reply costs the event loop only a copy.
func (p PendingCall[Request, Reply]) TakeResult(reply *Reply) (*Reply, error) {
	defer p.waiter.release()
	return p.method.decodeReply(reply, p.peer, p.waiter.message, p.waiter.attachment, p.waiter.err)
}

// Abandon discards the call's result. The request may still execute, and the notifier may still be notified.
func (p PendingCall[Request, Reply]) Abandon() { p.waiter.endOrDiscard() }

// replyWaiter holds the result of a call until the caller takes it.
type replyWaiter struct {
	// receive is the method value of storeResult, which is allocated once.
	receive  func([]byte, *buffer.Buffer, error)
	notifier Notifier
	// signal belongs to runtime, and is kept for the next Call.
	runtime sched.Runtime
	signal  sched.Signal

	// hasEnded is set by the result or by Abandon, whichever is first.
	hasEnded   atomic.Bool
	message    []byte
	attachment *buffer.Buffer
	err        error
}

var waiterPool sync.Pool

func acquireWaiter() *replyWaiter {
	waiter, _ := waiterPool.Get().(*replyWaiter)
	if waiter == nil {
		waiter = &replyWaiter{}
		waiter.receive = waiter.storeResult
	}
	return waiter
}

func (w *replyWaiter) storeResult(message []byte, attachment *buffer.Buffer, err error) {
	w.message, w.attachment, w.err = append(w.message[:0], message...), attachment, err
	notifier := w.notifier // The caller may reuse w as soon as it has ended.
	w.endOrDiscard()
	notifier.Notify()
}

func (w *replyWaiter) endOrDiscard() {
	if w.hasEnded.Swap(true) {
		w.attachment.Release()
		w.release()
	}
}

func (w *replyWaiter) release() {
	w.hasEnded.Store(false)
	if w.notifier, w.attachment, w.err = nil, nil, nil; cap(w.message) <= maxRetainedMessageBytes {
		waiterPool.Put(w)
	}
}
