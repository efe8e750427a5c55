package collector

import (
	"sync/atomic"

	"tenure/internal/platform/sched"
)

const (
	// pipelineSlotCount is high so that round trips do not limit the rate: small
	// pieces share appends, and decisions share commits.
	pipelineSlotCount = 512
	// bytesPerSlot limits the bytes that the tasks of a pipeline copy at a time.
	bytesPerSlot = 64 << 10
	// A large body is streamed, so no task takes more than maxTaskWeight slots.
	maxTaskWeight = pipelineSlotCount / 8
)

// pipeline runs tasks concurrently, and makes their producers wait while it is full.
type pipeline struct {
	runtime sched.Runtime
	slots   *sched.Semaphore
}

func newPipeline(runtime sched.Runtime) *pipeline {
	return &pipeline{runtime, sched.NewSemaphore(runtime, pipelineSlotCount)}
}

// getTaskWeight returns the slots of a task that copies byteCount bytes.
func getTaskWeight(byteCount int64) int64 { return min(1+byteCount/bytesPerSlot, maxTaskWeight) }

// startWeightedTask runs task in a new goroutine, once weight slots are free.
func (p *pipeline) startWeightedTask(weight int64, task func()) {
	p.slots.Acquire(weight, sched.Forever)
	p.runtime.Go(func() {
		defer p.slots.Release(weight)
		task()
	})
}

// taskGroup is the tasks that one goroutine starts in a pipeline, and then waits for.
type taskGroup struct {
	pipeline     *pipeline
	pendingCount atomic.Int64
	finished     sched.Signal
}

func (p *pipeline) newGroup() *taskGroup {
	return &taskGroup{pipeline: p, finished: p.runtime.NewSignal()}
}

func (g *taskGroup) startTask(weight int64, task func()) {
	g.pendingCount.Add(1)
	g.pipeline.startWeightedTask(weight, func() {
		task()
		if g.pendingCount.Add(-1) == 0 {
			g.finished.Notify()
		}
	})
}

func (g *taskGroup) waitForTasks() {
	for g.pendingCount.Load() > 0 {
		g.finished.Wait(sched.Forever)
	}
}
