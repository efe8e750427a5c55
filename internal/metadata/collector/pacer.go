package collector

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

const (
	// A task costs 1, and 1 more for each loggedBytesPerCost of the entry that it logs.
	loggedBytesPerCost = 512
	// maxRunningCost is high so that round trips do not limit the rate: small pieces share appends, and decisions share commits.
	maxRunningCost = 512
	// The floor is floorRate per second, while less than floorCost is running. So no load stops the tasks, and a slow backend gets no queue.
	floorCost = 8
	floorRate = 500
	// yieldLatency is the duration of a task at which the rate stops growing. Clients queue for twice as long.
	// It is also the time constant with which unused credit decays.
	yieldLatency = flow.TargetLatency / 2
	// A server is busy above busyRequestRate client requests per second.
	busyRequestRate = 1000
	// creditPollInterval is the longest wait for the credit that time and clients add.
	creditPollInterval = 10 * time.Millisecond
)

// pacer starts the relocations, refreshes or removals of one server. These pass no gateway's gate, and a burst
// of them would delay every request and the renewal of the lease. Each task spends credit, which has three sources:
//
//   - The floor.
//   - Clients: sharePercent for each 100 requests, so the tasks keep their share of an overloaded server.
//   - Finished tasks: twice their cost, halved for each yieldLatency of their duration. So the rate doubles
//     with each round trip until something queues.
//
// It is safe for concurrent use.
type pacer struct {
	*environment
	sharePercent int
	// isDeferrable denies the credit of finished tasks while the server is busy, unless space is short.
	isDeferrable bool
	// turn makes the callers of startTask wait in order of arrival.
	turn     *sched.Semaphore
	finished sched.Signal

	mutex       sync.Mutex
	runningCost int64
	// credit is negative after a task that cost more than there was. recentRequestCount decays like credit.
	credit, recentRequestCount float64
	// No task starts before nextStart.
	updatedAt, nextStart time.Duration
	requestCount         uint64
}

func newPacer(shared *environment, sharePercent int, isDeferrable bool) *pacer {
	runtime := shared.Endpoint.Runtime
	return &pacer{
		environment: shared, sharePercent: sharePercent, isDeferrable: isDeferrable,
		turn: sched.NewSemaphore(runtime, 1), finished: runtime.NewSignal(), updatedAt: runtime.Now(),
	}
}

func getTaskCost(entry *metadatarpc.Entry) int64 {
	return 1 + int64(entry.Msgsize())/loggedBytesPerCost
}

// startTask waits for credit, and runs task in a new goroutine. A task reports whether it has
// committed a change. One that has not only gets its cost back, since its duration says nothing about the log.
// The next task with a spacing starts no sooner than spacing after this one, on average.
func (p *pacer) startTask(cost int64, spacing time.Duration, task func() (isCommitted bool)) {
	p.turn.Acquire(1, sched.Forever)
	for !p.spendCredit(cost, spacing) {
		p.finished.Wait(creditPollInterval)
	}
	p.turn.Release(1)
	runtime := p.Endpoint.Runtime
	runtime.Go(func() {
		startedAt := runtime.Now()
		isCommitted := task()
		p.finishTask(cost, runtime.Now()-startedAt, isCommitted)
	})
}

func (p *pacer) spendCredit(cost int64, spacing time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.updateCredit(); p.credit <= 0 || p.runningCost >= maxRunningCost || spacing > 0 && p.updatedAt < p.nextStart {
		return false
	}
	p.credit, p.runningCost = p.credit-float64(cost), p.runningCost+cost
	p.delayNextStart(p.updatedAt, spacing)
	return true
}

// waitForSpacing is startTask for work that the caller does itself, and that needs no credit.
func (p *pacer) waitForSpacing(spacing time.Duration) {
	runtime := p.Endpoint.Runtime
	p.turn.Acquire(1, sched.Forever)
	defer p.turn.Release(1)
	p.mutex.Lock()
	now := runtime.Now()
	delay := p.nextStart - now
	p.delayNextStart(now, spacing)
	p.mutex.Unlock()
	if delay > 0 {
		runtime.Sleep(delay)
	}
}

// delayNextStart requires p.mutex.
func (p *pacer) delayNextStart(now, spacing time.Duration) {
	p.nextStart = max(p.nextStart, now-2*creditPollInterval) + spacing // This makes up for a late poll.
}

func (p *pacer) finishTask(cost int64, duration time.Duration, isCommitted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateCredit()
	gain := 2 * math.Exp2(-float64(duration)/float64(yieldLatency))
	if !isCommitted {
		gain = min(gain, 1)
	} else if p.isDeferrable && !p.isUrgent.Load() && p.recentRequestCount > busyRequestRate*yieldLatency.Seconds() {
		gain = 0
	}
	p.credit, p.runningCost = p.credit+gain*float64(cost), p.runningCost-cost
	p.finished.Notify()
}

// updateCredit requires p.mutex.
func (p *pacer) updateCredit() {
	now, requestCount := p.Endpoint.Runtime.Now(), p.Owner.GetRequestCount()
	elapsed, addedCount := now-p.updatedAt, float64(requestCount-p.requestCount)
	decay := float64(yieldLatency) / float64(yieldLatency+elapsed)
	p.updatedAt, p.requestCount, p.recentRequestCount = now, requestCount, (p.recentRequestCount+addedCount)*decay
	floorCredit := min(p.credit+floorRate*elapsed.Seconds(), float64(floorCost-p.runningCost))
	p.credit = max(floorCredit, p.credit*math.Exp(-float64(elapsed)/float64(yieldLatency))+addedCount*decay*float64(p.sharePercent)/100)
}

// taskGroup is the tasks that the scan of one shard starts, and then waits for.
type taskGroup struct {
	pacer        *pacer
	pendingCount atomic.Int64
	finished     sched.Signal
	// shardError is set once a task has found that the server no longer serves the shard.
	shardError atomic.Pointer[error]
}

func (p *pacer) newGroup() *taskGroup {
	return &taskGroup{pacer: p, finished: p.Endpoint.Runtime.NewSignal()}
}

// startTask returns the error that should end the scan, if any. A task that returns nil has committed a change.
func (g *taskGroup) startTask(cost int64, spacing time.Duration, task func() error) error {
	if err := g.getError(); err != nil {
		return err
	}
	g.pendingCount.Add(1)
	g.pacer.startTask(cost, spacing, func() bool {
		err := task()
		if metadata.IsShardUnavailable(err) {
			g.shardError.Store(&err)
		}
		if g.pendingCount.Add(-1) == 0 {
			g.finished.Notify()
		}
		return err == nil
	})
	return g.pacer.ctx.Err()
}

// getError returns the error that should end the scan, if any.
func (g *taskGroup) getError() error {
	if err := g.shardError.Load(); err != nil {
		return *err
	}
	return g.pacer.ctx.Err()
}

func (g *taskGroup) waitForTasks() {
	for g.pendingCount.Load() > 0 {
		g.finished.Wait(sched.Forever)
	}
}
