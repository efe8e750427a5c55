// Package verify tests any S3 store against the promises P1 to P5, from outside.
//
// Start runs clients that race on a few keys and records every attempt. The caller
// injects faults meanwhile. Finish reads every key once more and checks the record
// with package history. The load is small and confined to one new prefix, so it can
// run beside other traffic.
package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/node/admin"
	"tenure/internal/tools/bench"
	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

const (
	finalReadConcurrency = 64
	maximumFailureCount  = 20
)

// Options configures a Verifier.
type Options struct {
	// GroupCount is the number of groups of clients. The four clients of a group share keys.
	GroupCount int
	// Rate bounds the steps per second of all clients together. A step is a few requests.
	Rate float64
	// RequestTimeout is how long a request is retried before its outcome stays unknown.
	RequestTimeout time.Duration
	// FailoverTimeout, if positive, is how long an attempt that can be repeated waits before the next endpoint is tried. It grows with a request's attempts.
	FailoverTimeout time.Duration
	// MaximumReplayAge must be below the store's retry window.
	MaximumReplayAge time.Duration
	// IgnoresRequestIDs is for stores without exactly-once retries. P4 is then not tested.
	IgnoresRequestIDs bool
	// SkipConditionalDeletes is for stores that do not implement If-Match on DELETE.
	SkipConditionalDeletes bool
	// SkippedFeatures holds the names of the features that the run omits, and reports as not tested.
	SkippedFeatures []string
	// History holds the longest acceptable outage and the least acceptable traffic.
	History history.Options
	// CheckCopies, if set, is called concurrently for each key that exists at the end. It returns an
	// error unless the object has all of its copies intact on disk, which no S3 request can show.
	CheckCopies func(bucket, key string) error
	// ReadStatus, if set, shows the takeovers during the run. P1 is tested only with it and CheckCopies.
	ReadStatus func() *admin.Status
	// Progress, if set, receives one line each second.
	Progress io.Writer
}

// GetDefaultOptions returns a load of about 1,000 requests per second.
func GetDefaultOptions() Options {
	options := Options{GroupCount: 16, Rate: 600, RequestTimeout: time.Minute, MaximumReplayAge: 30 * time.Minute, History: history.GetDefaultOptions()}
	options.History.Minimum.ReplayedWrites, options.History.Minimum.Listings = 10, 10
	return options
}

// Verifier is a run in progress. Its methods are safe for concurrent use.
type Verifier struct {
	options   Options
	store     *s3client.Client
	prefix    string
	startTime time.Time
	recorder  history.Recorder
	// answerCount counts the requests with a definite outcome.
	answerCount atomic.Int64
	// throttledCount counts the attempts that got 503 Slow Down.
	throttledCount atomic.Int64
	clients        []*client
	stopClients    context.CancelFunc
	running        sync.WaitGroup
	// takeoverCount is set once running is done.
	takeoverCount int

	mutex    sync.Mutex
	events   []bench.Event
	samples  []sample
	failures []string
}

// Start creates the store's bucket if necessary and starts the clients, which run
// until Finish or until ctx is cancelled. The caller must call Finish.
func Start(ctx context.Context, store *s3client.Client, options Options) (*Verifier, error) {
	if options.GroupCount < 1 || !(options.Rate > 0) || options.RequestTimeout <= 0 {
		return nil, fmt.Errorf("group count %d, rate %v and request timeout %v must be positive", options.GroupCount, options.Rate, options.RequestTimeout)
	}
	if err := options.checkFeatures(); err != nil {
		return nil, err
	}
	if options.IgnoresRequestIDs {
		options.History.Minimum.ReplayedWrites = 0
	}
	if err := store.EnsureBucket(ctx); err != nil {
		return nil, err
	}
	v := &Verifier{options: options, store: store, prefix: "verify/" + rand.Text()[:10] + "/", startTime: time.Now()}
	if options.isEnabled(FeaturePatch) && v.lacksPatches(ctx) {
		v.options.SkippedFeatures = append(slices.Clone(options.SkippedFeatures), string(FeaturePatch))
	}
	ctx, v.stopClients = context.WithCancel(ctx)
	for groupIndex := range options.GroupCount {
		group := newKeyGroup(v.prefix, groupIndex, &options)
		for range groupSize {
			c := newClient(v, group, len(v.clients))
			v.clients = append(v.clients, c)
			v.running.Go(func() { c.runSteps(ctx) })
		}
	}
	if options.ReadStatus != nil {
		v.running.Go(func() { v.takeoverCount = v.countTakeovers(ctx) })
	}
	if options.Progress != nil {
		v.running.Go(func() { v.printProgress(ctx) })
	}
	return v, nil
}

