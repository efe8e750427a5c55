package bench

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// backlogShare is the share of an interval's requests that must wait for it to count as backlogged.
const backlogShare = 0.01

// Summary holds the figures that derive from a Report, by name. docs/benchmarking.md defines each.
type Summary map[string]float64

// String returns the figures as name=value pairs on one line, in order of name.
func (s Summary) String() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(s)) {
		pairs = append(pairs, name+"="+strconv.FormatFloat(s[name], 'f', -1, 64))
	}
	return strings.Join(pairs, " ")
}

// setFigure rounds value to three decimals, or to an integer from 1,000. It omits the result of a division by zero.
func (s Summary) setFigure(name string, value float64) {
	switch {
	case math.IsNaN(value) || math.IsInf(value, 0):
	case value >= 1000:
		s[name] = math.Round(value)
	default:
		s[name] = math.Round(value*1000) / 1000
	}
}

func (r *Report) computeSummary() {
	summary, seconds := Summary{}, r.EndTime.Sub(r.StartTime).Seconds()
	r.Summary = summary
	var latency Histogram
	var successCount, writeCount, byteCount, retryCount float64
	for name, operation := range r.Operations {
		latency.Merge(operation.Latency)
		successCount += float64(operation.Succeeded)
		byteCount += float64(operation.ByteCount)
		retryCount += float64(operation.RetryCount)
		if isWrite(name) {
			writeCount += float64(operation.Succeeded)
			summary.setFigure(name+"_refused_per_s", float64(operation.Refused)/seconds)
		}
		summary.setFigure(name+"_per_s", float64(operation.Succeeded)/seconds)
		summary.setFigure(name+"_p50_ms", operation.Latency.GetMilliseconds(50))
		summary.setFigure(name+"_p99_ms", operation.Latency.GetMilliseconds(99))
	}
	for name, value := range map[string]float64{
		"duration_s": seconds, "operations_per_s": successCount / seconds, "writes_per_s": writeCount / seconds,
		"mib_per_s": byteCount / seconds / (1 << 20), "retries": retryCount,
		"p50_ms": latency.GetMilliseconds(50), "p99_ms": latency.GetMilliseconds(99), "p999_ms": latency.GetMilliseconds(99.9),
		"max_ms":            latency.GetMilliseconds(100),
		"longest_outage_ms": r.LongestOutage.Seconds() * 1000, "send_delay_p99_ms": r.SendDelay.GetMilliseconds(99),
		"wrong": float64(r.Violations.Count), "failed": float64(r.Failures.Count),
	} {
		summary.setFigure(name, value)
	}
	r.summarizeTimeline()
	r.summarizeGoodput()
	r.summarizeUsage(successCount/seconds, writeCount/seconds)
}

func (r *Report) summarizeTimeline() {
	var scheduledCount, waitedCount, unsentCount, peakWaitedShare, worstLatency float64
	firstBacklogIndex, lastBacklogIndex := len(r.Timeline), -1
	for index, interval := range r.Timeline {
		scheduledCount += float64(interval.Scheduled)
		waitedCount += float64(interval.Waited)
		unsentCount += float64(interval.Unsent)
		worstLatency = max(worstLatency, interval.Latency.GetMilliseconds(99))
		waitedShare := float64(interval.Waited) / float64(max(1, interval.Scheduled))
		peakWaitedShare = max(peakWaitedShare, waitedShare)
		if waitedShare > backlogShare {
			firstBacklogIndex, lastBacklogIndex = min(firstBacklogIndex, index), index
		}
	}
	r.Summary.setFigure("unsent", unsentCount)
	r.Summary.setFigure("waited_percent", 100*waitedCount/scheduledCount)
	r.Summary.setFigure("peak_waited_percent", 100*peakWaitedShare)
	r.Summary.setFigure("worst_interval_p99_ms", worstLatency)
	r.Summary.setFigure("backlog_s", float64(max(0, lastBacklogIndex-firstBacklogIndex+1))*r.Options.Interval.Seconds())
	wholeCount := min(len(r.Timeline), int(r.EndTime.Sub(r.StartTime)/r.Options.Interval))
	var firstTenthCount, lastTenthCount float64
	var firstTenthLatency, lastTenthLatency Histogram
	for index := range wholeCount / 10 {
		firstTenthCount += float64(r.Timeline[index].Succeeded)
		lastTenthCount += float64(r.Timeline[wholeCount-1-index].Succeeded)
		firstTenthLatency.Merge(r.Timeline[index].Latency)
		lastTenthLatency.Merge(r.Timeline[wholeCount-1-index].Latency)
	}
	if wholeCount >= 10 {
		r.Summary.setFigure("first_tenth_p99_ms", firstTenthLatency.GetMilliseconds(99))
		r.Summary.setFigure("last_tenth_p99_ms", lastTenthLatency.GetMilliseconds(99))
	}
	r.Summary.setFigure("last_to_first_tenth", lastTenthCount/firstTenthCount)
}

