package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// roleLoad is the role under which a run reports its own process.
	roleLoad            = "load"
	usageSamplingPeriod = 250 * time.Millisecond
)

// Process is a local process whose resource use is measured.
type Process struct {
	Role string
	PID  int
}

// ProcessUsage is the resource use of the processes of one role during a window.
// A process that exits contributes what it had used when it was last sampled.
type ProcessUsage struct {
	ProcessCount int `json:"process_count"`
	// UnmeasuredCount is the number of further processes that could not be read at the start, such as those restarted under a new PID.
	UnmeasuredCount int `json:"unmeasured_count"`
	// Cores is the mean number of busy cores, in user and kernel mode.
	Cores float64 `json:"cores"`
	// PeakRSSBytes is the highest sampled resident set size of any one process, and PeakRSSSumBytes the sum over the processes.
	PeakRSSBytes    int `json:"peak_rss_bytes"`
	PeakRSSSumBytes int `json:"peak_rss_sum_bytes"`
}

func (u ProcessUsage) add(other ProcessUsage) ProcessUsage {
	return ProcessUsage{
		ProcessCount: u.ProcessCount + other.ProcessCount, UnmeasuredCount: u.UnmeasuredCount + other.UnmeasuredCount, Cores: u.Cores + other.Cores,
		PeakRSSBytes: max(u.PeakRSSBytes, other.PeakRSSBytes), PeakRSSSumBytes: u.PeakRSSSumBytes + other.PeakRSSSumBytes,
	}
}

func getOwnProcess() Process { return Process{Role: roleLoad, PID: os.Getpid()} }

// SampleUsage measures processes from startTime to endTime, or until ctx is cancelled.
// The result has no load of its own, and is meant for Merge.
func SampleUsage(ctx context.Context, processes []Process, startTime, endTime time.Time) *Report {
	report := newReport(Options{})
	sleepUntil(ctx, startTime)
	report.StartTime = time.Now()
	report.Usage = measureUsage(ctx, processes, startTime, endTime)
	report.EndTime = time.Now()
	return report
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func measureUsage(ctx context.Context, candidates []Process, startTime, endTime time.Time) map[string]ProcessUsage {
	sleepUntil(ctx, startTime)
	startTime = time.Now()
	usage := map[string]ProcessUsage{}
	var processes []Process
	var initial []procfs.ProcStat
	for _, process := range candidates {
		if stat, err := readProcessStat(process.PID); err == nil {
			processes, initial = append(processes, process), append(initial, stat)
		} else {
			usage[process.Role] = usage[process.Role].add(ProcessUsage{UnmeasuredCount: 1})
		}
	}
	cpuSeconds, peakRSS := make([]float64, len(processes)), make([]int, len(processes))
	for isLast := false; !isLast; {
		sleepUntil(ctx, time.Now().Add(min(usageSamplingPeriod, time.Until(endTime))))
		isLast = ctx.Err() != nil || !time.Now().Before(endTime)
		for index, process := range processes {
			// The start time excludes another process that reuses the PID.
			if stat, err := readProcessStat(process.PID); err == nil && stat.Starttime == initial[index].Starttime {
				cpuSeconds[index] = stat.CPUTime() - initial[index].CPUTime()
				peakRSS[index] = max(peakRSS[index], stat.ResidentMemory())
			}
		}
	}
	elapsedSeconds := time.Since(startTime).Seconds()
	for index, process := range processes {
		usage[process.Role] = usage[process.Role].add(ProcessUsage{
			ProcessCount: 1, Cores: cpuSeconds[index] / elapsedSeconds, PeakRSSBytes: peakRSS[index], PeakRSSSumBytes: peakRSS[index],
		})
	}
	return usage
}
