package eventloop

import "tenure/internal/platform/sched"

// IsPolling returns the argument of the latest SetPolling.
func (c *Connection) IsPolling() bool { return c.reading.isPolling }

// WaitForInput returns once MayHaveInput is true, after InterruptWait, or spuriously. It ignores the read deadline. Only the reading task may call it.
func (c *Connection) WaitForInput() {
	if !c.reading.isReady {
		c.reading.turnBytes, c.writing.turnBytes = 0, 0
		c.reading.waiter.Store(c.task)
		c.task.suspend(sched.Forever)
		c.reading.waiter.Store(nil)
	}
}

// WaitForInterrupt returns after InterruptWait, or spuriously. Only ClientHandler.ServeInput may call it.
func (c *Connection) WaitForInterrupt() { c.task.suspend(sched.Forever) }

// InterruptWait ends a WaitForInput or a WaitForInterrupt in progress. Only a task of the connection's loop may call it, while ClientHandler.ServeInput runs.
func (c *Connection) InterruptWait() { c.task.wake() }