func (r *Report) summarizeUsage(operationRate, writeRate float64) {
	var serverCores float64
	for role, usage := range r.Usage {
		if role == roleLoad {
			r.Summary.setFigure("load_cores", usage.Cores)
			r.Summary.setFigure("load_cpu_us_per_operation", 1e6*usage.Cores/operationRate)
			continue
		}
		if usage.UnmeasuredCount > 0 {
			r.Summary["unmeasured_processes"] += float64(usage.UnmeasuredCount)
			continue
		}
		serverCores += usage.Cores
		r.Summary.setFigure(role+"_cpu_us_per_write", 1e6*usage.Cores/writeRate)
		r.Summary.setFigure(role+"_peak_rss_mib", float64(usage.PeakRSSBytes)/(1<<20))
	}
	// A total without some processes would understate the cost.
	if serverCores > 0 && r.Summary["unmeasured_processes"] == 0 {
		r.Summary.setFigure("server_cores", serverCores)
		r.Summary.setFigure("cpu_us_per_write", 1e6*serverCores/writeRate)
		r.Summary.setFigure("cpu_us_per_operation", 1e6*serverCores/operationRate)
		r.Summary.setFigure("writes_per_core_s", writeRate/serverCores)
	}
}

// FormatText returns tables for a person, the problems, and the Summary as the last line.
func (r *Report) FormatText() string {
	var text bytes.Buffer
	seconds := r.EndTime.Sub(r.StartTime).Seconds()
	fmt.Fprintf(&text, "workload %s, seed %d, %v\n\n", r.Options.Workload, r.Options.Seed, r.EndTime.Sub(r.StartTime).Round(time.Millisecond))
	rows := []string{"operation\tsucceeded/s\trefused/s\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t"}
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		operation := r.Operations[name]
		latency := operation.Latency
		rows = append(rows, fmt.Sprintf("%s\t%.0f\t%.0f\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t", name,
			float64(operation.Succeeded)/seconds, float64(operation.Refused)/seconds, operation.Failed,
			latency.GetMilliseconds(50), latency.GetMilliseconds(99), latency.GetMilliseconds(99.9), latency.GetMilliseconds(100)))
	}
	rows = append(rows, "", "role\tprocesses\tcores\tCPU µs/operation\tpeak RSS MiB\t")
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		usage := r.Usage[role]
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.2f\t%.1f\t%d\t", role, usage.ProcessCount, usage.Cores, 1e6*usage.Cores/r.Summary["operations_per_s"], usage.PeakRSSBytes>>20))
	}
	text.WriteString(formatTable(rows))
	if len(r.Phases) > 0 {
		text.WriteString("\n" + FormatWindows(r.Phases))
	}
	return fmt.Sprintf("%s\n%s%s\n", &text, formatProblems(r.Violations, r.Failures), r.Summary)
}

// formatTable aligns rows whose cells each end with a tab.
func formatTable(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush()
	return text.String()
}

func formatProblems(violations, failures Problems) string {
	var text strings.Builder
	for _, message := range violations.Messages {
		fmt.Fprintln(&text, "wrong answer:", message)
	}
	for _, message := range failures.Messages {
		fmt.Fprintln(&text, "failed request:", message)
	}
	return text.String()
}
