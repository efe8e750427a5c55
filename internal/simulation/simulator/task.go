package simulator

import (
	"fmt"
	"runtime/debug"
	"time"

	"tenure/internal/platform/sched"
)

// task is a function of a process. It is reused for later functions of the same run.
type task struct {
	process  *Process
	function func()
	// index is the task's index in process.tasks.
	index     int
	timeout   timer
	coroutine *coroutine
}

// unwinding is the panic value that ends a task of a crashed process.
type unwinding struct{}

func (s *Simulator) startTask(process *Process, function func()) {
	var t *task
	if last := len(s.idleTasks) - 1; last >= 0 {
		t, s.idleTasks = s.idleTasks[last], s.idleTasks[:last]
	} else {
		t = &task{coroutine: acquireCoroutine()}
		t.coroutine.task = t
	}
	t.process, t.function, t.index = process, function, len(process.tasks)
	process.tasks = append(process.tasks, t)
	s.runnable = append(s.runnable, step{process: process, task: t})
}

// callFunction runs t.function, and then makes t idle. The tasks of a crashed process remain for unwindTasks.
func (s *Simulator) callFunction(t *task) {
	process := t.process
	defer func() {
		if value := recover(); value != nil && !process.isCrashed {
			s.recordPanic("process "+process.name, value)
		}
	}()
	t.function()
	if process.isCrashed {
		return
	}
	last := len(process.tasks) - 1
	process.tasks[t.index] = process.tasks[last]
	process.tasks[t.index].index = t.index
	process.tasks = process.tasks[:last]
	t.function = nil
	s.idleTasks = append(s.idleTasks, t)
}

func (s *Simulator) recordPanic(origin string, value any) {
	s.Fail(fmt.Errorf("panic in %s: %v\n%s", origin, value, debug.Stack()))
}

func (s *Simulator) resumeTask(t *task) {
	s.currentTask = t
	t.coroutine.resume()
	s.currentTask = nil
}

// getBlockingTask returns the task that is about to block, or unwinds it if its process has crashed.
func (s *Simulator) getBlockingTask() *task {
	t := s.currentTask
	if t == nil {
		panic("simulator: blocking call in a callback that must not block")
	}
	if t.process.isCrashed {
		panic(unwinding{})
	}
	return t
}

// suspend blocks t until timeout elapses or wake is called.
func (s *Simulator) suspend(t *task, timeout time.Duration) {
	t.timeout.step = step{process: t.process, task: t}
	s.startTimer(&t.timeout, timeout)
	t.block()
}

func (t *task) block() {
	if t.coroutine.yield(struct{}{}); t.coroutine.task == nil {
		panic(unwinding{})
	}
}

// unwindTasks ends the tasks of a crashed process. Their deferred calls run,
// but cannot block, start tasks or send messages.
func (s *Simulator) unwindTasks(process *Process) {
	for _, t := range process.tasks {
		s.timers.remove(&t.timeout)
		s.currentTask = t
		t.coroutine.release()
		t.function, t.coroutine = nil, nil
	}
	s.currentTask, process.tasks = nil, nil
}

func (s *Simulator) unwindAllTasks() {
	for _, process := range s.processes {
		process.isCrashed = true
	}
	for _, process := range s.processes {
		s.unwindTasks(process)
	}
	for _, t := range s.idleTasks {
		t.coroutine.release()
	}
}

// releaseState drops the references to the simulated programs. A value in a global sync.Pool can refer to a process
// of a finished run while it is used in the next one, which would keep a chain of all runs in memory.
func (s *Simulator) releaseState() {
	for _, process := range s.processes {
		process.HealthTable, process.handlers, process.parkedSteps, process.openRequests = nil, nil, nil, nil
	}
	s.timers, s.runnable, s.idleTasks, s.network = timerHeap{}, nil, nil, network{}
}

// signal implements sched.Signal.
type signal struct {
	process   *Process
	waiter    *task
	isPending bool
	// isWaitUnbounded is true while waiter has neither a timer nor a runnable step.
	isWaitUnbounded bool
}

func (n *signal) Notify() {
	n.isPending = true
	s, t := n.process.simulator, n.waiter
	if t != nil && (n.isWaitUnbounded || s.timers.remove(&t.timeout)) {
		n.isWaitUnbounded = false
		s.runnable = append(s.runnable, step{process: t.process, task: t})
	}
}

func (n *signal) Wait(timeout time.Duration) bool {
	if n.waiter != nil {
		panic("simulator: two goroutines wait on one Signal")
	}
	if !n.isPending && timeout <= 0 {
		return false
	}
	s := n.process.simulator
	t := s.getBlockingTask()
	n.waiter = t
	switch {
	case n.isPending:
		// Other tasks may run even if the wait is already satisfied.
		s.runnable = append(s.runnable, step{process: t.process, task: t})
		t.block()
	case timeout == sched.Forever:
		n.isWaitUnbounded = true
		t.block()
	default:
		s.suspend(t, n.process.convertToVirtual(timeout))
	}
	wasNotified := n.isPending
	n.waiter, n.isPending = nil, false
	return wasNotified
}
