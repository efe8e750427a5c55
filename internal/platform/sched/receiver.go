package sched

// Receiver takes the result of an operation that no task waits for. A pooled request implements it, so starting one allocates nothing.
type Receiver[Result any] interface {
	// HandleResult is called exactly once, on the event loop that started the operation, and possibly before the start has returned. It must not wait.
	HandleResult(result Result, err error)
}

// WaitForResult calls start, and returns what its Receiver gets.
func WaitForResult[Result any](runtime Runtime, start func(Receiver[Result])) (Result, error) {
	waiter := &resultWaiter[Result]{done: runtime.NewSignal()}
	start(waiter)
	waiter.done.Wait(Forever)
	return waiter.result, waiter.err
}

type resultWaiter[Result any] struct {
	done   Signal
	result Result
	err    error
}

func (w *resultWaiter[Result]) HandleResult(result Result, err error) {
	w.result, w.err = result, err
	w.done.Notify()
}