// RecordEvent marks the current time on the timeline.
func (v *Verifier) RecordEvent(description string) {
	v.AddEvents(bench.Event{Time: time.Now(), Description: description})
}

// AddEvents marks past events on the timeline.
func (v *Verifier) AddEvents(events ...bench.Event) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.events = append(v.events, events...)
}

// GetAnswerCount returns the number of requests that have had a definite outcome, for callers that wait for traffic.
func (v *Verifier) GetAnswerCount() int { return int(v.answerCount.Load()) }

// Finish stops the clients once their requests have outcomes, replays earlier writes, reads every
// key, and checks the history. Call it once, when the store should be available again.
func (v *Verifier) Finish(ctx context.Context) *Report {
	v.stopClients()
	v.running.Wait()
	loadDuration := time.Since(v.startTime)
	finalError := v.runFinalRequests(ctx)
	operations := v.recorder.GetOperations()
	report := &Report{
		Bucket: v.store.GetBucket(), Prefix: v.prefix, StartTime: v.startTime, Duration: loadDuration,
		History: history.Check(operations, v.options.History), operations: operations,
		AreRequestIDsTested: !v.options.IgnoresRequestIDs, AreCopiesChecked: v.options.CheckCopies != nil,
		TakeoverCount: v.takeoverCount, ThrottledCount: int(v.throttledCount.Load()), UntestedWrites: listUntestedWrites(operations),
	}
	if finalError != nil {
		report.History.Violations = append(report.History.Violations, history.Violation{Promise: history.PromiseDurability, Description: finalError.Error()})
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	report.Outages, report.Failures = report.History.Outages, v.failures
	// A file of events may cover several runs, and only a fault under this run's load has tested it.
	v.events = slices.DeleteFunc(v.events, func(event bench.Event) bool {
		return event.Time.Before(v.startTime.Truncate(time.Second)) || event.Time.After(v.startTime.Add(loadDuration))
	})
	report.Events = slices.SortedStableFunc(slices.Values(v.events), func(a, b bench.Event) int { return a.Time.Compare(b.Time) })
	report.buildTimeline(v.samples)
	report.Verdicts = report.computeVerdicts()
	return report
}

// runFinalRequests stops at the first request without an outcome, because each further one would take RequestTimeout.
func (v *Verifier) runFinalRequests(ctx context.Context) error {
	var requests []*request
	for _, c := range v.clients {
		requests = append(requests, slices.DeleteFunc(slices.Clone(c.replays[:]), func(r *request) bool { return !c.isReplayable(r) })...)
	}
	if err := v.sendAll(ctx, requests); err != nil {
		return err
	}
	var copyChecks, reads []*request
	isWritten := map[string]bool{}
	for _, operation := range v.recorder.GetOperations() {
		if operation.Kind.IsWrite() && !isWritten[operation.Key] {
			isWritten[operation.Key] = true
			reads = append(reads, newRead(history.KindGet, operation.Key))
			if v.options.CheckCopies != nil {
				copyChecks = append(copyChecks, newRead(history.KindHead, operation.Key))
			}
		}
	}
	// The copies are checked first, because a GET may repair one.
	return errors.Join(v.sendAll(ctx, copyChecks), v.sendAll(ctx, reads))
}

// sendAll sends requests concurrently, and checks the copies of each key that a HEAD finds.
func (v *Verifier) sendAll(ctx context.Context, requests []*request) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	for index, r := range requests {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			switch final := v.sendRequest(groupCtx, len(v.clients), index, r); {
			case final.Outcome == history.OutcomeUnknown:
				return fmt.Errorf("the final %s of key %q had no definite response", final.Kind, final.Key)
			case final.Outcome == history.OutcomeSuccess && final.Kind == history.KindHead:
				return v.options.CheckCopies(v.store.GetBucket(), final.Key)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (v *Verifier) recordFailure(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.failures) < maximumFailureCount {
		v.failures = append(v.failures, err.Error())
	}
}

func (v *Verifier) printProgress(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for previousCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		count := v.GetAnswerCount()
		_, _ = fmt.Fprintf(v.options.Progress, "%6.0fs %7d answers/s %10d in total\n", time.Since(v.startTime).Seconds(), count-previousCount, count)
		previousCount = count
	}
}
