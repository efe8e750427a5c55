package cores

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sampleInterval = 100 * time.Millisecond
	// A gateway borrows once its loops or its cores are busy for saturatedShare of the time. The servers' idle
	// time would say nothing: they use what there is for smaller batches.
	saturatedShare = 0.9
	// It stops once it has used less than returnShare of its own cores for returnSampleCount samples.
	returnShare       = 0.7
	returnSampleCount = 10
)

// Loops is a gateway's event loops.
type Loops interface {
	// SetClientLoopCount spreads the clients over the first loopCount loops.
	SetClientLoopCount(loopCount int)
	// GetBusyTime returns the sum of all turns.
	GetBusyTime() time.Duration
}

// usage is the load during one sample.
type usage struct {
	// busy and cpu are the loops' turns and the process's CPU time, divided by the gateway's own cores.
	busy, cpu float64
}

// borrower decides when a gateway also uses its Plan.SpareCores.
type borrower struct {
	isBorrowing bool
	// lightCount counts the latest consecutive samples that would have fitted into the own cores.
	lightCount int
}

func (b *borrower) applyUsage(sample usage) {
	if b.lightCount++; sample.cpu >= returnShare {
		b.lightCount = 0
	}
	if b.isBorrowing {
		b.isBorrowing = b.lightCount < returnSampleCount
	} else {
		b.isBorrowing = b.lightCount == 0 && max(sample.busy, sample.cpu) >= saturatedShare
	}
}

// BorrowCores runs the clients of a gateway on one loop for each of its own cores. While those are
// saturated, the gateway also uses the servers' cores, and all of its loops. It returns when ctx ends.
func BorrowCores(ctx context.Context, plan Plan, loops Loops) error {
	var state borrower
	loops.SetClientLoopCount(len(plan.Cores))
	previous := readCounters(loops)
	for ctx.Err() == nil {
		time.Sleep(sampleInterval)
		wasBorrowing := state.isBorrowing
		current := readCounters(loops)
		state.applyUsage(current.computeUsage(previous, plan))
		if previous = current; state.isBorrowing == wasBorrowing {
			continue
		}
		cores, loopCount := plan.Cores, len(plan.Cores)
		if state.isBorrowing {
			cores, loopCount = slices.Concat(cores, plan.SpareCores), plan.ProcessorCount-1
		}
		loops.SetClientLoopCount(loopCount)
		if err := Confine(cores); err != nil {
			return err
		}
	}
	return nil
}

// counters holds cumulative times.
type counters struct {
	readTime  time.Time
	busy, cpu time.Duration
}

func readCounters(loops Loops) counters {
	var cpu unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpu) // This clock always exists.
	return counters{readTime: time.Now(), busy: loops.GetBusyTime(), cpu: time.Duration(cpu.Nano())}
}

func (c counters) computeUsage(previous counters, plan Plan) usage {
	elapsed := float64(c.readTime.Sub(previous.readTime))
	ownTime := elapsed * float64(len(plan.Cores))
	return usage{busy: float64(c.busy-previous.busy) / ownTime, cpu: float64(c.cpu-previous.cpu) / ownTime}
}
