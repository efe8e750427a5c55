package eventloop

import (
	"container/heap"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

// maxClientInputTime limits the time that one turn spends on new input from clients.
const maxClientInputTime = 2 * time.Millisecond

// ClientHandler serves a connection of Listener.Accept.
type ClientHandler interface {
	// ServeInput runs as a task when the idle connection may have input. It returns true once it has
	// consumed all input, and false to close the connection.
	ServeInput() (keepsOpen bool)
	// HandleClose runs on the loop after the socket has been closed. It must not wait.
	HandleClose()
}

// clientState is the part of a Connection that only clients use. An idle client has no task, and neither has one whose
// input is queued. So the number of stacks, which the garbage collector scans, follows the requests in progress.
type clientState struct {
	handler ClientHandler
	// loopCount is the Pool.clientLoopCount among which the loop was selected.
	loopCount uint32
	// task is nil while the client is idle or suspended.
	task *task
	// The client is in at most one of its loop's lists, which it entered at listedTime as the last of listedCount.
	list           *clientList
	previous, next *Connection
	listedTime     time.Duration
	listedCount    int
	class          ClientClass
	hasHadInput    bool
	// acknowledgement stays acknowledgementNone for a connection without a handler.
	acknowledgement acknowledgementState
	// isSuspended is set from SuspendClient to ResumeClient.
	isSuspended bool
	// idleTimer is nil or an entry for Loop.timers that never runs. Its wakeTime is 0 unless SetIdleDeadline applies.
	idleTimer *task
}

// clientList is a queue of clients that can remove any of them.
type clientList struct {
	first, last *Connection
	count       int
}

// moveToList appends c to list, unless that is nil, and removes it from its current one.
func (c *Connection) moveToList(list *clientList, now time.Duration) {
	if current := c.list; current != nil {
		if current.count--; c.previous == nil {
			current.first = c.next
		} else {
			c.previous.next = c.next
		}
		if c.next == nil {
			current.last = c.previous
		} else {
			c.next.previous = c.previous
		}
	}
	if c.list, c.previous, c.next, c.listedTime = list, nil, nil, now; list == nil {
		return
	}
	list.count++
	c.listedCount = list.count
	if c.previous, list.last = list.last, c; c.previous == nil {
		list.first = c
	} else {
		c.previous.next = c
	}
}

// Serve makes handler serve a connection of Listener.Accept.
func (c *Connection) Serve(handler ClientHandler) {
	c.handler = handler
	c.pool.silentCount.Add(1)
	c.loop.retain()
	c.joinLoop()
}

// joinLoop hands an idle client to c.loop, whose first event reports the input that has arrived meanwhile.
func (c *Connection) joinLoop() {
	c.loop.startTask(func() {
		if c.loop.clientInput[ClassRefused].first != nil {
			c.class = classNew
		}
		if c.becomeIdle(c.pool.Now()); !c.watchEvents() {
			c.closeClient()
		}
	}, priorityRunning, priorityRunning)
}

// SetIdleDeadline makes the loop call ServeInput again at deadline, unless input arrives first. Only ServeInput may call it.
func (c *Connection) SetIdleDeadline(deadline time.Time) {
	if c.idleTimer == nil {
		c.idleTimer = &task{client: c, timerIndex: -1}
	}
	c.idleTimer.wakeTime = max(1, c.pool.ConvertTime(deadline))
}

func (c *Connection) becomeIdle(now time.Duration) {
	list := &c.loop.idleClients
	if !c.hasHadInput {
		list = &c.loop.silentClients
	}
	if c.moveToList(list, now); c.idleTimer != nil && c.idleTimer.wakeTime != 0 {
		heap.Push(&c.loop.timers, c.idleTimer)
	}
}

func (c *Connection) cancelIdleDeadline() {
	if c.idleTimer == nil {
		return
	}
	if c.idleTimer.timerIndex >= 0 {
		heap.Remove(&c.loop.timers, c.idleTimer.timerIndex)
	}
	c.idleTimer.wakeTime = 0
}

func (c *Connection) serveInput() {
	c.endSilence()
	c.cancelIdleDeadline()
	keepsOpen := c.handler.ServeInput()
	c.task, c.reading.turnBytes, c.writing.turnBytes = nil, 0, 0
	switch {
	case c.isSuspended:
	case !keepsOpen || c.isClosed.Load():
		c.closeClient()
	case c.loopCount != c.pool.clientLoopCount.Load() && c.changeLoop():
	case c.reading.isReady:
		c.queueInput(c.pool.Now())
	default:
		c.becomeIdle(c.loop.turnStart)
	}
}

// changeLoop reports whether the client has left its loop. It ignores the loops' counts of clients, which include those that never move.
func (c *Connection) changeLoop() bool {
	c.loopCount = c.pool.clientLoopCount.Load()
	destination := c.pool.loops[c.pool.moveCount.Add(1)%c.loopCount]
	if destination == c.loop {
		return false
	}
	c.moveToList(nil, 0)
	c.loop.removeWatcher(c.descriptor)
	c.loop.clientCount.Add(-1)
	destination.clientCount.Add(1)
	c.loop, c.reading.isReady = destination, false
	c.joinLoop()
	return true
}

func (c *Connection) closeClient() {
	c.endSilence()
	c.cancelIdleDeadline()
	c.moveToList(nil, 0)
	c.closeDescriptor()
	c.loop.clientCount.Add(-1)
	c.handler.HandleClose()
	c.loop.release()
}

// GetInputDelay returns the total time since ResetInputDelay for which a client's input waited for its loop. Any goroutine may call it.
func (c *Connection) GetInputDelay() time.Duration { return time.Duration(c.inputDelay.Load()) }

// GetBacklogDelay estimates how long the newest input of the client's class will wait, as of the client's latest turn. Any goroutine may call it.
func (c *Connection) GetBacklogDelay() time.Duration { return time.Duration(c.backlogDelay.Load()) }

// ResetInputDelay is called between two requests.
func (c *Connection) ResetInputDelay() { c.inputDelay.Store(0) }

// HasUnreadInput reports whether the kernel holds input of c. Any goroutine may call it until the connection's tasks have returned.
func (c *Connection) HasUnreadInput() bool {
	byteCount, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCINQ)
	return byteCount > 0
}

