package s3

import (
	"errors"

	"tenure/internal/object"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/sched"
)

// errSuspended is the result of a handler whose call of the store has not ended yet.
var errSuspended = errors.New("the request waits for the store")

// storeCall is a call of the store that no task waits for.
type storeCall struct {
	// next is the rest of the handler.
	next func(*request) error
	// isDone is set with the result, which is put or version, and err.
	isDone  bool
	put     object.WriteResult
	version *object.Object
	err     error
	// done is set while a request that has a task of its own waits.
	done sched.Signal
}

// putReceiver and lookupReceiver take the results of a request's calls.
type (
	putReceiver    request
	lookupReceiver request
)

func (p *putReceiver) LoadState(depth int)    { (*request)(p).loadState(depth) }
func (l *lookupReceiver) LoadState(depth int) { (*request)(l).loadState(depth) }

func (r *request) loadState(depth int) {
	if depth == 0 {
		prefetch.LoadValue(r)
	} else {
		prefetch.LoadValue(r.connection)
		r.client.LoadSocket()
	}
}

func (p *putReceiver) HandleResult(result object.WriteResult, err error) {
	p.call.put = result
	(*request)(p).endCall(err)
}

func (l *lookupReceiver) HandleResult(version *object.Object, err error) {
	l.call.version = version
	(*request)(l).endCall(err)
}

func (r *request) endCall(err error) {
	switch r.call.isDone, r.call.err = true, err; {
	case r.call.next != nil:
		r.connection.ResumeRequest()
	case r.call.done != nil:
		r.call.done.Notify()
	}
}

// continueAfterCall returns the result of next once the call that r has just started has ended, or else errSuspended.
func (r *request) continueAfterCall(next func(*request) error) error {
	if !r.call.isDone && r.maySuspend {
		r.call.next = next
		return errSuspended
	}
	if !r.call.isDone {
		r.call.done = r.server.loops.NewSignal()
		r.call.done.Wait(sched.Forever)
	}
	r.call.isDone, r.call.done = false, nil
	return next(r)
}

// ContinueRequest implements http1.SuspendedRequest.
func (r *request) ContinueRequest() (keepsOpen bool, err error) {
	next := r.call.next
	r.call.next = nil
	return r.finishAlone(r.explainError(r.continueAfterCall(next)))
}
