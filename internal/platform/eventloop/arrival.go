package eventloop

// arrivalState bounds from below the logical time at which a connection's input reached the kernel. No
// clock can tell that: input waits in a socket or in the accept backlog while the process, and its clock, stand still.
type arrivalState struct {
	// unreadSince holds for the input that is still in the kernel, and readSince for that of the latest read.
	unreadSince, readSince int64
	// watchedAtCount is the loop's completePollCount when it began to watch the socket. Those polls say nothing about it.
	watchedAtCount uint64
}

// SetLogicalTime sets the counter that GetArrivalTime reports. It is initially 0. Any goroutine may call it.
func (p *Pool) SetLogicalTime(now int64) {
	if p.logicalTime.Swap(now) == now {
		return
	}
	for _, polling := range p.loops {
		polling.mutex.Lock()
		polling.interruptLocked()
		polling.mutex.Unlock()
	}
}

// GetArrivalTime returns a value that SetLogicalTime had set before the bytes of the latest Read arrived, however
// long they have waited since. Only the reading task may call it.
func (c *Connection) GetArrivalTime() int64 { return c.arrival.readSince }

// recordEvent precedes the handling of each event. If the socket was empty, whatever it now holds has
// arrived after the loop's latest complete poll began, or that poll would have reported it.
func (c *Connection) recordEvent() {
	if c.loop.completePollCount > c.arrival.watchedAtCount && !c.reading.isReady {
		c.arrival.unreadSince = c.loop.polledTime
	}
}
