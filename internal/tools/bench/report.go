package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// reportVersion identifies the report's format and the derivation of keys and bodies.
const reportVersion = 1

// Report is the result of a run. Its window, from StartTime to EndTime, excludes the warm-up.
type Report struct {
	Version int     `json:"version"`
	Summary Summary `json:"summary"`
	// Phases holds the figures of each of Options.Phases.
	Phases []Summary `json:"phases,omitempty"`
	// IsPartial marks the report of a run that had not ended. It has no figures until Merge computes them, and describes no objects.
	IsPartial bool      `json:"is_partial,omitempty"`
	Options   Options   `json:"options"`
	Bucket    string    `json:"bucket"`
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	// Violations are wrong answers, and Failures requests without an answer, at any time of the run.
	Violations Problems `json:"violations"`
	Failures   Problems `json:"failures"`
	// LongestOutage is the longest time from a request's first attempt to its end.
	LongestOutage time.Duration `json:"longest_outage_ns"`
	// SendDelay is the time from each request's scheduled time to its first attempt.
	SendDelay  Histogram             `json:"send_delay"`
	Operations map[string]*Operation `json:"operations"`
	// Usage is indexed by role.
	Usage map[string]ProcessUsage `json:"usage"`
	// Timeline starts at StartTime, in steps of Options.Interval. It includes requests that ended after EndTime.
	Timeline  []Interval    `json:"timeline"`
	Artifacts []ArtifactSet `json:"artifacts,omitempty"`
	Manifests []ManifestSet `json:"manifests,omitempty"`
}

// Operation describes one kind of request. Succeeded, Refused (412) and ByteCount cover the requests
// that ended within the window. The other fields also cover those that ended after it.
type Operation struct {
	Succeeded  uint64    `json:"succeeded"`
	Refused    uint64    `json:"refused"`
	Failed     uint64    `json:"failed"`
	RetryCount uint64    `json:"retry_count"`
	ByteCount  uint64    `json:"byte_count"`
	Latency    Histogram `json:"latency"`
}

// Interval describes one step of a timeline.
type Interval struct {
	// These fields cover the requests that ended in the interval.
	Succeeded uint64    `json:"succeeded"`
	Written   uint64    `json:"written"`
	Refused   uint64    `json:"refused"`
	Failed    uint64    `json:"failed"`
	Unsent    uint64    `json:"unsent"`
	Latency   Histogram `json:"latency"`
	// AffectedLatency replaces Latency for the keys that Options.IsAffectedKey selects.
	AffectedLatency Histogram `json:"affected_latency,omitzero"`
	// Scheduled counts the requests that were due in the interval, and Waited
	// those of them that exceeded Options.WaitThreshold or were not sent.
	Scheduled uint64 `json:"scheduled"`
	Waited    uint64 `json:"waited"`
	// Outcomes covers the requests that were due in the interval, except those that AffectedOutcomes covers.
	Outcomes         Outcomes `json:"outcomes,omitzero"`
	AffectedOutcomes Outcomes `json:"affected_outcomes,omitzero"`
}

func newReport(options Options) *Report {
	return &Report{Version: reportVersion, Options: options, Operations: map[string]*Operation{}, Usage: map[string]ProcessUsage{}}
}

// ReadReport reads a report that was written as JSON.
func ReadReport(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := newReport(Options{})
	report.Version = 0
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("read report %s: %w", path, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("read report %s: version is %d, expected %d", path, report.Version, reportVersion)
	}
	return report, nil
}

// GetError returns an error if the run had a wrong answer or a failed request.
func (r *Report) GetError() error { return getProblemError(r.Violations, r.Failures) }

func getProblemError(violations, failures Problems) error {
	if violations.Count+failures.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers and %d failed requests", violations.Count, failures.Count)
}

func (r *Report) getOperation(name string) *Operation {
	if r.Operations[name] == nil {
		r.Operations[name] = &Operation{}
	}
	return r.Operations[name]
}

// getInterval extends the timeline to index.
func (r *Report) getInterval(index int) *Interval {
	for len(r.Timeline) <= index {
		r.Timeline = append(r.Timeline, Interval{})
	}
	return &r.Timeline[index]
}

func (r *Report) addSample(s *sample) {
	if s.endTime.Before(r.StartTime) {
		return
	}
	r.getInterval(int(s.endTime.Sub(r.StartTime) / r.Options.Interval)).addSample(s)
	latency := s.endTime.Sub(s.scheduledTime)
	scheduledInterval := r.getInterval(int(max(0, s.scheduledTime.Sub(r.StartTime)) / r.Options.Interval))
	scheduledInterval.Scheduled++
	if latency > r.Options.WaitThreshold || s.outcome == outcomeUnsent {
		scheduledInterval.Waited++
	}
	switch {
	case s.scheduledTime.Before(r.StartTime):
	case s.isAffected:
		scheduledInterval.AffectedOutcomes.addSample(s)
	default:
		scheduledInterval.Outcomes.addSample(s)
	}
	if s.outcome == outcomeUnsent || s.outcome == outcomeThrottled {
		return
	}
	r.LongestOutage = max(r.LongestOutage, s.endTime.Sub(s.sendTime))
	r.SendDelay.Record(s.sendTime.Sub(s.scheduledTime))
	operation := r.getOperation(s.operation)
	operation.Latency.Record(latency)
	operation.RetryCount += uint64(s.retryCount)
	switch {
	case s.outcome == outcomeFailed || s.outcome == outcomeWrong:
		operation.Failed++
	case s.endTime.After(r.EndTime):
	case s.outcome == outcomeRefused:
		operation.Refused++
	default:
		operation.Succeeded++
		operation.ByteCount += uint64(s.byteCount)
	}
}

func (i *Interval) addSample(s *sample) {
	switch s.outcome {
	case outcomeUnsent:
		i.Unsent++
		return
	case outcomeThrottled:
		return
	case outcomeSucceeded:
		i.Succeeded++
		if isWrite(s.operation) {
			i.Written++
		}
	case outcomeRefused:
		i.Refused++
	case outcomeFailed, outcomeWrong:
		i.Failed++
	}
	if s.isAffected {
		i.AffectedLatency.Record(s.endTime.Sub(s.scheduledTime))
	} else {
		i.Latency.Record(s.endTime.Sub(s.scheduledTime))
	}
}
