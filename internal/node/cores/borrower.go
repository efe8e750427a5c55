package cores

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	sampleInterval = 100 * time.Millisecond
	// clockTick is the unit of /proc/stat.
	clockTick = 10 * time.Millisecond
	// A gateway borrows once its loops or its cores are busy for saturatedShare of the time, and the spare cores are idle for idleShare.
	saturatedShare = 0.9
	idleShare      = 0.5
	// It stops once it has used less than returnShare of its own cores for returnSampleCount samples.
	returnShare       = 0.7
	returnSampleCount = 10
)

// Loops is a gateway's event loops.
type Loops interface {
	sched.Runtime
	// SetClientLoopCount spreads the clients over the first loopCount loops.
	SetClientLoopCount(loopCount int)
	// GetBusyTime returns the sum of all turns.
	GetBusyTime() time.Duration
}

// usage is the load during one sample. Each field is a share of the time of the cores that it describes.
type usage struct {
	// busy and cpu are the loops' turns and the process's CPU time, divided by the gateway's own cores.
	busy, cpu float64
	spareIdle float64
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
		b.isBorrowing = b.lightCount == 0 && max(sample.busy, sample.cpu) >= saturatedShare && sample.spareIdle >= idleShare
	}
}

// BorrowIdleCores runs the clients of a gateway on one loop for each of its own cores. While those are saturated and the servers
// leave theirs idle, as under reads or large bodies, the gateway uses both and all of its loops. It returns when ctx ends.
func BorrowIdleCores(ctx context.Context, plan Plan, loops Loops) error {
	var state borrower
	loops.SetClientLoopCount(len(plan.Cores))
	previous := readCounters(plan, loops, false)
	for ctx.Err() == nil {
		loops.Sleep(sched.AlignInterval(loops, sampleInterval))
		wasBorrowing := state.isBorrowing
		current := readCounters(plan, loops, !wasBorrowing && state.lightCount == 0)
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
	readTime time.Time
	// spareIdle is 0 if it is unknown.
	busy, cpu, spareIdle time.Duration
}

func readCounters(plan Plan, loops Loops, needsIdleTime bool) counters {
	var cpu unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpu) // This clock always exists.
	result := counters{readTime: time.Now(), busy: loops.GetBusyTime(), cpu: time.Duration(cpu.Nano())}
	if needsIdleTime {
		text, _ := os.ReadFile("/proc/stat")
		result.spareIdle = sumIdleTime(string(text), plan.SpareCores)
	}
	return result
}

func (c counters) computeUsage(previous counters, plan Plan) usage {
	elapsed := float64(c.readTime.Sub(previous.readTime))
	ownTime := elapsed * float64(len(plan.Cores))
	result := usage{busy: float64(c.busy-previous.busy) / ownTime, cpu: float64(c.cpu-previous.cpu) / ownTime}
	if previous.spareIdle > 0 {
		result.spareIdle = float64(c.spareIdle-previous.spareIdle) / (elapsed * float64(len(plan.SpareCores)))
	}
	return result
}

// sumIdleTime adds the columns idle and iowait of cores in the text of /proc/stat.
func sumIdleTime(text string, cores []int) (total time.Duration) {
	for line := range strings.Lines(text) {
		name, values, _ := strings.Cut(line, " ")
		number, isCPU := strings.CutPrefix(name, "cpu")
		if cpu, err := strconv.Atoi(number); isCPU && err == nil && slices.Contains(cores, cpu) {
			var other, idle, waiting time.Duration
			_, _ = fmt.Sscan(values, &other, &other, &other, &idle, &waiting)
			total += (idle + waiting) * clockTick
		}
	}
	return total
}
