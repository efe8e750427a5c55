package eventloop

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

// maxClientInputTime limits the time that one turn spends on new input from clients.
const maxClientInputTime = 2 * time.Millisecond

// watcher receives the events of one descriptor, on its loop. It must not block.
type watcher interface{ handleEvents(events uint32) }

// Loop runs tasks one at a time.
type Loop struct {
	pool   *Pool
	index  int
	poller *poller
	// current is the task that is running, if any.
	current atomic.Pointer[task]
	// clientTime is the total time for which the tasks of clients have run.
	clientTime atomic.Int64

	mutex  sync.Mutex
	queues [priorityCount + 1][]*task
	// isWaiting is set while the loop needs an interrupt to notice a queued task.
	isWaiting  bool
	isStopping bool
	idleTasks  []*task

	// The remaining fields belong to the loop and its tasks.
	watchers map[int32]watcher
	timers   timerHeap
	running  []*task
	// postponed holds the tasks that continue after the next poll.
	postponed []*task
	// inputDelay is the time for which the latest task of priorityClientInput was queued.
	inputDelay time.Duration
}

// GetIndex returns the position of the loop in its Pool.
func (l *Loop) GetIndex() int { return l.index }

// WatchDescriptor calls handler on the loop whenever descriptor, such as an eventfd
// that reports finished disk writes, becomes readable. handler must not block.
// The watch is edge-triggered, and lasts as long as the process.
func (l *Loop) WatchDescriptor(descriptor int, handler func()) error {
	result, done := error(nil), l.pool.NewSignal()
	l.startTask(func() {
		result = l.addWatcher(descriptor, unix.EPOLLIN, watcherFunc(handler))
		done.Notify()
	}, priorityRunning, priorityRunning)
	done.Wait(sched.Forever)
	return result
}

type watcherFunc func()

func (f watcherFunc) handleEvents(uint32) { f() }

func (l *Loop) addWatcher(descriptor int, events uint32, added watcher) error {
	l.watchers[int32(descriptor)] = added
	return l.poller.addDescriptor(descriptor, events)
}

func (l *Loop) removeWatcher(descriptor int) {
	delete(l.watchers, int32(descriptor))
	l.poller.removeDescriptor(descriptor)
}

// startTask runs function as a task. Any goroutine may call it.
func (l *Loop) startTask(function func(), initial, afterWaits priority) {
	l.pool.taskCount.Add(1)
	var started *task
	l.mutex.Lock()
	if last := len(l.idleTasks) - 1; last >= 0 {
		started, l.idleTasks = l.idleTasks[last], l.idleTasks[:last]
	} else {
		started = newTask(l)
	}
	started.assignment = function
	started.wakePriority.Store(uint32(afterWaits))
	l.mutex.Unlock()
	started.wakeWithPriority(initial)
}

func (l *Loop) takeAssignment(idle *task) (function func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	function, idle.assignment = idle.assignment, nil
	return function
}

// finishTask reports whether the loop keeps finished for another function.
func (l *Loop) finishTask(finished *task) (isKept bool) {
	l.mutex.Lock()
	if isKept = len(l.idleTasks) < maxIdleTaskCount; isKept {
		l.idleTasks = append(l.idleTasks, finished)
	}
	l.mutex.Unlock()
	if l.pool.taskCount.Add(-1) == 0 && l.pool.isClosed.Load() {
		l.pool.Close()
	}
	return isKept
}

func (l *Loop) enqueueTask(runnable *task, level priority) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queues[level] = append(l.queues[level], runnable)
	if level == priorityClientInput {
		runnable.queuedTime = l.pool.Now()
	}
	l.interruptLocked()
}

func (l *Loop) interruptLocked() {
	if l.isWaiting {
		l.isWaiting = false
		l.poller.interrupt()
	}
}

func (l *Loop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopping = true
	l.interruptLocked()
}

func (l *Loop) run() {
	for l.pollEvents() {
		l.runQueuedTasks(priorityRunning)
		l.runClientInput()
		l.runQueuedTasks(priorityWriter)
	}
	l.mutex.Lock()
	idleTasks := l.idleTasks
	l.idleTasks = nil
	l.mutex.Unlock()
	for _, idle := range idleTasks {
		idle.stop()
	}
	l.poller.close()
}

// pollEvents waits until a task is runnable. It returns false if the loop must end.
func (l *Loop) pollEvents() bool {
	now, timeout := l.pool.Now(), sched.Forever
	if len(l.timers) > 0 {
		timeout = max(0, l.timers[0].wakeTime-now)
	}
	l.mutex.Lock()
	if l.isStopping {
		l.mutex.Unlock()
		return false
	}
	if len(l.postponed) > 0 || l.findRunnablePriority() <= priorityClientInput {
		timeout = 0
	}
	l.isWaiting = timeout > 0
	l.mutex.Unlock()
	events := l.poller.waitForEvents(now, timeout)
	l.mutex.Lock()
	l.isWaiting = false
	l.mutex.Unlock()
	for _, event := range events {
		if target := l.watchers[event.Fd]; target != nil {
			target.handleEvents(event.Events)
		}
	}
	now = l.pool.Now()
	for len(l.timers) > 0 && l.timers[0].wakeTime <= now {
		heap.Pop(&l.timers).(*task).wake()
	}
	for _, resumed := range l.postponed {
		if resumed.client != nil {
			resumed.wakeWithPriority(priorityClientInput)
		} else {
			resumed.wake()
		}
	}
	clear(l.postponed)
	l.postponed = l.postponed[:0]
	l.pool.scaler.adjustLoopCount(l.pool.loops, now)
	return true
}

func (l *Loop) findRunnablePriority() (level priority) {
	for level <= priorityClientInput && len(l.queues[level]) == 0 {
		level++
	}
	return level
}

// runQueuedTasks runs tasks, the most urgent first, until none of at least lastPriority is runnable.
func (l *Loop) runQueuedTasks(lastPriority priority) {
	for {
		l.mutex.Lock()
		level := l.findRunnablePriority()
		if level > lastPriority {
			l.mutex.Unlock()
			return
		}
		l.running, l.queues[level] = l.queues[level], l.running[:0]
		l.mutex.Unlock()
		for _, runnable := range l.running {
			l.runTask(runnable)
		}
		clear(l.running)
	}
}

func (l *Loop) runClientInput() {
	now := l.pool.Now()
	for endTime := now + maxClientInputTime; now < endTime; now = l.pool.Now() {
		l.mutex.Lock()
		queue := &l.queues[priorityClientInput]
		if len(*queue) == 0 {
			l.mutex.Unlock()
			return
		}
		runnable := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		l.inputDelay = max(0, now-runnable.queuedTime)
		l.mutex.Unlock()
		if runnable.client != nil {
			runnable.client.inputDelay.Add(int64(l.inputDelay))
		}
		l.runTask(runnable)
	}
}

func (l *Loop) runTask(runnable *task) {
	if owner := runnable.loop.Load(); owner != l { // It moved after it was queued here.
		owner.enqueueTask(runnable, priorityRunning)
		return
	}
	runnable.isQueued.Store(false)
	l.current.Store(runnable)
	if runnable.client != nil && len(l.pool.loops) > 1 {
		startTime := l.pool.Now()
		runnable.continueRunning()
		l.clientTime.Add(int64(l.pool.Now() - startTime))
	} else {
		runnable.continueRunning()
	}
	l.current.Store(nil)
	if destination := runnable.destination; destination != nil {
		runnable.destination = nil
		runnable.loop.Store(destination)
		runnable.wakeWithPriority(priorityClientInput)
	}
}
