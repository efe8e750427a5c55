package bench

import (
	"sync"
	"time"
)

// maximumUnstartedCount bounds the operations whose goroutines have not yet run. The Go scheduler prefers
// its global run queue to the network, so a burst would otherwise open a connection for every operation.
const maximumUnstartedCount = 128

// openLoop gives each scheduled operation to the most recently idle worker, or to a new one.
type openLoop struct {
	*run
	operation           func(*worker)
	inFlight, unstarted chan struct{}
	group               sync.WaitGroup
	mutex               sync.Mutex
	// idle holds the channels on which idle workers receive a scheduled time.
	idle []chan time.Time
}

// runOpenLoop starts operations at the times of a Poisson process. The schedule never
// slips: a late operation keeps its scheduled time, from which its latency is measured.
func (r *run) runOpenLoop(phases []Phase, operation func(*worker), startTime time.Time) {
	loop := &openLoop{run: r, operation: operation, inFlight: make(chan struct{}, r.options.MaximumInFlight), unstarted: make(chan struct{}, maximumUnstartedCount)}
	arrivals := newArrivalProcess(phases, &r.options, startTime)
	for !r.stopped.Load() {
		scheduledTime, exists := arrivals.drawArrival()
		if !exists {
			break
		}
		time.Sleep(time.Until(scheduledTime))
		loop.startOperation(scheduledTime)
	}
	for range cap(loop.inFlight) {
		loop.inFlight <- struct{}{}
	}
	for _, schedule := range loop.idle {
		close(schedule)
	}
	loop.group.Wait()
}

func (l *openLoop) startOperation(scheduledTime time.Time) {
	l.inFlight <- struct{}{}
	if time.Since(scheduledTime) > l.options.MaximumSendDelay {
		<-l.inFlight
		l.recorder.recordSample(sample{outcome: outcomeUnsent, scheduledTime: scheduledTime, endTime: time.Now()})
		return
	}
	l.unstarted <- struct{}{}
	l.acquireWorker() <- scheduledTime
}

func (l *openLoop) acquireWorker() chan time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.idle) - 1; last >= 0 {
		schedule := l.idle[last]
		l.idle = l.idle[:last]
		return schedule
	}
	schedule := make(chan time.Time, 1)
	l.group.Go(func() {
		w := newWorker(l.run)
		for w.scheduledTime = range schedule {
			<-l.unstarted
			l.operation(w)
			l.mutex.Lock()
			l.idle = append(l.idle, schedule)
			l.mutex.Unlock()
			<-l.inFlight
		}
	})
	return schedule
}