// CloseIdleClients closes up to maxCount clients that have been idle for at least minIdleTime, on
// each loop the longest idle first. It waits for the loops, and returns how many it has closed.
func (p *Pool) CloseIdleClients(minIdleTime time.Duration, maxCount int) (closedCount int) {
	closedCount = p.CloseSilentClients(minIdleTime, maxCount)
	return closedCount + p.closeClients(func(owner *Loop) *clientList { return &owner.idleClients }, minIdleTime, maxCount-closedCount)
}

// CloseSilentClients is CloseIdleClients for the clients that have never had input.
func (p *Pool) CloseSilentClients(minIdleTime time.Duration, maxCount int) (closedCount int) {
	return p.closeClients(func(owner *Loop) *clientList { return &owner.silentClients }, minIdleTime, maxCount)
}

// CountSilentClients returns the count of the clients that have never had input. Any goroutine may call it.
func (p *Pool) CountSilentClients() int { return int(p.silentCount.Load()) }

func (c *Connection) endSilence() {
	if !c.hasHadInput {
		c.hasHadInput = true
		c.pool.silentCount.Add(-1)
	}
}

func (p *Pool) closeClients(selectList func(*Loop) *clientList, minIdleTime time.Duration, maxCount int) (closedCount int) {
	done := p.NewSignal()
	for _, owner := range p.loops {
		if closedCount == maxCount || owner.clientCount.Load() == 0 {
			continue
		}
		owner.startTask(func() {
			defer done.Notify()
			for closedCount < maxCount && owner.closeOldestClient(selectList(owner), minIdleTime) {
				if closedCount++; closedCount%maxEventsPerPoll == 0 {
					owner.current.Load().endTurn()
				}
			}
		}, priorityRunning, priorityRunning)
		done.Wait(sched.Forever)
	}
	return closedCount
}

func (l *Loop) closeOldestClient(list *clientList, minIdleTime time.Duration) bool {
	for oldest := list.first; oldest != nil && l.pool.Now()-oldest.listedTime >= minIdleTime; oldest = list.first {
		// A request may have arrived since the last poll.
		if !oldest.HasUnreadInput() {
			oldest.closeClient()
			return true
		}
		oldest.handleEvents(unix.EPOLLIN)
	}
	return false
}
