package rpc

import (
	"sync"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// maxRetainedMessageBytes limits the buffer that a pooled replyWaiter keeps.
const maxRetainedMessageBytes = 16 << 10

// replyWaiter holds the result of a blocking call. The caller decodes it, so a large reply costs the event loop only a copy.
type replyWaiter struct {
	runtime sched.Runtime
	done    sched.Signal
	// receive is the method value of storeResult, which is allocated once.
	receive func([]byte, *buffer.Buffer, error)

	message    []byte
	attachment *buffer.Buffer
	err        error
}

var waiterPool sync.Pool

func acquireWaiter(runtime sched.Runtime) *replyWaiter {
	waiter, _ := waiterPool.Get().(*replyWaiter)
	if waiter == nil || waiter.runtime != runtime { // Only tests have several runtimes in one process.
		waiter = &replyWaiter{runtime: runtime, done: runtime.NewSignal()}
		waiter.receive = waiter.storeResult
	}
	return waiter
}

func (w *replyWaiter) storeResult(message []byte, attachment *buffer.Buffer, err error) {
	w.message, w.attachment, w.err = append(w.message[:0], message...), attachment, err
	w.done.Notify()
}

func (w *replyWaiter) release() {
	if w.attachment, w.err = nil, nil; cap(w.message) <= maxRetainedMessageBytes {
		waiterPool.Put(w)
	}
}
