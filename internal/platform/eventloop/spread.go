package eventloop

// GoOnAnyLoop is GoOnLoop for a goroutine that serves a client. It takes the loops that serve clients in turn.
func (p *Pool) GoOnAnyLoop(function func()) {
	p.loops[p.spreadCount.Add(1)%p.clientLoopCount.Load()].startTask(function, priorityStarting, priorityRunning)
}
