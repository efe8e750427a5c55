package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// The kernel reports events in order of arrival, and a turn runs the tasks of all that it has read. With thousands of busy
// connections, a probe would wait for seconds, and the process would count as down. So urgent connections are in a second epoll set too.

const (
	// maxUrgentDelay is the time without a complete poll after which a loop serves its urgent connections between other tasks.
	maxUrgentDelay = 20 * time.Millisecond
	// tasksPerUrgentCheck is the number of tasks between two readings of the clock.
	tasksPerUrgentCheck = 8
)

// urgentState belongs to its loop.
type urgentState struct {
	// polledAt is the latest time at which the loop had read every event of the urgent connections.
	polledAt time.Duration
	running  []*task
}

// SetUrgent makes the reader and the writer of Start run before the loop's other tasks. Only the reader may call it.
func (c *Connection) SetUrgent() error {
	for _, urgent := range [...]*task{c.loop.current.Load(), &c.reading.job.entry, &c.writing.job.entry} {
		urgent.wakePriority.Store(uint32(priorityUrgent))
	}
	return controlSet(c.loop.poller.urgentDescriptor, unix.EPOLL_CTL_ADD, c.descriptor, unix.EPOLLIN|unix.EPOLLET)
}

// serveUrgentConnections does nothing unless that is overdue.
func (l *Loop) serveUrgentConnections() {
	now := l.pool.Now()
	if now-l.urgent.polledAt < maxUrgentDelay {
		return
	}
	l.urgent.polledAt = now
	for _, event := range l.poller.readEvents(l.poller.urgentDescriptor, 0) {
		// A later poll reports the event again, with any hang-up. Input that has been read by then costs one more read.
		if watching := l.watchers[event.Fd]; watching != nil {
			watching.handleEvents(unix.EPOLLIN)
		}
	}
	for hasTasks := true; hasTasks; clear(l.urgent.running) {
		l.mutex.Lock()
		l.urgent.running, l.queues[priorityUrgent] = l.queues[priorityUrgent], l.urgent.running[:0]
		l.mutex.Unlock()
		hasTasks = len(l.urgent.running) > 0
		for _, runnable := range l.urgent.running {
			l.runEntry(runnable)
		}
	}
}
