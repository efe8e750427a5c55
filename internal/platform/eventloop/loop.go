package eventloop

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

// watcher receives the events of one descriptor, on its loop. It must not block.
type watcher interface{ handleEvents(events uint32) }

// Loop runs tasks one at a time.
type Loop struct {
	pool   *Pool
	index  int
	poller *poller
	// current is the task that is running, if any.
	current atomic.Pointer[task]
	// runCount counts the resumptions of tasks.
	runCount    atomic.Uint64
	clientCount atomic.Int32
	turns       turnHistogram

	mutex  sync.Mutex
	queues [priorityCount][]*task
	// isWaiting is set while the loop needs an interrupt to notice a queued task.
	isWaiting  bool
	isStopping bool
	idleTasks  []*task

	// The remaining fields belong to the loop and its tasks.
	watchers []watcher
	timers   timerHeap
	running  []*task
	urgent   urgentState
	// postponed holds the tasks that continue after the next poll.
	postponed []*task
	// clientInput holds the clients whose input has arrived, and idleClients those without a request. Both are in order of time.
	clientInput [classCount]clientList
	idleClients clientList
	// resumedClients holds those whose suspended request can continue.
	resumedClients clientList
	// silentClients holds the idle clients that have never had input.
	silentClients clientList
	// refusedCredit is the time that ClassRefused may use ahead of the other classes. It was last raised at creditedAt.
	refusedCredit, creditedAt time.Duration
	// serveClient is the function of every client's task, and serveJob that of every job's.
	serveClient, serveJob func()
	turnStart             time.Duration
	// polledTime is the pool's logical time before the latest poll that returned all ready events. completePollCount counts such polls.
	polledTime        int64
	completePollCount uint64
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
	l.watchers = append(l.watchers, make([]watcher, max(0, descriptor+1-len(l.watchers)))...)
	l.watchers[descriptor] = added
	return l.poller.addDescriptor(descriptor, events)
}

func (l *Loop) removeWatcher(descriptor int) {
	l.watchers[descriptor] = nil
	l.poller.removeDescriptor(descriptor)
}

// startTask runs function as a task. Any goroutine may call it.
func (l *Loop) startTask(function func(), initial, afterWaits priority) {
	l.retain()
	l.assignTask(function, afterWaits).wakeWithPriority(initial)
}

// assignTask returns a task that calls function when it is next resumed. It prefers the latest idle task, whose stack is in the cache.
func (l *Loop) assignTask(function func(), afterWaits priority) (assigned *task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.idleTasks) - 1; last >= 0 {
		assigned, l.idleTasks = l.idleTasks[last], l.idleTasks[:last]
	} else {
		assigned = &task{loop: l, timerIndex: -1}
	}
	assigned.assignment = function
	assigned.wakePriority.Store(uint32(afterWaits))
	return assigned
}

// retain keeps the pool's loops running until release.
func (l *Loop) retain() { l.pool.referenceCount.Add(1) }

func (l *Loop) release() {
	if l.pool.referenceCount.Add(-1) == 0 && l.pool.isClosed.Load() {
		l.pool.Close()
	}
}

func (l *Loop) takeAssignment(idle *task) (function func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	function, idle.assignment = idle.assignment, nil
	return function
}

// finishTask reports whether the loop keeps finished for another function.
func (l *Loop) finishTask(finished *task) (isKept bool) {
	if finished.client == nil && finished.job == nil { // A connection holds a reference for all of its tasks.
		defer l.release()
	}
	finished.client, finished.job = nil, nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isKept = len(l.idleTasks) < maxIdleTaskCount; isKept {
		l.idleTasks = append(l.idleTasks, finished)
	}
	return isKept
}

func (l *Loop) enqueueTask(runnable *task, level priority) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queues[level] = append(l.queues[level], runnable)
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
	l.serveClient = func() { l.current.Load().client.serveInput() }
	l.serveJob = func() { l.current.Load().job.runFunction() }
	for l.turnStart = l.pool.Now(); l.pollEvents(); {
		l.runQueuedTasks(priorityRunning)
		l.runResumedClients()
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
	l.turns.recordTurn(now - l.turnStart)
	if len(l.timers) > 0 {
		timeout = max(0, l.timers[0].wakeTime-now)
	}
	l.mutex.Lock()
	if l.isStopping {
		l.mutex.Unlock()
		return false
	}
	logicalTime := l.pool.logicalTime.Load()
	if logicalTime != l.polledTime || len(l.postponed) > 0 || l.resumedClients.first != nil || l.hasClientInput() || l.findRunnablePriority() < priorityCount {
		timeout = 0
	}
	l.isWaiting = timeout > 0
	l.mutex.Unlock()
	events := l.poller.waitForEvents(now, timeout)
	l.mutex.Lock()
	l.isWaiting = false
	l.mutex.Unlock()
	l.turnStart = l.pool.Now()
	for _, event := range events {
		if int(event.Fd) < len(l.watchers) && l.watchers[event.Fd] != nil {
			l.watchers[event.Fd].handleEvents(event.Events)
		}
	}
	if events != nil && len(events) < maxEventsPerPoll {
		l.polledTime, l.completePollCount, l.urgent.polledAt = logicalTime, l.completePollCount+1, l.turnStart
	}
	for len(l.timers) > 0 && l.timers[0].wakeTime <= l.turnStart {
		if expired := heap.Pop(&l.timers).(*task); expired.client != nil && expired == expired.client.idleTimer {
			expired.client.queueInput(l.turnStart)
		} else {
			expired.wake()
		}
	}
	for _, resumed := range l.postponed {
		if resumed.client != nil {
			resumed.client.queueInput(l.turnStart)
		} else {
			resumed.wake()
		}
	}
	clear(l.postponed)
	l.postponed = l.postponed[:0]
	return true
}

func (l *Loop) findRunnablePriority() (level priority) {
	for level < priorityCount && len(l.queues[level]) == 0 {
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
		for index, runnable := range l.running {
			if level > priorityUrgent && index%tasksPerUrgentCheck == tasksPerUrgentCheck-1 {
				l.serveUrgentConnections()
			}
			l.runEntry(runnable)
		}
		clear(l.running)
	}
}

// runEntry takes a task that has left its queue.
func (l *Loop) runEntry(runnable *task) {
	runnable.isQueued.Store(false)
	if due := runnable.job; due != nil && runnable == &due.entry {
		l.runJob(due)
	} else if client := runnable.client; client != nil && client.class == ClassBulk {
		client.queueInput(l.turnStart)
	} else {
		l.runTask(runnable)
	}
}

func (l *Loop) runTask(runnable *task) {
	l.runCount.Add(1)
	l.current.Store(runnable)
	runnable.continueRunning()
	l.current.Store(nil)
}
