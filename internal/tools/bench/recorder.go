package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	aggregationPeriod = 20 * time.Millisecond
	snapshotPeriod    = 5 * time.Second
	// maximumMessageCount bounds the messages of each kind in a report.
	maximumMessageCount = 20
)

type outcome uint8

const (
	outcomeSucceeded outcome = iota
	outcomeRefused
	outcomeThrottled
	outcomeFailed
	outcomeWrong
	outcomeUnsent
)

// sample describes one request with its retries.
type sample struct {
	operation                        string
	scheduledTime, sendTime, endTime time.Time
	byteCount, retryCount            int
	outcome                          outcome
	isAffected                       bool
}

// Problems counts events of one kind and keeps the first few messages.
type Problems struct {
	Count    uint64   `json:"count"`
	Messages []string `json:"messages,omitempty"`
}

func (p *Problems) addError(err error) {
	p.merge(Problems{Count: 1, Messages: []string{err.Error()}})
}

func (p *Problems) merge(other Problems) {
	p.Count += other.Count
	p.Messages = append(p.Messages, other.Messages[:max(0, min(len(other.Messages), maximumMessageCount-len(p.Messages)))]...)
}

// recorder builds a Report. Workers only append samples; one goroutine aggregates them.
type recorder struct {
	problemCount atomic.Uint64
	// isRecording is true during the load.
	isRecording atomic.Bool

	mutex                sync.Mutex
	samples              []sample
	violations, failures Problems

	// The aggregating goroutine owns these fields between startWindow and finishWindow.
	report          *Report
	progress        Outcomes
	stop, isStopped chan struct{}
}

func newRecorder(options Options) *recorder {
	return &recorder{report: newReport(options), stop: make(chan struct{}), isStopped: make(chan struct{})}
}

func (r *recorder) recordSample(s sample) {
	r.mutex.Lock()
	if r.isRecording.Load() {
		r.samples = append(r.samples, s)
	}
	r.mutex.Unlock()
}

func (r *recorder) recordViolation(err error) { r.recordProblem(&r.violations, err) }

func (r *recorder) recordFailure(err error) { r.recordProblem(&r.failures, err) }

func (r *recorder) recordProblem(problems *Problems, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	problems.addError(err)
	r.problemCount.Add(1)
}

func (r *recorder) getFirstProblem() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if messages := slices.Concat(r.violations.Messages, r.failures.Messages); len(messages) > 0 {
		return errors.New(messages[0])
	}
	return nil
}

func (r *recorder) copyProblems(report *Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report.Violations, report.Failures = r.violations, r.failures
}

// startWindow starts recording. It must precede the load.
func (r *recorder) startWindow(bucket string, startTime, endTime time.Time) {
	r.report.Bucket, r.report.StartTime, r.report.EndTime = bucket, startTime, endTime
	r.isRecording.Store(true)
	go r.aggregateSamples()
}

// finishWindow must follow the load. It shortens the window if the load ended early.
func (r *recorder) finishWindow() *Report {
	now := time.Now()
	r.isRecording.Store(false)
	close(r.stop)
	<-r.isStopped
	r.report.truncateWindow(now)
	return r.report
}

func (r *Report) truncateWindow(now time.Time) {
	if now.Before(r.EndTime) {
		r.EndTime = r.StartTime.Add(max(0, now.Sub(r.StartTime)))
	}
}

// writeSnapshot replaces the file at path atomically, so that a run that is killed leaves a readable report.
func (r *recorder) writeSnapshot(path string) error {
	snapshot := *r.report
	snapshot.IsPartial = true
	snapshot.truncateWindow(time.Now())
	r.copyProblems(&snapshot)
	document, err := json.Marshal(&snapshot)
	if err == nil {
		err = os.WriteFile(path+".tmp", document, 0o644)
	}
	if err == nil {
		err = os.Rename(path+".tmp", path)
	}
	return err
}

func (r *recorder) aggregateSamples() {
	defer close(r.isStopped)
	var samples []sample
	lastProgressTime, lastSnapshotTime := time.Now(), time.Now()
	ticker := time.NewTicker(aggregationPeriod)
	defer ticker.Stop()
	for isRecording := true; isRecording; {
		select {
		case <-ticker.C:
		case <-r.stop:
			isRecording = false
		}
		r.mutex.Lock()
		samples, r.samples = r.samples, samples[:0]
		r.mutex.Unlock()
		for index := range samples {
			r.progress.addSample(&samples[index])
			r.report.addSample(&samples[index])
		}
		if elapsed := time.Since(lastProgressTime); elapsed >= time.Second {
			r.printProgress(elapsed)
			r.progress, lastProgressTime = Outcomes{}, time.Now()
		}
		if options := &r.report.Options; options.SnapshotPath != "" && time.Since(lastSnapshotTime) >= snapshotPeriod {
			if err := r.writeSnapshot(options.SnapshotPath); err != nil && options.Progress != nil {
				_, _ = fmt.Fprintln(options.Progress, "write the partial report:", err)
			}
			lastSnapshotTime = time.Now()
		}
	}
}

func (r *recorder) printProgress(elapsed time.Duration) {
	if output := r.report.Options.Progress; output != nil {
		_, _ = fmt.Fprintf(output, "%+7.0fs %8.0f goodput/s %7.0f throttled/s  p50 %7.2f ms  p99 %8.2f ms  %d failed  %d unsent  %d problems in total\n",
			time.Since(r.report.StartTime).Seconds(), float64(r.progress.Good)/elapsed.Seconds(), float64(r.progress.Throttled)/elapsed.Seconds(),
			r.progress.Latency.GetMilliseconds(50), r.progress.Latency.GetMilliseconds(99), r.progress.Failed, r.progress.Unsent, r.problemCount.Load())
	}
}
