package eventloop

import (
	"runtime"
	"sync"
)

// taskInbox collects the tasks that goroutines start at about the same time.
type taskInbox struct {
	mutex     sync.Mutex
	functions []func()
	// deliveryCount selects the next loop.
	deliveryCount uint32
}

// GoOnAnyLoop is GoOnLoop for a goroutine that serves a client. It takes the loops that serve clients in turn.
//
// A backlog of such goroutines is in Go's run queue, where no loop sees it. So the first caller yields, and then passes on the
// tasks of all that have run meanwhile. They share one turn, and so their batches. See journal/bazel-cache.md.
func (p *Pool) GoOnAnyLoop(function func()) {
	inbox := &p.inbox
	inbox.mutex.Lock()
	inbox.functions = append(inbox.functions, function)
	isFirst := len(inbox.functions) == 1
	if inbox.mutex.Unlock(); !isFirst {
		return
	}
	runtime.Gosched()
	inbox.mutex.Lock()
	functions, selected := inbox.functions, p.loops[inbox.deliveryCount%p.clientLoopCount.Load()]
	inbox.functions, inbox.deliveryCount = nil, inbox.deliveryCount+1
	inbox.mutex.Unlock()
	for _, collected := range functions {
		selected.startTask(collected, priorityStarting, priorityRunning)
	}
}
