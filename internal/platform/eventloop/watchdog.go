package eventloop

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// WatchdogVariable is the environment variable with which a node logs StallMessage for each report of StartWatchdog.
	WatchdogVariable = "TENURE_WATCH_LOOPS"
	// StallMessage is the message of that log record.
	StallMessage = "a task has stalled its event loop"

	sampleInterval = 10 * time.Millisecond
	// A task stalls its loop if it computes for stallSampleCount samples without suspending.
	stallSampleCount = 8
	// A wait for a mutex or for the kernel is as long as the scheduling delays of a busy machine, so it has a higher limit.
	kernelSampleCount = 100
	// raceSlowdown is the factor by which the race detector slows a computation.
	raceSlowdown = 10
	// dumpTimePerGoroutine estimates for how long a stack dump stops a process that waits for the CPU.
	dumpTimePerGoroutine = 100 * time.Microsecond
)

// waitStates holds the prefixes of the goroutine states in which a task is never allowed to be.
var waitStates = []string{"sleep", "chan ", "select", "IO wait", "sync.Cond", "sync.WaitGroup"}

// StartWatchdog calls report with a cause and a stack whenever a task blocks its loop, until the Pool is closed.
//
// It is for tests, since it stops the world to read the stack of a long task. It judges by that stack and by
// CPU time, and not by elapsed time, so a busy machine or a paused process causes no report.
func (p *Pool) StartWatchdog(report func(cause, stack string)) {
	limit := stallSampleCount
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		limit *= raceSlowdown
	}
	go func() {
		runs := make([]observedRun, len(p.loops))
		for ; !p.isClosed.Load(); time.Sleep(sampleInterval) {
			for index, watched := range p.loops {
				if cause := runs[index].takeSample(watched, limit); cause != "" {
					runs[index].isReported = true
					report(cause, runs[index].stack)
				}
			}
		}
	}()
}

// observedRun describes a task from its resumption on.
type observedRun struct {
	number     uint64
	isReported bool
	stack      string
	// progressCount counts the samples that found a new stack, and sampleCount all of them.
	progressCount, sampleCount int
	// startCPUTime is raised by the cost of the samples.
	startCPUTime time.Duration
	startTime    time.Time
}

// takeSample returns the cause of a stall, if the samples so far prove one.
func (r *observedRun) takeSample(watched *Loop, limit int) (cause string) {
	number, current, cpuTime := watched.runCount.Load(), watched.current.Load(), readProcessCPUTime()
	if current == nil || number != r.number {
		*r = observedRun{number: number, startCPUTime: cpuTime, startTime: time.Now()}
		return ""
	} else if r.isReported {
		return ""
	}
	usedTime := cpuTime - r.startCPUTime
	// On a busy machine, a short task can wait for the CPU across samples. A dump would stall it for much longer.
	if age := time.Since(r.startTime); usedTime < age*3/4 && age < time.Duration(runtime.NumGoroutine())*dumpTimePerGoroutine && hasOtherRunnableThread() {
		return ""
	}
	state, stack := readStack(current.goroutineID.Load())
	if r.startCPUTime += readProcessCPUTime() - cpuTime; watched.runCount.Load() != number || watched.current.Load() != current {
		return ""
	}
	if r.sampleCount++; stack != r.stack {
		r.stack = stack
		r.progressCount++
	}
	isInKernel := strings.HasPrefix(state, "syscall") || strings.HasPrefix(state, "sync.")
	switch {
	case slices.ContainsFunc(waitStates, func(prefix string) bool { return strings.HasPrefix(state, prefix) }), isInKernel && r.sampleCount >= kernelSampleCount:
		return "it waits in the state " + state
	case r.progressCount >= limit/2 && r.sampleCount >= limit && usedTime >= time.Duration(limit)*sampleInterval:
		return fmt.Sprintf("it has not suspended while the process used %v of CPU time", usedTime)
	}
	return ""
}

// readStack returns empty strings if the goroutine does not exist.
func readStack(goroutineID int64) (state, stack string) {
	dump := make([]byte, runtime.NumGoroutine()<<11+1<<20)
	_, section, _ := bytes.Cut(dump[:runtime.Stack(dump, true)], fmt.Appendf(nil, "\ngoroutine %d [", goroutineID))
	section, _, _ = bytes.Cut(section, []byte("\n\n"))
	state, stack, _ = strings.Cut(string(section), "]:\n")
	return state, stack
}

func readProcessCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // This clock always exists.
	return time.Duration(used.Nano())
}

// hasOtherRunnableThread reports whether a thread besides the caller's runs or waits for the CPU. If none does, a running task is blocked.
func hasOtherRunnableThread() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ownPath := fmt.Sprintf("/proc/self/task/%d/stat", unix.Gettid())
	paths, _ := filepath.Glob("/proc/self/task/*/stat") // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && path != ownPath && bytes.Contains(stat, []byte(") R "))
	})
}
