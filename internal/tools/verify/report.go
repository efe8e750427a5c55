package verify

import (
	"bytes"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"tenure/internal/tools/bench"
	"tenure/internal/tools/history"
)

const (
	minimumTimelineStep   = 250 * time.Millisecond
	maximumTimelineLength = 1200
	// shownCount bounds the violations and outages in the text and HTML forms of a report.
	shownCount = 20
)

//go:embed report.html
var reportTemplate string

// Report is the result of a run.
type Report struct {
	Bucket    string    `json:"bucket"`
	Prefix    string    `json:"prefix"`
	StartTime time.Time `json:"start_time"`
	// Verdicts holds the results of P1 to P5.
	Verdicts []Verdict `json:"verdicts"`
	// Duration excludes the final reads.
	Duration            time.Duration `json:"duration_ns"`
	AreRequestIDsTested bool          `json:"are_request_ids_tested"`
	AreCopiesChecked    bool          `json:"are_copies_checked"`
	// TakeoverCount is the number of takeovers that were observed while the clients ran.
	TakeoverCount int `json:"takeover_count"`
	// ThrottledCount is the number of attempts that got 503 Slow Down. Each has an unknown outcome, and is retried.
	ThrottledCount int `json:"throttled_count"`
	// UntestedWrites names the kinds of write that the run did not test.
	UntestedWrites []string        `json:"untested_writes"`
	History        *history.Report `json:"history"`
	// Outages holds each key's longest outage, longest first. It is the wait for an ordinary response if no fault affected the key.
	Outages []history.Outage `json:"outages"`
	// Failures holds the first responses that were neither an outcome nor a retryable error.
	Failures []string      `json:"failures"`
	Events   []bench.Event `json:"events"`

	operations   []history.Operation
	timeline     []bench.Interval
	timelineStep time.Duration
}

// GetError returns nil only if there was enough traffic, every response was valid, and no promise was broken.
func (r *Report) GetError() error {
	err := r.History.GetError()
	if len(r.Failures) > 0 {
		err = errors.Join(err, fmt.Errorf("invalid response: %s", r.Failures[0]))
	}
	return err
}

// getProblems returns the first violations and the invalid responses.
func (r *Report) getProblems() []string {
	problems := slices.Clone(r.Failures)
	for _, violation := range r.History.Violations[:min(shownCount, len(r.History.Violations))] {
		problems = append(problems, violation.Error())
	}
	return problems
}

// FormatText returns the verdicts for a person. Its last line holds the figures.
func (r *Report) FormatText() string {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		fmt.Fprintf(&text, "%s  %-14s %s\n", verdict.Promise, verdict.Result, verdict.Description)
		for _, omission := range verdict.Omissions {
			fmt.Fprintf(&text, "%19snot tested: %s\n", "", omission)
		}
	}
	return fmt.Sprintf("%s\n%s\n", &text, r.getSummary())
}

func (r *Report) getSummary() bench.Summary {
	counts := r.History.Counts
	return bench.Summary{
		"attempts": float64(r.History.OperationCount), "keys": float64(r.History.KeyCount), "throttled_attempts": float64(r.ThrottledCount),
		"acknowledged_writes": float64(counts.AcknowledgedWrites), "refused_writes": float64(counts.RefusedWrites),
		"unknown_writes": float64(counts.UnknownWrites), "replayed_writes": float64(counts.ReplayedWrites),
		"reads": float64(counts.Reads), "listings": float64(counts.Listings), "events": float64(len(r.Events)), "takeovers": float64(r.TakeoverCount),
		"longest_outage_ms": float64(r.History.LongestOutage.Duration.Milliseconds()),
		"violations":        float64(len(r.History.Violations)), "invalid_responses": float64(len(r.Failures)),
	}
}

// FormatHistory returns every attempt as one line of JSON.
func (r *Report) FormatHistory() ([]byte, error) {
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	for index := range r.operations {
		if err := encoder.Encode(&r.operations[index]); err != nil {
			return nil, err
		}
	}
	return document.Bytes(), nil
}

// FormatHTML returns a self-contained page with the verdicts and a timeline of throughput, latency and events.
func (r *Report) FormatHTML() ([]byte, error) {
	plot, err := bench.PlotTimeline("", r.StartTime, r.timelineStep, r.timeline, r.Events)
	if err != nil {
		return nil, err
	}
	page, err := template.New("report").Funcs(template.FuncMap{
		"formatSeconds": func(duration time.Duration) string { return fmt.Sprintf("%.3f", duration.Seconds()) },
	}).Parse(reportTemplate)
	if err != nil {
		return nil, err
	}
	var document bytes.Buffer
	err = page.Execute(&document, map[string]any{
		"Report": r, "Summary": r.getSummary(), "Problems": r.getProblems(),
		"Outages": r.Outages[:min(shownCount, len(r.Outages))],
		"Plot":    template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(plot)),
	})
	return document.Bytes(), err
}

// buildTimeline covers the whole intervals before the final requests.
func (r *Report) buildTimeline(samples []sample) {
	r.timelineStep = max(minimumTimelineStep, r.Duration/maximumTimelineLength)
	r.timeline = make([]bench.Interval, max(1, r.Duration/r.timelineStep))
	for _, s := range samples {
		if s.end > r.Duration {
			continue
		}
		// The last requests may be the slowest, so a partial interval contributes its latencies.
		index := int(s.end / r.timelineStep)
		interval := &r.timeline[min(index, len(r.timeline)-1)]
		interval.Latency.Record(s.end - s.start)
		interval.Failed += uint64(s.failedAttemptCount)
		if index < len(r.timeline) && s.outcome != history.OutcomeUnknown {
			interval.Succeeded++
			if s.isWrite && s.outcome == history.OutcomeSuccess {
				interval.Written++
			}
		}
	}
}
