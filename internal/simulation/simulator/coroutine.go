package simulator

import (
	"iter"
	"sync"
)

// coroutine runs the functions of one task after another, in any run. It never ends, unless a function calls runtime.Goexit:
// the race detector does not free the state of a coroutine that has ended, and slows down with their number.
type coroutine struct {
	// task is nil while the coroutine must call no function.
	task   *task
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

var idleCoroutines struct {
	mutex  sync.Mutex
	values []*coroutine
}

func acquireCoroutine() *coroutine {
	idleCoroutines.mutex.Lock()
	defer idleCoroutines.mutex.Unlock()
	if last := len(idleCoroutines.values) - 1; last >= 0 {
		c := idleCoroutines.values[last]
		idleCoroutines.values = idleCoroutines.values[:last]
		return c
	}
	c := &coroutine{}
	c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		for c.yield = yield; ; yield(struct{}{}) {
			if c.task != nil {
				c.task.process.simulator.callFunction(c.task)
			}
		}
	})
	return c
}

// release unwinds the function in which c is blocked, if any, and returns c to idleCoroutines.
func (c *coroutine) release() {
	c.task = nil
	if _, isAlive := c.resume(); isAlive {
		idleCoroutines.mutex.Lock()
		defer idleCoroutines.mutex.Unlock()
		idleCoroutines.values = append(idleCoroutines.values, c)
	}
}
