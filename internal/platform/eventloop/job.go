package eventloop

import (
	"container/heap"
	"time"
)

// job is the reader or the writer of a connection to another node. It has no task between its runs, and takes the latest
// idle one for each. So a turn serves all of its connections on one stack, which stays in the processor's cache.
type job struct {
	// entry stands for the job in its loop's queues and timers, and never runs.
	entry      task
	connection *Connection
	function   func() (isDone bool)
	// mustRepeat is set if the job became due during the current run.
	isRunning, mustRepeat, isDone bool
}

// createJobs precedes any use of c by another goroutine. The jobs count as queued until Start, so nothing runs them earlier.
func (c *Connection) createJobs() *Connection {
	jobs := new([2]job)
	c.reading.job, c.writing.job = &jobs[0], &jobs[1]
	for index, level := range [...]priority{priorityRunning, priorityWriter} {
		created := &jobs[index]
		created.connection, created.entry.loop, created.entry.job, created.entry.timerIndex = c, c.loop, created, -1
		created.entry.wakePriority.Store(uint32(level))
		created.entry.isQueued.Store(true)
	}
	return c
}

// Start runs reader and writer as tasks, and each of them again, possibly spuriously, until it returns true: reader after new input, writer
// after RequestWrite, and both after Close. reader may return false only while IsDrained. writer runs when the loop's
// other tasks have had their turn. The socket closes when both are done.
func (c *Connection) Start(reader, writer func() (isDone bool)) {
	c.reading.job.function, c.writing.job.function, c.jobCount = reader, writer, 2
	c.loop.retain()
	c.loop.enqueueTask(&c.writing.job.entry, priorityWriter)
	c.loop.enqueueTask(&c.reading.job.entry, priorityRunning)
}

// IsDrained reports whether a Read is certain to wait. Only the reading task may call it.
func (c *Connection) IsDrained() bool { return !c.reading.isReady && !c.isClosed.Load() }

// RequestWrite runs the writer of Start. Any goroutine may call it.
func (c *Connection) RequestWrite() { c.writing.job.entry.wake() }

// RequestWriteAfter runs the writer of Start again after delay, unless it runs earlier. Only the writer may call it, once before it returns false.
func (c *Connection) RequestWriteAfter(delay time.Duration) {
	entry := &c.writing.job.entry
	entry.wakeTime = c.pool.Now() + delay
	heap.Push(&c.loop.timers, entry)
}

func (l *Loop) runJob(due *job) {
	if due.mustRepeat = due.isRunning; due.isRunning || due.isDone {
		return
	}
	if due.entry.timerIndex >= 0 {
		heap.Remove(&l.timers, due.entry.timerIndex)
	}
	assigned := l.assignTask(l.serveJob, priority(due.entry.wakePriority.Load()))
	assigned.job, due.isRunning = due, true
	l.runTask(assigned)
}

func (j *job) runFunction() {
	c := j.connection
	// A job that cannot get events still runs, and finds the connection closed.
	if !c.isWatched && !c.watchEvents() {
		c.isClosed.Store(true)
	}
	if j.isDone, j.isRunning = j.function(), false; j.isDone {
		if c.jobCount--; c.jobCount == 0 {
			c.closeDescriptor()
			c.loop.release()
		}
		return
	}
	if j == c.reading.job {
		c.reading.turnBytes, c.writing.turnBytes = 0, 0
	}
	if j.mustRepeat {
		j.entry.wake()
	}
}
