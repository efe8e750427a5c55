package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tenure/internal/platform/sched"
)

const (
	maxTaskRetryDelay  = 3 * time.Second
	failuresPerWarning = 20
)

var taskRetryBackoff = sched.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: maxTaskRetryDelay}

// errLocalFault marks the error of a task that this server's disk has caused, and not a peer.
var errLocalFault = errors.New("local disk")

// newLocalFault wraps err, which may be nil, with errLocalFault.
func newLocalFault(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errLocalFault, err)
}

// taskPool is a class of tasks with its own concurrency limit, so that a task
// that waits for a dead partner or a long scan delays no other class.
type taskPool uint8

const (
	catalogPool taskPool = iota
	scanPool
	catchUpPool
	measurePool
	repairPool
	copyPool
	handoverPool
	deletePool
	// unreachablePeerPool takes the tasks that would wait for a silent peer in another pool.
	unreachablePeerPool
	taskPoolCount
)

type task struct {
	name string
	pool taskPool
	run  func(*volume) error
}

// taskRunner runs at most one task for each replica, each in its own goroutine.
type taskRunner struct {
	ctx     context.Context
	runtime sched.Runtime
	logger  *slog.Logger
	table   *replicaTable
	// table.mutex guards taskCounts.
	taskCounts [taskPoolCount]int
}

// startTask requires r.table.mutex.
func (r *taskRunner) startTask(v *volume, started task) {
	wasIncomplete := v.listed && (!v.isCaughtUp() || v.isDamaged())
	v.taskRunning = true
	r.taskCounts[started.pool]++
	r.runtime.Go(func() {
		err := started.run(v)
		r.table.mutex.Lock()
		defer r.table.mutex.Unlock()
		v.taskRunning, v.hasLocalFault = false, errors.Is(err, errLocalFault)
		r.taskCounts[started.pool]--
		if err == nil {
			v.failureCount = 0
		} else {
			v.retryAt = r.runtime.Now() + taskRetryBackoff.GetDelay(v.failureCount)
			v.failureCount++
			level := slog.LevelDebug
			if v.failureCount%failuresPerWarning == 0 {
				level = slog.LevelWarn
			}
			r.logger.Log(r.ctx, level, "volume task failed", "task", started.name, "volume", v.id, "failure_count", v.failureCount, "error", err)
		}
		if r.table.volumeChanged.Broadcast(); !v.listed || wasIncomplete {
			r.table.recordStatusChange()
		}
		r.table.scheduleMaintenance(v)
	})
}
