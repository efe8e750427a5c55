// Package eventloop runs the request path of every role to completion on one thread.
//
// A loop owns sockets and tasks. A task is ordinary blocking code that runs as a
// coroutine, so a wait costs no thread wake-up. In each turn, a loop
//
//  1. waits for sockets, notifications and timeouts;
//  2. runs the tasks of urgent connections, and then of the requests in progress, that they unblock;
//  3. runs the tasks of clients that have sent more, in order of arrival and for a
//     limited time, so that a backlog of new requests never delays those in progress;
//  4. starts the tasks that GoOnLoop has queued, which thus find everything that arrived;
//  5. runs the writers of its connections to other nodes, so that each peer gets one write.
//
// A loop has no timer for batches: a batch is whatever arrived during the previous one, unless a sched.BatchPacer delays it.
//
// A task may block only on a Connection, through the Pool's sched.Runtime, or
// briefly on a mutex. Any other wait, or a long computation, stalls its whole
// loop, and belongs in a goroutine. journal/run-to-completion.md has the measurements.
package eventloop

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/petermattis/goid"

	"tenure/internal/platform/sched"
)

// Pool is a process's loops, and its sched.Runtime. A wait suspends only the
// calling task if it runs on a loop, and otherwise blocks the goroutine.
type Pool struct {
	*sched.System
	loops []*Loop
	// tasksByGoroutine caches findCurrentTask, by goroutine ID. So a loop does not read the fields that other loops keep changing.
	tasksByGoroutine [4 * maxIdleTaskCount]atomic.Pointer[task]
	// clientLoopCount is the number of loops that serve clients, and moveCount numbers the clients that have followed a change of it.
	clientLoopCount, moveCount atomic.Uint32
	// referenceCount counts the open clients, and the other tasks that have not returned.
	referenceCount atomic.Int64
	isClosed       atomic.Bool
	logicalTime    atomic.Int64
	// silentCount counts the open clients that have never had input.
	silentCount atomic.Int64
	inbox       taskInbox
}

// Start returns a Pool of loopCount loops. An idle loop has no thread.
func Start(loopCount int) (*Pool, error) {
	pool := &Pool{System: sched.NewSystem()}
	for index := range min(max(loopCount, 1), sched.MaxLoopCount) {
		poller, err := newPoller()
		if err != nil {
			for _, created := range pool.loops {
				created.poller.close()
			}
			return nil, fmt.Errorf("start an event loop: %w", err)
		}
		pool.loops = append(pool.loops, &Loop{pool: pool, index: index, poller: poller})
	}
	pool.SetClientLoopCount(loopCount)
	for _, created := range pool.loops {
		go created.run()
	}
	return pool, nil
}

// Close makes the loops end once every task has returned and every client is closed. A task that is started after that never runs.
func (p *Pool) Close() {
	if p.isClosed.Store(true); p.referenceCount.Load() > 0 {
		return
	}
	for _, running := range p.loops {
		running.stop()
	}
}

// GetLoop returns the loop of the calling task. For any other caller it returns the first loop.
func (p *Pool) GetLoop() *Loop {
	if len(p.loops) > 1 {
		if current := p.findCurrentTask(); current != nil {
			return current.loop
		}
	}
	return p.loops[0]
}

// GetLoopAt returns the loop with index, modulo the number of loops.
func (p *Pool) GetLoopAt(index int) *Loop { return p.loops[index%len(p.loops)] }

// SetClientLoopCount spreads the clients over the first loopCount loops. Each moves when it next becomes idle. Initially all loops serve clients.
func (p *Pool) SetClientLoopCount(loopCount int) {
	p.clientLoopCount.Store(uint32(min(max(loopCount, 1), len(p.loops))))
}

// GetClientLoopCount returns the number of loops that serve clients.
func (p *Pool) GetClientLoopCount() int { return int(p.clientLoopCount.Load()) }

// GetBusyTime returns the sum of the finished turns of all loops.
func (p *Pool) GetBusyTime() (total time.Duration) {
	for _, measured := range p.loops {
		total += measured.GetBusyTime()
	}
	return total
}

// selectClientLoop returns the first of the loops that have the fewest clients, and counts one more for it.
func (p *Pool) selectClientLoop() *Loop {
	selected := slices.MinFunc(p.loops[:p.clientLoopCount.Load()], func(left, right *Loop) int { return int(left.clientCount.Load() - right.clientCount.Load()) })
	selected.clientCount.Add(1)
	return selected
}

// findCurrentTask returns the task that is the caller, or nil.
func (p *Pool) findCurrentTask() *task {
	goroutineID := goid.Get()
	cached := &p.tasksByGoroutine[goroutineID%int64(len(p.tasksByGoroutine))]
	if current := cached.Load(); current != nil && current.goroutineID.Load() == goroutineID {
		return current
	}
	for _, candidate := range p.loops {
		if current := candidate.current.Load(); current != nil && current.goroutineID.Load() == goroutineID {
			cached.Store(current)
			return current
		}
	}
	return nil
}

// GoOnLoop implements sched.Runtime.
func (p *Pool) GoOnLoop(function func()) {
	p.GetLoop().startTask(function, priorityStarting, priorityRunning)
}

// GetLoopIndex implements sched.Runtime.
func (p *Pool) GetLoopIndex() int { return p.GetLoop().index }

// Sleep implements sched.Runtime.
func (p *Pool) Sleep(duration time.Duration) {
	if p.findCurrentTask() == nil {
		time.Sleep(duration)
		return
	}
	p.NewSignal().Wait(duration)
}

// NewSignal implements sched.Runtime.
func (p *Pool) NewSignal() sched.Signal { return &signal{pool: p} }
