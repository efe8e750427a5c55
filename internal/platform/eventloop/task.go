package eventloop

import (
	"container/heap"
	"iter"
	"sync/atomic"
	"time"

	"github.com/petermattis/goid"

	"tenure/internal/platform/sched"
)

// priority orders the runnable tasks of a loop. The package comment gives the reason for each.
type priority uint8

const (
	priorityUrgent priority = iota
	priorityRunning
	priorityStarting
	priorityWriter
	priorityCount
)

// maxIdleTaskCount limits the coroutines that a loop keeps for reuse.
const maxIdleTaskCount = 1024

// task is a coroutine that runs one function after another. It may be resumed spuriously.
type task struct {
	loop        *Loop
	goroutineID atomic.Int64
	// isQueued is set while the task is in one of a loop's queues.
	isQueued atomic.Bool
	// wakePriority is the priority of the task after a notification.
	wakePriority atomic.Uint32

	// assignment is the next function of an idle task. Loop.mutex guards it.
	assignment func()

	// The remaining fields belong to the task and its loop.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// client is the connection of Listener.Accept that the task serves, or nil.
	client *Connection
	// job is the one that the task runs, or whose entry it is, or nil.
	job *job
	// wakeTime is valid while timerIndex, the position in Loop.timers, is not negative.
	wakeTime   time.Duration
	timerIndex int
}

// continueRunning runs the task until it suspends. Only its loop calls it.
func (t *task) continueRunning() {
	if t.resume == nil {
		t.resume, t.stop = iter.Pull(t.runFunctions)
	}
	t.resume()
}

func (t *task) runFunctions(yield func(struct{}) bool) {
	t.yield = yield
	t.goroutineID.Store(goid.Get())
	for {
		if function := t.loop.takeAssignment(t); function != nil {
			function()
			if !t.loop.finishTask(t) {
				return
			}
		}
		if !yield(struct{}{}) {
			return
		}
	}
}

// wake makes the task's loop resume it. Any goroutine may call it.
func (t *task) wake() { t.wakeWithPriority(priority(t.wakePriority.Load())) }

func (t *task) wakeWithPriority(level priority) {
	if !t.isQueued.Swap(true) {
		t.loop.enqueueTask(t, level)
	}
}

// suspend returns after wake, at deadline, or spuriously.
func (t *task) suspend(deadline time.Duration) {
	if deadline == sched.Forever {
		t.yield(struct{}{})
		return
	}
	timers := &t.loop.timers
	t.wakeTime = deadline
	heap.Push(timers, t)
	t.yield(struct{}{})
	if t.timerIndex >= 0 {
		heap.Remove(timers, t.timerIndex)
	}
}

// endTurn suspends the task until its loop has polled its sockets again.
func (t *task) endTurn() {
	t.loop.postponed = append(t.loop.postponed, t)
	t.suspend(sched.Forever)
}

// timerHeap orders the tasks that wait with a timeout by wakeTime.
type timerHeap []*task

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].wakeTime < h[b].wakeTime }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].timerIndex, h[b].timerIndex = a, b
}

func (h *timerHeap) Push(value any) {
	added := value.(*task)
	added.timerIndex, *h = len(*h), append(*h, added)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h, removed.timerIndex = nil, (*h)[:lastIndex], -1
	return removed
}
