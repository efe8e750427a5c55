package bench

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// goodputLatency is the highest latency of a right answer that counts as goodput.
	goodputLatency = time.Second
	// responseLatency is the time within which an overloaded store must answer or throttle a request.
	responseLatency = 2 * time.Second
)

// windowColumns names the figures of FormatWindows.
var windowColumns = []string{
	"start_s", "scheduled_per_s", "goodput_per_s", "write_goodput_per_s", "throttled_per_s", "failed", "unsent", "retries",
	"within_1s_percent", "within_2s_percent", "p50_ms", "p99_ms", "max_ms", "send_delay_p99_ms",
}

// Outcomes describes the requests that were scheduled in a period, whenever they ended.
type Outcomes struct {
	Sent   uint64 `json:"sent,omitempty"`
	Unsent uint64 `json:"unsent,omitempty"`
	// Good counts the right answers within goodputLatency, and GoodWrites the successful writes among them.
	Good       uint64 `json:"good,omitempty"`
	GoodWrites uint64 `json:"good_writes,omitempty"`
	// Responded counts the requests that had a right answer or were throttled within responseLatency.
	Responded  uint64 `json:"responded,omitempty"`
	Throttled  uint64 `json:"throttled,omitempty"`
	Failed     uint64 `json:"failed,omitempty"`
	RetryCount uint64 `json:"retry_count,omitempty"`
	// Latency omits the throttled requests, which would otherwise lower the percentiles.
	Latency   Histogram `json:"latency,omitzero"`
	SendDelay Histogram `json:"send_delay,omitzero"`
}

func (o *Outcomes) addSample(s *sample) {
	if s.outcome == outcomeUnsent {
		o.Unsent++
		return
	}
	o.Sent++
	o.RetryCount += uint64(s.retryCount)
	o.SendDelay.Record(s.sendTime.Sub(s.scheduledTime))
	latency := s.endTime.Sub(s.scheduledTime)
	if s.outcome == outcomeThrottled {
		o.Throttled++
	} else {
		o.Latency.Record(latency)
	}
	if s.outcome == outcomeFailed || s.outcome == outcomeWrong {
		o.Failed++
		return
	}
	if latency <= responseLatency {
		o.Responded++
	}
	if latency <= goodputLatency && s.outcome != outcomeThrottled {
		o.Good++
		if s.outcome == outcomeSucceeded && isWrite(s.operation) {
			o.GoodWrites++
		}
	}
}

func (o *Outcomes) merge(other *Outcomes) {
	o.Sent += other.Sent
	o.Unsent += other.Unsent
	o.Good += other.Good
	o.GoodWrites += other.GoodWrites
	o.Responded += other.Responded
	o.Throttled += other.Throttled
	o.Failed += other.Failed
	o.RetryCount += other.RetryCount
	o.Latency.Merge(other.Latency)
	o.SendDelay.Merge(other.SendDelay)
}

// SummarizeWindow returns the figures of the requests that were scheduled from offset after StartTime, for duration.
// Both are multiples of Options.Interval. An unsent operation counts against within_1s_percent, so that it cannot
// raise a measured capacity, but not against within_2s_percent, since the store never received it.
func (r *Report) SummarizeWindow(offset, duration time.Duration) Summary {
	var all, affected Outcomes
	for index := int(offset / r.Options.Interval); index < len(r.Timeline) && time.Duration(index)*r.Options.Interval < offset+duration; index++ {
		all.merge(&r.Timeline[index].Outcomes)
		affected.merge(&r.Timeline[index].AffectedOutcomes)
	}
	summary, seconds := Summary{}, duration.Seconds()
	if affected.Sent > 0 {
		summary.setFigure("unaffected_p99_ms", all.Latency.GetMilliseconds(99))
		summary.setFigure("unaffected_throttled_percent", 100*float64(all.Throttled)/float64(all.Sent))
		summary.setFigure("affected_throttled_percent", 100*float64(affected.Throttled)/float64(affected.Sent))
		all.merge(&affected)
	}
	scheduledCount := float64(all.Sent + all.Unsent)
	for name, value := range map[string]float64{
		"start_s": offset.Seconds(), "duration_s": seconds, "scheduled_per_s": scheduledCount / seconds,
		"goodput_per_s": float64(all.Good) / seconds, "write_goodput_per_s": float64(all.GoodWrites) / seconds,
		"throttled": float64(all.Throttled), "throttled_per_s": float64(all.Throttled) / seconds,
		"failed": float64(all.Failed), "unsent": float64(all.Unsent), "retries": float64(all.RetryCount),
		"within_1s_percent": 100 * float64(all.Good) / scheduledCount, "within_2s_percent": 100 * float64(all.Responded) / float64(all.Sent),
		"p50_ms": all.Latency.GetMilliseconds(50), "p99_ms": all.Latency.GetMilliseconds(99), "max_ms": all.Latency.GetMilliseconds(100),
		"send_delay_p99_ms": all.SendDelay.GetMilliseconds(99),
	} {
		summary.setFigure(name, value)
	}
	return summary
}

// SummarizeSteps divides the window into steps, and returns the SummarizeWindow of each.
func (r *Report) SummarizeSteps(step time.Duration) ([]Summary, error) {
	if step <= 0 || step%r.Options.Interval != 0 {
		return nil, fmt.Errorf("step %v must be a positive multiple of the report's interval %v", step, r.Options.Interval)
	}
	var summaries []Summary
	for offset, duration := time.Duration(0), r.EndTime.Sub(r.StartTime); offset < duration; offset += step {
		summaries = append(summaries, r.SummarizeWindow(offset, min(step, duration-offset)))
	}
	return summaries, nil
}

func (r *Report) summarizeGoodput() {
	duration := r.EndTime.Sub(r.StartTime)
	whole := r.SummarizeWindow(0, duration)
	for _, name := range []string{"goodput_per_s", "write_goodput_per_s", "throttled", "throttled_per_s", "within_1s_percent", "within_2s_percent"} {
		r.Summary[name] = whole[name]
	}
	r.Phases = nil
	var offset time.Duration
	for _, phase := range r.Options.Phases {
		if offset < duration {
			r.Phases = append(r.Phases, r.SummarizeWindow(offset, min(phase.Duration, duration-offset)))
		}
		offset += phase.Duration
	}
}

// FormatWindows returns a table with one row for each result of SummarizeWindow.
func FormatWindows(summaries []Summary) string {
	rows := []string{strings.Join(windowColumns, "\t") + "\t"}
	for _, summary := range summaries {
		var row strings.Builder
		for _, name := range windowColumns {
			row.WriteString(strconv.FormatFloat(summary[name], 'f', -1, 64) + "\t")
		}
		rows = append(rows, row.String())
	}
	return formatTable(rows)
}
